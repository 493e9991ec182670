package clustertest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

const (
	grantTimeout = 30 * time.Second
	// minStallForRefusal is half of the 2 s after which a handset ends an unanswered press with no_quorum.
	minStallForRefusal = time.Second
)

// AcquireFloor presses at normal priority, discards events up to the grant, and returns the grant.
// A refusal fails the test, except a no_quorum during a measured stall of the host, after which it presses again.
func AcquireFloor(t testing.TB, handset *client.Handset, group string, events <-chan client.Event) client.Event {
	t.Helper()
	probe, deadline := StartTimerProbe(t), time.After(grantTimeout)
	defer probe.Stop()
	for {
		pressedAt := time.Now()
		request, err := handset.Press(group, client.PriorityNormal)
		require.NoError(t, err)
		var event client.Event
		for event.Type != client.EventGranted && event.Type != client.EventRefused {
			select {
			case event = <-events:
			case <-deadline:
				t.Fatalf("group %s was not granted within %s", group, grantTimeout)
			}
		}
		require.Equal(t, request, event.Request)
		if event.Type == client.EventGranted {
			return event
		}
		require.Equal(t, client.ReasonNoQuorum, event.Reason)
		require.GreaterOrEqual(t, probe.SumStalls(pressedAt), minStallForRefusal, "no_quorum without a stall of the host")
		t.Logf("pressing again in group %s after a stall of the host", group)
	}
}
