package floor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

var testGroup = wire.GroupID("north")

type fixture struct{ Table }

func (f *fixture) getState() *wire.FloorState { return f.GetFloor(testGroup) }

func (f *fixture) applyCommand(command *wire.FloorCommand) {
	command.Group, command.QueueLimit = testGroup.Bytes(), 4
	f.Apply(command)
}

func (f *fixture) enqueueRequest(handset string, request uint64, priority uint32) *wire.FloorEntry {
	entry := &wire.FloorEntry{Handset: handset, Instance: 1, Request: request, Priority: priority}
	f.applyCommand(&wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_ENQUEUE_AND_GRANT, Entry: entry, Token: f.getState().GetToken()})
	return entry
}

func (f *fixture) endRequest(entry *wire.FloorEntry, reason wire.Reason) {
	f.applyCommand(&wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_END, Entry: entry, Reason: reason})
}

func (f *fixture) grantNext() string {
	f.endRequest(f.getState().Grantee, wire.Reason_REASON_RELEASED)
	f.applyCommand(&wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_GRANT, Token: f.getState().Token})
	return f.getState().Grantee.Handset
}

func TestQueueOrderIsPriorityThenCommitOrder(t *testing.T) {
	var f fixture
	f.enqueueRequest("holder", 1, 1)
	last := f.enqueueRequest("normal", 1, 1)
	f.enqueueRequest("high-1", 1, 2)
	f.enqueueRequest("high-2", 1, 2)
	require.Equal(t, 3, GetStatus(f.getState(), last).Position)
	require.Equal(t, []string{"high-1", "high-2", "normal"}, []string{f.grantNext(), f.grantNext(), f.grantNext()})
	require.EqualValues(t, 4, f.getState().Token)
}

func TestRetransmissionsAreIdempotent(t *testing.T) {
	var f fixture
	entry := f.enqueueRequest("alice", 1, 1)
	f.enqueueRequest("alice", 1, 1)
	require.Empty(t, f.getState().Queue)
	f.endRequest(entry, wire.Reason_REASON_RELEASED)
	f.enqueueRequest("alice", 1, 1)
	require.False(t, f.getState().Held)

	f.enqueueRequest("alice", 2, 1)
	f.endRequest(entry, wire.Reason_REASON_RELEASED)
	require.True(t, f.getState().Held, "a delayed release must not end a newer hold")
}

func TestCancellationMayOvertakeItsRequest(t *testing.T) {
	var f fixture
	f.endRequest(&wire.FloorEntry{Handset: "alice", Instance: 1, Request: 1}, wire.Reason_REASON_CANCELLED)
	entry := f.enqueueRequest("alice", 1, EmergencyPriority)
	require.Equal(t, Status{Phase: wire.FloorPhase_FLOOR_PHASE_ENDED, Reason: wire.Reason_REASON_CANCELLED}, GetStatus(f.getState(), entry))
}

func TestEmergencyRevokesOnlyLowerPriorityAndWaitsForRelease(t *testing.T) {
	var f fixture
	holder := f.enqueueRequest("holder", 1, 2)
	emergency := f.enqueueRequest("first", 1, EmergencyPriority)
	require.Equal(t, Status{Phase: wire.FloorPhase_FLOOR_PHASE_REVOKED, Reason: wire.Reason_REASON_PREEMPTED, Token: 1}, GetStatus(f.getState(), holder))
	require.Equal(t, wire.FloorPhase_FLOOR_PHASE_QUEUED, GetStatus(f.getState(), emergency).Phase)
	require.Equal(t, "first", f.grantNext())
	f.enqueueRequest("second", 1, EmergencyPriority)
	require.Equal(t, wire.FloorPhase_FLOOR_PHASE_GRANTED, GetStatus(f.getState(), emergency).Phase)
	require.Equal(t, []string{"first", "second"}, f.getState().Emergencies)
}

func TestDeclinedGrantKeepsItsTurn(t *testing.T) {
	var f fixture
	declined := f.enqueueRequest("first", 1, 1)
	f.enqueueRequest("second", 1, 1)
	f.enqueueRequest("injured", 1, EmergencyPriority)
	for range 2 {
		f.applyCommand(&wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_REQUEUE, Token: 1})
	}
	require.False(t, f.getState().Held)
	require.Len(t, f.getState().Queue, 3)
	require.Equal(t, 2, GetStatus(f.getState(), declined).Position)
}

func TestFrameLifetimeGrowsOnlyWhileItsRequestIsQueued(t *testing.T) {
	var f fixture
	holder, queued := f.enqueueRequest("first", 1, 1), f.enqueueRequest("second", 1, 1)
	for _, lifetimeMs := range []uint32{700, 600} {
		for _, entry := range []*wire.FloorEntry{holder, queued} {
			poll := &wire.FloorEntry{Handset: entry.Handset, Instance: entry.Instance, Request: 1, FrameLifetimeMs: lifetimeMs}
			f.applyCommand(&wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_EXTEND_FRAME_LIFETIME, Entry: poll})
		}
	}
	require.Zero(t, f.getState().Grantee.FrameLifetimeMs)
	require.EqualValues(t, 700, f.getState().Queue[0].FrameLifetimeMs)
}

func TestFullQueueStillAdmitsEmergencyAndOutcomesAreBounded(t *testing.T) {
	var f fixture
	var last *wire.FloorEntry
	for index := range 2 * maxOutcomeCount {
		last = f.enqueueRequest(fmt.Sprint("crew-", index), 1, 1)
	}
	require.Equal(t, wire.Reason_REASON_QUEUE_FULL, GetStatus(f.getState(), last).Reason)
	require.Len(t, f.getState().Outcomes, maxOutcomeCount)
	require.Equal(t, 1, GetStatus(f.getState(), f.enqueueRequest("injured", 1, EmergencyPriority)).Position)
}

func TestTokensIncreaseAfterRestoreOfOldSnapshot(t *testing.T) {
	var original, restored fixture
	original.enqueueRequest("alice", 1, 1)
	original.enqueueRequest("bob", 1, 1)
	require.NoError(t, restored.Restore(proto.CloneOf(original.Snapshot())))
	original.grantNext()

	restored.endRequest(restored.getState().Grantee, wire.Reason_REASON_LEASE_EXPIRED)
	restored.applyCommand(&wire.FloorCommand{Operation: wire.FloorCommand_OPERATION_GRANT, Token: 1, Generation: 1_800_000_000})
	require.Equal(t, "bob", restored.getState().Grantee.Handset)
	require.Greater(t, restored.getState().Token, original.getState().Token)
	require.Less(t, restored.getState().Token, uint64(1)<<53)
	require.ErrorContains(t, restored.Restore(&wire.FloorSnapshot{FormatVersion: 3}), "format version 3")
}
