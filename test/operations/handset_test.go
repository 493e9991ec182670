// Package operations_test checks the operator's commands against real server processes.
package operations_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/status"
)

const (
	groupName    = "lines-north"
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
	// maxPlannedGapFrames is the 200 ms of P4.
	maxPlannedGapFrames = 10
)

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

// waitForStatus polls the first server until condition holds, and returns that status.
func waitForStatus(
	t *testing.T, cluster *localcluster.Cluster, condition func(status.Cluster) bool,
) (clusterStatus status.Cluster) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Logf("last status: %+v", clusterStatus)
		}
	}()
	waitUntil(t, "the status satisfies the condition", func() bool {
		var err error
		clusterStatus, err = cluster.Servers()[0].Admin.GetStatus(t.Context())
		return err == nil && condition(clusterStatus)
	})
	return clusterStatus
}

func isSettled(clusterStatus status.Cluster) bool {
	return len(clusterStatus.Handoffs)+len(clusterStatus.UnderReplicated)+len(clusterStatus.WithoutMajority) == 0
}

func createGroup(t *testing.T, cluster *localcluster.Cluster) {
	require.NoError(t, cluster.Servers()[0].Admin.ChangeGroup(newContext(t), directory.GroupChange{
		Name: groupName, MaxBurstMillis: 300_000, Members: directory.NewMembers("talker", "listener"),
	}))
}

// testHandset records what a member of the group receives.
type testHandset struct {
	*client.Handset
	credentials *client.Credentials
	t           *testing.T
	mutex       sync.Mutex
	events      []client.Event
	sequences   []uint32
}

func connectHandset(t *testing.T, cluster *localcluster.Cluster, name string) *testHandset {
	credentials, err := cluster.IssueHandset(name, identity.RoleCrew)
	require.NoError(t, err)
	handset := &testHandset{t: t, credentials: credentials}
	handset.Handset, err = client.Connect(client.Config{
		Credentials: credentials, Servers: cluster.ListAddressStrings(),
		OnEvent: func(event client.Event) { handset.runLocked(func() { handset.events = append(handset.events, event) }) },
		OnFrame: func(frame client.Frame) {
			handset.runLocked(func() { handset.sequences = append(handset.sequences, frame.Sequence) })
		},
	})
	require.NoError(t, err)
	t.Cleanup(handset.Close)
	go func() { _ = handset.Run(t.Context()) }()
	require.NoError(t, handset.Join(groupName))
	handset.waitForEvent(0, client.EventJoined)
	return handset
}

func (h *testHandset) runLocked(action func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	action()
}

func (h *testHandset) waitForEvent(request client.RequestID, types ...client.EventType) (found client.Event) {
	h.t.Helper()
	waitUntil(h.t, "the handset reports "+string(types[0]), func() bool {
		h.runLocked(func() {
			for _, event := range h.events {
				if event.Request == request && slices.Contains(types, event.Type) {
					found = event
				}
			}
		})
		return found.Type != ""
	})
	return found
}

// requestFloor presses, and returns the grant or the refusal.
func (h *testHandset) requestFloor(priority client.Priority) client.Event {
	h.t.Helper()
	request, err := h.Press(groupName, priority)
	require.NoError(h.t, err)
	return h.waitForEvent(request, client.EventGranted, client.EventRefused)
}

// acquireToken presses until it is granted the floor, releases it, and returns the token.
func (h *testHandset) acquireToken() uint64 {
	h.t.Helper()
	var outcome client.Event
	waitUntil(h.t, "the floor is granted", func() bool {
		outcome = h.requestFloor(client.PriorityNormal)
		return outcome.Type == client.EventGranted
	})
	h.Release(groupName)
	h.waitForEvent(outcome.Request, client.EventFloorEnded)
	return outcome.Token
}

func (h *testHandset) waitForSequence(sequence uint32) (played []uint32) {
	h.t.Helper()
	waitUntil(h.t, "the listener plays the burst", func() bool {
		h.runLocked(func() { played = slices.Clone(h.sequences) })
		return len(played) > 0 && played[len(played)-1] >= sequence
	})
	return played
}

// runDuringBurst runs a planned change during one burst, and checks that the talker keeps the
// floor and that the listener plays the burst in order without a gap above that of P4.
func runDuringBurst(t *testing.T, cluster *localcluster.Cluster, change func()) {
	t.Helper()
	runWithHandsetsDuringBurst(t, cluster, func([]*testHandset) { change() })
}

func runWithHandsetsDuringBurst(t *testing.T, cluster *localcluster.Cluster, change func([]*testHandset)) {
	t.Helper()
	listener, talker := connectHandset(t, cluster, "listener"), connectHandset(t, cluster, "talker")
	defer listener.Close()
	defer talker.Close()
	require.Equal(t, client.EventGranted, talker.requestFloor(client.PriorityNormal).Type)
	var sentCount atomic.Uint32
	var hasLostFloor atomic.Bool
	go func() {
		for ticks := time.Tick(client.FrameDuration); talker.SendFrame(groupName, []byte("frame")) == nil; <-ticks {
			sentCount.Add(1)
		}
		hasLostFloor.Store(true)
	}()
	listener.waitForSequence(0)
	change([]*testHandset{listener, talker})
	require.False(t, hasLostFloor.Load(), "the talker lost the floor")
	played := listener.waitForSequence(sentCount.Load() + 2*maxPlannedGapFrames)
	previous := -1
	for _, sequence := range played {
		require.Greater(t, int(sequence), previous)
		assert.LessOrEqual(t, int(sequence)-previous-1, maxPlannedGapFrames, "frames lost before sequence %d", sequence)
		previous = int(sequence)
	}
	t.Logf("played %d of %d frames", len(played), previous+1)
}
