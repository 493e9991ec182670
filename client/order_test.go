package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

const orderFrameCount = 15

// speak sends a short burst after the grant of the open press in group, and returns the grant.
func (h *testHandset) speak(t *testing.T, group string) client.Event {
	t.Helper()
	grant := h.waitForEvent(t, client.EventGranted)
	for range orderFrameCount {
		require.NoError(t, h.SendFrame(group, []byte("open breaker nine")))
		time.Sleep(client.FrameDuration)
	}
	h.Release(group)
	h.waitForEvent(t, client.EventBurstStored)
	return grant
}

func (h *testHandset) replayBurst(t *testing.T, group string, token uint64) {
	t.Helper()
	recording, err := h.FetchRecording(t.Context(), group, token)
	require.NoError(t, err)
	require.NoError(t, h.Replay(recording))
	h.waitForEvent(t, client.EventReplayEnded)
}

func TestOrderIsAnsweredThroughAnIncidentAndACrash(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	admin := cluster.Servers()[0].Admin
	members := append(directory.NewMembers("dana", "ann", "bob", "spare"),
		directory.MemberSpec{Name: "contractor", MaxPriority: 1})
	require.NoError(t, admin.ChangeGroup(t.Context(), directory.GroupChange{Name: testGroup, Members: members}))
	connect := func(name string) *testHandset {
		handset := connectHandset(t.Context(), t, cluster, name, client.Config{Selection: client.Selection{Selected: testGroup}})
		handset.waitForEvent(t, client.EventJoined)
		require.Eventually(t, func() bool { return len(handset.Profile().Groups) > 0 }, eventTimeout, time.Millisecond)
		return handset
	}
	dana, ann, bob, contractor := connect("dana"), connect("ann"), connect("bob"), connect("contractor")
	bob.Leave(testGroup)
	_, err := contractor.PressOrder(testGroup)
	require.NoError(t, err)
	speech := contractor.speak(t, testGroup)
	require.False(t, speech.IsOrder, "the member's priority is limited")
	_, err = contractor.FetchOrderStatus(t.Context(), testGroup, speech.Token)
	require.ErrorIs(t, err, client.ErrNoRecording)

	_, err = dana.PressOrder(testGroup)
	require.NoError(t, err)
	order := dana.speak(t, testGroup)
	require.True(t, order.IsOrder)
	_, err = ann.FetchOrderStatus(t.Context(), testGroup, order.Token)
	require.ErrorIs(t, err, client.ErrNotEntitled)
	ann.replayBurst(t, testGroup, order.Token) // A loaded host can lose a live frame.
	contractor.replayBurst(t, testGroup, order.Token)

	_, err = admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Handsets: []string{"ann"}}, 0)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return ann.Selection().Selected == "storm" }, eventTimeout, time.Millisecond)
	require.Equal(t, testGroup, ann.Selection().GetTalkGroup())
	_, err = ann.Press(testGroup, client.PriorityNormal)
	require.NoError(t, err)
	readBack := ann.speak(t, testGroup)
	require.Equal(t, "storm", ann.Selection().GetTalkGroup())
	require.NoError(t, ann.AcknowledgeOrder(t.Context(), testGroup, order.Token))

	require.NoError(t, bob.Join(testGroup))
	bob.ReportMissedAfter(testGroup, order.Token-1)
	for missed := (client.Event{}); missed.Token != order.Token; {
		missed = bob.waitForEvent(t, client.EventBurstMissed)
		require.Equal(t, missed.Token == order.Token, missed.IsOrder)
	}
	bob.replayBurst(t, testGroup, order.Token)
	require.NoError(t, bob.AcknowledgeOrder(t.Context(), testGroup, order.Token))

	cluster.Servers()[1].Kill()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), eventTimeout)
		defer cancel()
		status, err := dana.FetchOrderStatus(ctx, testGroup, order.Token)
		require.NoError(c, err)
		require.Equal(c, []int{4, 3, 2, 1},
			[]int{status.MemberCount, status.HeardCount, status.AcknowledgedCount, status.ReadBackCount})
		require.Equal(c, client.OrderMember{Handset: "spare", Outcome: "unknown"}, status.Members[0])
	}, eventTimeout, 100*time.Millisecond)
	delivery, err := admin.FetchDelivery(t.Context(), testGroup, order.Token, "ann")
	require.NoError(t, err)
	require.Equal(t, readBack.Token, delivery.ReadBackToken)
	require.WithinRange(t, delivery.AcknowledgedAt, delivery.ReadBackAt, time.Now())
}
