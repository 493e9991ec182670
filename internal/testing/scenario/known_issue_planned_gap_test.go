package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

// The listener notices that it cannot reach a replica only when the talker moves there.
func TestRestartThatMovesTheTalkerToAnUnreachableReplicaCausesNoLongGap(t *testing.T) {
	longestGaps := measureSeeds(t, 6, func(t *testing.T, seed uint64) float64 {
		f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: wideAreaLink, SiteDelay: 15 * time.Millisecond}, 6)
		f.RunFor(time.Duration(seed) * time.Second) // A refresh just after the cut would reveal it in time.
		replicas := f.ListReplicas(f.group)
		talker := f.findMemberInSite(replicas[1].Site())
		f.startTalking(talker)
		f.RunFor(time.Second)
		f.CutAccess(replicas[0], []*sim.Handset{f.findMemberInSite(replicas[2].Site())})
		f.CutAccess(replicas[2], []*sim.Handset{f.findMemberInSite(replicas[0].Site())})
		f.RunFor(1500 * time.Millisecond)
		f.InjectServerFault(sim.ActionRestart, replicas[1])
		f.RunFor(4 * time.Second)
		gaps := f.checkHistory().MaxGap
		return max(gaps.Planned, gaps.Failure)
	})
	knownissue.ExpectFailure(t, "K75", func(t knownissue.T) { assert.LessOrEqual(t, slices.Max(longestGaps), 200.0) })
}

// The talker and the listeners all move to slow links, and the burst starts before any refresh has probed a relay.
func TestBurstJustAfterThePathOfARelayBecameTooSlowLosesNoFrame(t *testing.T) {
	f := startRelayGroupOnLowDelayLinks(t)
	f.createRelayGroup(100)
	f.slowDownLinks()
	f.startTalking(f.members[0])
	f.RunFor(3 * time.Second)
	lostCount := f.checkHistory().LostFrames
	knownissue.ExpectFailure(t, "media-1", func(t knownissue.T) { assert.Zero(t, lostCount) })
}

// Only the other replicas' hint, 250 ms after the burst's start, shows that the talker's replica is unreachable.
func TestBurstThatStartsAtAnUnreachableReplicaLosesNoFrame(t *testing.T) {
	lostCounts := measureSeeds(t, 6, func(t *testing.T, seed uint64) int {
		f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: netem.Profile{Delay: 40 * time.Millisecond}, SiteDelay: 15 * time.Millisecond}, 3)
		f.RunFor(time.Duration(seed) * time.Second) // A refresh just after the cut would reveal it in time.
		replicas := f.ListReplicas(f.group)
		f.CutAccess(replicas[0], []*sim.Handset{f.findMemberInSite(replicas[1].Site())})
		f.RunFor(1500 * time.Millisecond)
		f.startTalking(f.findMemberInSite(replicas[0].Site()))
		f.RunFor(2 * time.Second)
		return int(f.checkHistory().LostFrames)
	})
	knownissue.ExpectFailure(t, "K75", func(t knownissue.T) { assert.Zero(t, slices.Max(lostCounts)) })
}
