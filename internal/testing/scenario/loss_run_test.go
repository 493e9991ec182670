package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// survivedRunLength is how many datagrams the two directions of a link may lose in a row, together.
const survivedRunLength = 60

var cellularLink = netem.Profile{Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond}

// lossRuns has the number of datagrams that each host has yet to lose, in each direction.
type lossRuns struct{ uplink, downlink map[*simnet.Host]int }

func (f *fixture) installLossRuns() lossRuns {
	runs := lossRuns{map[*simnet.Host]int{}, map[*simnet.Host]int{}}
	f.Filter = func(packet simnet.Packet) bool {
		if runs.uplink[packet.Source] > 0 {
			runs.uplink[packet.Source]--
			return false
		}
		runs.downlink[packet.Destination]--
		return runs.downlink[packet.Destination] < 0
	}
	return runs
}

// startRandomRun divides survivedRunLength between the directions of host. In half of the cases, one direction has nearly all.
func (r lossRuns) startRandomRun(host *simnet.Host, random *rand.Rand) {
	uplinkCount := min(max(random.IntN(2*survivedRunLength)-survivedRunLength/2, 0), survivedRunLength-2)
	r.uplink[host], r.downlink[host] = uplinkCount, survivedRunLength-uplinkCount
}

func (r lossRuns) endRuns() {
	clear(r.uplink)
	clear(r.downlink)
}

func startCellularGroup(t *testing.T, seed uint64, hasRelays bool) *fixture {
	f := startConfiguredCluster(t, sim.Config{
		Seed: seed, ServerCount: 6, HandsetLink: cellularLink, SiteDelay: 15 * time.Millisecond,
		Acceleration: sim.Acceleration{StubsCryptography: true},
	})
	if hasRelays {
		f.createRelayGroup(110)
	} else {
		f.createGroup(false, f.AddHandsets(20, handset.RelayConfig{}))
	}
	return f
}

func assertNoLongGap(t *testing.T, f *fixture) {
	t.Helper()
	report := f.checkHistory()
	assert.LessOrEqual(t, report.MaxGap.NoFault, 200.0, report.FormatSummary())
	assert.Zero(t, report.CountViolations(), report.FormatSummary())
}

// Each link loses its first datagrams in that run, so nothing has shown before that it drops them instead of queueing them.
func TestRunOfLossesOnAListenersLinkCausesNoLongGap(t *testing.T) {
	for _, hasRelays := range []bool{false, true} {
		t.Run(fmt.Sprint("relays=", hasRelays), func(t *testing.T) {
			runSeeds(t, 3, func(t *testing.T, seed uint64) {
				f, random := startCellularGroup(t, seed, hasRelays), rand.New(rand.NewPCG(seed, 0))
				runs := f.installLossRuns()
				for burstIndex := range 4 {
					press := f.startTalking(f.members[0])
					for index := 1 + burstIndex; index < len(f.members)*9/10; index += 4 {
						f.AfterFunc(time.Duration(random.IntN(1500))*time.Millisecond, func() { runs.startRandomRun(f.members[index].Host, random) })
					}
					f.RunFor(1500 * time.Millisecond)
					press.ReleaseButton()
					f.RunFor(time.Second)
					runs.endRuns()
					f.RunFor(time.Second)
				}
				assertNoLongGap(t, f)
			})
		})
	}
}

func TestRunOfLossesOnATalkersLinkCausesNoLongGap(t *testing.T) {
	for _, hasRelays := range []bool{false, true} {
		t.Run(fmt.Sprint("relays=", hasRelays), func(t *testing.T) {
			runSeeds(t, 3, func(t *testing.T, seed uint64) {
				f, random := startCellularGroup(t, seed, hasRelays), rand.New(rand.NewPCG(seed, 0))
				runs := f.installLossRuns()
				for _, talker := range f.members[2:10] {
					press := f.startTalking(talker)
					f.AfterFunc(time.Duration(random.IntN(1000))*time.Millisecond, func() { runs.startRandomRun(talker.Host, random) })
					f.RunFor(1200 * time.Millisecond)
					press.ReleaseButton()
					f.RunFor(time.Second)
					runs.endRuns()
					f.RunFor(time.Second)
				}
				assertNoLongGap(t, f)
			})
		})
	}
}

// dropDatagrams discards the next count datagrams to destination.
func (f *fixture) dropDatagrams(destination *sim.Handset, count int) {
	f.Filter = func(packet simnet.Packet) bool {
		if packet.Destination != destination.Host {
			return true
		}
		count--
		return count < 0
	}
}

// The run outlasts the byte budget of a link without a history.
func TestLongRunOfLossesOnASlowLinkCostsAtMostTenFrames(t *testing.T) {
	t.Parallel()
	link := netem.Profile{Delay: 52 * time.Millisecond, Jitter: 20 * time.Millisecond}
	f := startGroupOfThree(t, sim.Config{Seed: *defaultSeed, ServerCount: 3, HandsetLink: link, SiteDelay: 16 * time.Millisecond})
	f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	f.dropDatagrams(f.members[1], 90)
	f.RunFor(3 * time.Second)
	lostCount := f.checkHistory().LostFrames
	assert.LessOrEqual(t, int(lostCount), 10)
}

// A member must hear what is said from 1 s after it has started or joined.
func TestRunOfLossesDuringAJoinCostsNoAudio(t *testing.T) {
	for isRestart, runLength := range map[bool]int{false: 30, true: 25} {
		t.Run(fmt.Sprint("restart=", isRestart), func(t *testing.T) {
			runSeeds(t, 3, func(t *testing.T, seed uint64) {
				f, random := startCellularGroup(t, seed, false), rand.New(rand.NewPCG(seed, 0))
				joiners, runs := f.members[1:], f.installLossRuns()
				if !isRestart {
					f.group = &sim.Group{Name: "second", Members: f.group.Members}
					require.NoError(t, f.StoreGroups(f.group))
					f.members[0].JoinGroup(f.group)
					f.RunFor(time.Second)
				}
				f.startTalking(f.members[0])
				for _, joiner := range joiners {
					join := func() { joiner.JoinGroup(f.group) }
					if isRestart {
						join = f.InjectHandsetFault(workload.ActionKill, joiner).End
					}
					const joinDelay = time.Second
					f.AfterFunc(joinDelay, join)
					direction := []map[*simnet.Host]int{runs.uplink, runs.downlink}[random.IntN(2)]
					runDelay := joinDelay - time.Millisecond + time.Duration(random.IntN(2)*random.IntN(200))*time.Millisecond
					f.AfterFunc(runDelay, func() { direction[joiner.Host] = runLength })
					f.RunFor(50 * time.Millisecond)
				}
				f.RunFor(5 * time.Second)
				assertNoLongGap(t, f)
			})
		})
	}
}
