package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// The listener needs one round trip to notice that it cannot reach the replica, and another to request a bridge.
func TestMoveToAnUnreachableReplicaCausesNoLongGapOnSlowLinks(t *testing.T) {
	longestMs := measureGapOfMoveToUnreachableReplica(t, highDelayLink)
	knownissue.ExpectFailure(t, "K75", func(t knownissue.T) { assert.LessOrEqual(t, longestMs, 200.0) })
}

// For 8 s the server keeps the earlier round trip, and so sends no redundant copy.
func TestLostBatchJustAfterALinkBecameSlowerCostsNoFrame(t *testing.T) {
	f, replica, talker := startTalkerAtFollower(t)
	f.slowDownLinks()
	f.startTalking(talker)
	f.RunFor(2 * time.Second)
	f.Block(replica.Host, f.findMemberInSite(f.FindController(f.group).Site()).Host)
	f.AfterFunc(80*time.Millisecond, f.Heal)
	f.RunFor(time.Second)
	lostCount := f.checkHistory().LostFrames
	knownissue.ExpectFailure(t, "media-1", func(t knownissue.T) { assert.Zero(t, lostCount) })
}

// The listeners of a server that reports a full link request no repair during a silence, so a run of losses is a gap.
func TestLightLossAfterARestartDoesNotCountAsAFullLink(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: wideAreaLink}, 450)
	server := f.ListReplicas(f.group)[1]
	server.SetLink(netem.Profile{LossPercent: 7})
	f.startTalking(f.members[0])
	f.InjectServerFault(sim.ActionRestart, server).EndAfter(4 * time.Second)
	f.RunFor(4100 * time.Millisecond)
	isLinkFull := f.WaitUntil(server.Node.Admission.IsLinkFull, 8*time.Second)
	knownissue.ExpectFailure(t, "seeds-7", func(t knownissue.T) { assert.False(t, isLinkFull) })
}
