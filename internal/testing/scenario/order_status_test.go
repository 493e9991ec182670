package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestOrderStatusIsPartialOnlyIfAFailedStoreMayHaveRunDuringTheOrder(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker := f.members[0]
	sendOrder := func() *sim.Press {
		order := sim.PressConfig{Priority: handset.PriorityHigh, IsOrder: true, Duration: time.Second}
		press := talker.PressButton(f.group, order)
		f.RunFor(5 * time.Second)
		return press
	}
	isPartial := func(order *sim.Press) bool {
		status, err := awaitCall(f.fixture, talker.Call, func(done func(*wire.OrderStatusReply, error)) {
			talker.Core.Recordings().FetchOrderStatus(f.group.Name, order.Token, done)
		})
		require.NoError(t, err)
		return status.IsPartial
	}
	earlier := sendOrder()
	f.RunFor(7 * time.Minute) // The index then names the stores.
	f.InjectServerFault(workload.ActionKill, f.listStorageServers(earlier)[0])
	f.RunFor(90 * time.Second)
	require.True(t, isPartial(earlier))
	require.False(t, isPartial(sendOrder()))
}

func TestAnswerIsConfirmedOnlyOnceQueriesFindItsStores(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker, listeners, replicas := f.members[0], f.members[1:], f.ListReplicas(f.group)
	var press *sim.Press
	talker.Call(func() {
		press = talker.PressButton(f.group, sim.PressConfig{Priority: handset.PriorityHigh, Duration: time.Second})
		talker.Core.RequestOrder(f.group.Name)
	})
	f.RunFor(2 * time.Second)
	var confirmed []string
	requireConfirmedAnswers := func() (isPartial bool) {
		expected := slices.Clone(confirmed)
		status, err := awaitCall(f.fixture, talker.Call, func(done func(*wire.OrderStatusReply, error)) {
			talker.Core.Recordings().FetchOrderStatus(f.group.Name, press.Token, done)
		})
		require.NoError(t, err)
		var acknowledged []string
		for _, member := range status.Members {
			if member.AcknowledgedAtMs != 0 {
				acknowledged = append(acknowledged, member.Handset)
			}
		}
		if !status.IsPartial {
			require.Subset(t, acknowledged, expected)
		}
		return status.IsPartial
	}

	// Only servers that are no replicas can store the answers, and the range cannot index them.
	fault := f.InjectServerFault(workload.ActionKill, replicas...)
	answer := recordingclient.Answer{Group: f.group.Name, Token: press.Token}
	for _, listener := range listeners {
		listener.Call(func() {
			listener.Core.Recordings().AnswerOrder(answer, func(err error) {
				require.NoError(t, err)
				confirmed = append(confirmed, listener.Name())
			})
		})
	}
	f.RunFor(6 * time.Second)
	storeFault := f.InjectServerFault(workload.ActionKill, f.listOtherServers(replicas...)...)
	fault.End()
	requireConfirmedAnswers()

	storeFault.End()
	f.RunFor(20 * time.Second)
	require.Len(t, confirmed, len(listeners))
	require.False(t, requireConfirmedAnswers())
}
