package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// createRelayGroup creates an incident group in which a tenth of the members can relay, talks in
// it once, and returns the busiest relay.
func (f *fixture) createRelayGroup(memberCount int) *sim.Handset {
	listeners := f.AddHandsets(memberCount*9/10, handset.RelayConfig{})
	relays := f.AddHandsets(memberCount/10, handset.RelayConfig{UplinkBitsPerSecond: 500_000})
	f.createGroup(true, slices.Concat(listeners, relays))
	press := f.startTalking(f.members[1])
	f.RunFor(time.Second)
	press.ReleaseButton()
	f.RunFor(time.Second)
	busiest := slices.MaxFunc(relays, func(a, b *sim.Handset) int {
		return int(a.Core.Stats().RelayDatagramsSent) - int(b.Core.Stats().RelayDatagramsSent)
	})
	require.Positive(f.t, busiest.Core.Stats().RelayDatagramsSent)
	return busiest
}

// countDatagramsDuring returns how many datagrams each member sends and receives.
func (f *fixture) countDatagramsDuring(duration time.Duration) (counts []int) {
	f.ResetCounters()
	f.RunFor(duration)
	for _, member := range f.members {
		counts = append(counts, int(member.Counters().CountPackets()))
	}
	return counts
}

func TestRelayDepartureLosesNoFrame(t *testing.T) {
	departures := map[string]func(*fixture, *sim.Handset){
		"silent":  func(f *fixture, relay *sim.Handset) { f.InjectHandsetFault(workload.ActionKill, relay) },
		"planned": func(f *fixture, relay *sim.Handset) { f.InjectHandsetFault(workload.ActionDrain, relay) },
		"low_battery": func(_ *fixture, relay *sim.Handset) {
			relay.Call(func() { relay.Core.SetRelay(handset.RelayConfig{}) })
		},
		"new_address": func(f *fixture, relay *sim.Handset) { f.InjectHandsetFault(workload.ActionRoam, relay) },
	}
	for name, depart := range departures {
		for _, timing := range []string{"during_burst", "during_silence"} {
			t.Run(name+"/"+timing, func(t *testing.T) {
				f := startCluster(t, 6)
				relay := f.createRelayGroup(210)
				if timing == "during_silence" {
					depart(f, relay)
				}
				f.startTalking(f.members[0])
				f.RunFor(2 * time.Second)
				if timing == "during_burst" {
					depart(f, relay)
				}
				f.RunFor(2 * time.Second)
				require.Greater(t, f.requireEveryFrame().RelayShare, 0.5)
			})
		}
	}
}

// The history's recorder compares each played payload with the talker's.
func TestFaultyRelayIsBypassed(t *testing.T) {
	for _, fault := range []string{"drop", "delay", "replay", "alter"} {
		t.Run(fault, func(t *testing.T) {
			f := startCluster(t, 6)
			relay := f.createRelayGroup(210)
			f.startTalking(f.members[0])
			f.RunFor(2 * time.Second)
			firstMessages := map[string][]byte{}
			relay.Core.SetRelayFilter(func(message []byte, forward func([]byte)) {
				switch child := string(message[:17]); fault {
				case "delay":
					relay.CallAfter(300*time.Millisecond, func() { forward(message) })
				case "replay":
					if firstMessages[child] == nil {
						firstMessages[child] = message
					}
					forward(firstMessages[child])
				case "alter":
					message[len(message)-1] ^= 1
					forward(message)
				}
			})
			f.RunFor(time.Second)
			sentCount := relay.Core.Stats().RelayDatagramsSent
			f.RunFor(3 * time.Second)
			require.Equal(t, sentCount, relay.Core.Stats().RelayDatagramsSent, "the relay must have no child left")
			f.requireEveryFrame()
		})
	}
}

// repairCost is the traffic of one run.
type repairCost struct {
	repairMessageCount int
	// datagramCounts and isChild are by member index. The counts cover the second after the departure.
	datagramCounts []int
	isChild        []bool
}

func measureRepairCost(t *testing.T, memberCount int, killsRelay bool) (cost repairCost) {
	f := startCluster(t, 30)
	relay := f.createRelayGroup(memberCount)
	f.startTalking(f.members[0])
	f.RunFor(2 * time.Second)
	if killsRelay {
		f.InjectHandsetFault(workload.ActionKill, relay)
	}
	cost.datagramCounts = f.countDatagramsDuring(time.Second)
	for _, server := range f.Servers {
		cost.repairMessageCount += int(server.Node.Forwarder.Stats().NacksReceived + server.Node.Forwarder.Stats().RepairsSent)
	}
	for _, member := range f.members {
		cost.isChild = append(cost.isChild, member.Core.Stats().RelaysBypassed > 0)
	}
	f.requireEveryFrame()
	return cost
}

// In a large group, jitter varies the traffic of a second by more than a departure does. The
// baseline is therefore a run with the same seed and no departure.
func TestRepairAfterRelayDepartureDoesNotGrowWithGroupSize(t *testing.T) {
	for name, memberCount := range map[string]int{"200_members": 200, "2000_members": 2000} {
		var baseline, departure repairCost
		require.True(t, t.Run(name, func(t *testing.T) {
			t.Run("baseline", func(t *testing.T) { baseline = measureRepairCost(t, memberCount, false) })
			t.Run("departure", func(t *testing.T) { departure = measureRepairCost(t, memberCount, true) })
		}))
		childCount, childDatagramCount, otherDatagramCount := 0, 0, 0
		for index, count := range departure.datagramCounts {
			if extraCount := count - baseline.datagramCounts[index]; departure.isChild[index] {
				childCount, childDatagramCount = childCount+1, childDatagramCount+extraCount
			} else {
				otherDatagramCount += extraCount
			}
		}
		repairMessageCount := departure.repairMessageCount - baseline.repairMessageCount
		t.Logf("%s: %+d repair messages, %+d datagrams of children, %+d of other members", name, repairMessageCount, childDatagramCount, otherDatagramCount)
		require.Equal(t, 8, childCount)
		require.Less(t, max(repairMessageCount, childDatagramCount, otherDatagramCount), 8*60)
	}
}

func TestListenersOfFailedRelaysHearABurstWhoseStartTheyMissed(t *testing.T) {
	f := startCluster(t, 3)
	f.createRelayGroup(100)
	f.InjectHandsetFault(workload.ActionKill, f.members[90:]...)
	f.members = f.members[:90]
	f.InjectHandsetFault(sim.ActionBlockDownlink, f.members[1:]...).EndAfter(time.Second)
	f.requireBurstSurvives(f.members[0], 0, time.Second, func() {})
}
