package scenario

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

var rejoinSeedCount = flag.Uint64("rejoin-seeds", 8, "number of seeds in TestRandomJoinsAndLeavesHideNoBurst")

type timeInterval struct{ start, end time.Duration }

// toggleMembership makes listener leave and join at random until endTime. The result grows by each joined interval.
func (f *recordingFixture) toggleMembership(listener *sim.Handset, random *rand.Rand, endTime time.Duration) *[]timeInterval {
	joined := []timeInterval{{f.Now(), endTime}}
	isJoined := true
	for at := f.Now(); at < endTime; at += sampleDelay(random) {
		f.AfterFunc(at-f.Now(), func() {
			if isJoined = !isJoined; isJoined {
				joined = append(joined, timeInterval{f.Now(), endTime})
				listener.Call(func() { require.NoError(f.t, listener.Core.Join(f.group.Name)) })
			} else {
				joined[len(joined)-1].end = f.Now()
				listener.Call(func() { listener.Core.Leave(f.group.Name) })
			}
		})
	}
	return &joined
}

func sampleDelay(random *rand.Rand) time.Duration {
	limits := []time.Duration{100 * time.Millisecond, time.Second, 5 * time.Second}
	return time.Duration(random.Int64N(int64(limits[random.IntN(len(limits))])))
}

func TestRandomJoinsAndLeavesHideNoBurst(t *testing.T) {
	// A burst may end during a join, or begin so late that its audio is still in transit at a leave.
	const joinDuration, transitDuration = 800 * time.Millisecond, 600 * time.Millisecond
	for seed := range *rejoinSeedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			f, random := startRecordedGroup(t, sim.Config{ServerCount: 3}), rand.New(rand.NewPCG(seed, 0))
			talker, listeners, endTime := f.members[0], f.members[1:], f.Now()+time.Minute
			joined, playedCounts := map[*sim.Handset]*[]timeInterval{}, map[*sim.Handset]map[uint64]int{}
			deadZones := map[*sim.Handset][]timeInterval{}
			for index, listener := range listeners {
				joined[listener], playedCounts[listener] = f.toggleMembership(listener, random, endTime), map[uint64]int{}
				listener.OnFrame = func(frame handset.Frame) { playedCounts[listener][frame.Token]++ }
				for at := f.Now(); index%2 == 1 && at < endTime; at += 3 * sampleDelay(random) {
					duration := sampleDelay(random)
					f.AfterFunc(at-f.Now(), func() { f.InjectHandsetFault(sim.ActionDisconnect, listener).EndAfter(duration) })
					deadZones[listener], at = append(deadZones[listener], timeInterval{at, at + duration}), at+duration
				}
			}
			bursts := map[*sim.Press]timeInterval{}
			for f.Now() < endTime {
				press := talker.PressButton(f.group, sim.PressConfig{Duration: 100*time.Millisecond + sampleDelay(random)/2})
				f.requireWithin(time.Second, press.IsGranted)
				startedAt := f.Now()
				f.requireWithin(6*time.Second, press.IsEnded)
				bursts[press] = timeInterval{startedAt, f.Now()}
				f.RunFor(sampleDelay(random) / 2)
			}
			f.RunFor(30 * time.Second)
			for press, burst := range bursts {
				for _, listener := range listeners {
					index := slices.IndexFunc(*joined[listener], func(interval timeInterval) bool {
						return interval.start+joinDuration < min(burst.end, interval.end) && burst.start+transitDuration < interval.end
					})
					playedCount := playedCounts[listener][press.Token]
					if playedCount < press.FrameCount && (index >= 0 || playedCount > 0) {
						assert.NotEmpty(t, f.listEvents(listener, handset.EventBurstMissed, press.Token),
							"%s played %d frames of token %d", listener.Name(), playedCount, press.Token)
					}
				}
			}
		})
	}
}

func TestIncompleteBurstAmongThoseOfADeadZoneIsReported(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	talker, listener := f.members[0], f.members[5]
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	incomplete := f.startTalking(talker)
	f.RunFor(time.Second)
	f.InjectHandsetFault(workload.ActionKill, talker)
	f.RunFor(10 * time.Second)
	f.storeBurst(f.members[1])
	f.storeBurst(f.members[1])
	deadZone.End()
	f.requireEvent(listener, handset.EventBurstMissed, incomplete.Token, 30*time.Second)
}
