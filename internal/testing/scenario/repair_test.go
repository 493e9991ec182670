package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/checker"
)

// The talker may have moved to another replica, and a burst of losses may have hit the uplink too.
func TestLastRepairRoundsReachEveryReplica(t *testing.T) {
	var totalCounts, otherCounts []int
	for _, counts := range measureSeeds(t, medianSeedCount, countNacksDuringOutage) {
		totalCounts, otherCounts = append(totalCounts, counts.total), append(otherCounts, counts.atOtherReplicas...)
	}
	const recoveryTrainLength = 40
	require.LessOrEqual(t, max(totalCounts[0], computeMedian(totalCounts)), 28+recoveryTrainLength, "6 kB of NACKs take 60 ms on a slow cellular uplink")
	require.LessOrEqual(t, slices.Max(totalCounts), 34+recoveryTrainLength, "6.5 kB")
	expectTooFewNacksAtOtherReplicas(t, otherCounts)
}

type nackCounts struct {
	total int
	// atOtherReplicas omits the replica in the talker's site.
	atOtherReplicas []int
}

func countNacksDuringOutage(t *testing.T, seed uint64) (counts nackCounts) {
	f := startSmallGroupWithSeed(t, seed)
	talker, listener := f.members[0], f.members[3]
	f.startTalking(talker)
	f.RunFor(3 * time.Second)
	initialCounts := map[string]uint64{}
	for _, replica := range f.ListReplicas(f.group) {
		initialCounts[replica.Site()] = replica.Node.Forwarder.Stats().NacksReceived
	}
	listener.Downlink.Blocked = true
	f.RunFor(420 * time.Millisecond)
	for _, replica := range f.ListReplicas(f.group) {
		nackCount := int(replica.Node.Forwarder.Stats().NacksReceived - initialCounts[replica.Site()])
		minCount := 2
		if replica.Site() == talker.Site() {
			minCount = 13 // An uplink that loses 1% in runs of three loses that many in one gap of 10^4.
		} else {
			counts.atOtherReplicas = append(counts.atOtherReplicas, nackCount)
		}
		require.GreaterOrEqual(t, nackCount, minCount)
		counts.total += nackCount
	}
	return counts
}

// Real links both lose and delay, so neither may switch off the repair of the other.
func TestLossAfterAStallCostsNoFrame(t *testing.T) {
	f := startSmallGroup(t)
	listener := f.members[1]
	f.startTalking(f.members[0])
	for phase := range time.Duration(16) {
		f.RunFor(2*time.Second + phase*5*time.Millisecond)
		listener.Downlink.Profile.Delay += 150 * time.Millisecond
		f.RunFor(160 * time.Millisecond)
		listener.SetLink(wideAreaLink)
		f.RunFor(300 * time.Millisecond)
		listener.Downlink.Blocked = true
		f.RunFor(190 * time.Millisecond)
		listener.Downlink.Blocked = false
	}
	f.RunFor(time.Second)
	f.requireEveryFrame()
}

// A late talker or server makes every listener ask for frames that are already on their way.
func TestNackThatCrossesItsFramesGetsFewerCopies(t *testing.T) {
	f := startSmallGroup(t)
	talker := f.members[0]
	nearest := f.findNearestReplica(talker)
	f.startTalking(talker)
	f.RunFor(3 * time.Second)
	initial := nearest.Node.Forwarder.Stats()
	for range 3 {
		nearest.Pause()
		f.RunFor(120 * time.Millisecond)
		nearest.Resume()
		f.RunFor(16 * time.Second)
	}
	final := nearest.Node.Forwarder.Stats()
	require.Greater(t, final.NacksReceived, initial.NacksReceived)
	require.Less(t, final.RepairsSent-initial.RepairsSent, 2*(final.NacksReceived-initial.NacksReceived))
	f.requireEveryFrame()
}

// The last frames have a shorter lifetime, which a copy to a second replica must not shorten further.
func TestOutageAtTheReleaseCostsNoFrame(t *testing.T) {
	requireRareLossAtDeadline(t, func(t *testing.T, seed uint64) *checker.Report {
		f := startSmallGroupWithSeed(t, seed)
		talker := f.members[0]
		for phase := range time.Duration(8) {
			press := f.startTalking(talker)
			f.RunFor(time.Second + phase*10*time.Millisecond)
			talker.Uplink.Blocked = true
			press.ReleaseButton()
			f.RunFor(170 * time.Millisecond)
			talker.Uplink.Blocked = false
			f.RunFor(time.Second)
		}
		return f.checkHistory()
	})
}
