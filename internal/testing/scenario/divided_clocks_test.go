package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// Two of four servers restart with a wrong wall clock, so each half keeps its own time and no server observes a step.
func TestListenerIsNotReportedAbsentWhileTheServersClocksHaveNoMedian(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 4})
	listener, controller := f.members[1], f.FindController(f.group)
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(3 * time.Minute)
	listener.Call(func() { require.NoError(t, listener.Core.Join(f.group.Name)) })
	f.RunFor(25 * time.Second)
	wrongServers := []*sim.Server{controller, f.listOtherServers(f.ListReplicas(f.group)...)[0]}
	outage := f.InjectServerFault(workload.ActionKill, wrongServers...)
	for _, server := range wrongServers {
		server.StepWallClock(-3 * time.Minute)
	}
	outage.End()
	f.RunFor(20 * time.Second)
	f.requireWithin(time.Minute, func() bool { return f.FindController(f.group) == controller })

	press, server := f.storeBurst(f.members[0]), f.listOtherServers(wrongServers...)[0]
	require.Positive(t, listener.PlayedFrames)
	delivery, err := awaitCall(f.fixture, server.Call, func(done func(receipt.Delivery, error)) {
		server.Node.Recordings.Receipts.FetchDelivery(f.group.Name, press.Token, listener.Name(), done)
	})
	require.NoError(t, err)
	require.Equal(t, receipt.OutcomeUnknown, delivery.Outcome, delivery.Explanation)
	f.requireOutcome(listener, press, receipt.OutcomeLive)
}
