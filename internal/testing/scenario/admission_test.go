package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// surgeFixture has small groups that would together need twice the capacity of the servers.
type surgeFixture struct {
	*fixture
	groups       []*sim.Group
	groupMembers [][]*sim.Handset
	presses      []*sim.Press
}

const (
	surgeGroupCount   = 120
	surgeGroupSize    = 9
	surgePacketRate   = 5000
	surgePressSpacing = 8 * time.Millisecond
)

func startSurgeCluster(t *testing.T) *surgeFixture {
	return startLimitedCluster(t, sim.Config{ServerPacketsPerSecond: surgePacketRate})
}

func startLimitedCluster(t *testing.T, config sim.Config) *surgeFixture {
	config.StubsCryptography = true
	f := &surgeFixture{fixture: startConfiguredCluster(t, config)}
	for index := range surgeGroupCount {
		members := f.AddHandsets(surgeGroupSize, handset.RelayConfig{})
		group, err := f.CreateGroup(fmt.Sprintf("crew-%d", index), false, members)
		require.NoError(t, err)
		f.groups, f.groupMembers = append(f.groups, group), append(f.groupMembers, members)
	}
	f.RunFor(5 * time.Second)
	return f
}

// runSurge presses a random member's button every surgePressSpacing.
func (f *surgeFixture) runSurge(duration time.Duration) {
	for range duration / surgePressSpacing {
		index := f.Random().IntN(len(f.groups))
		member := f.groupMembers[index][f.Random().IntN(surgeGroupSize)]
		config := sim.PressConfig{Duration: time.Second + time.Duration(f.Random().Int64N(int64(5*time.Second)))}
		if press := member.PressButton(f.groups[index], config); press != nil {
			f.presses = append(f.presses, press)
		}
		f.RunFor(surgePressSpacing)
	}
}

func (f *surgeFixture) countElections() (count uint64) {
	for _, server := range f.Servers {
		count += server.Node.Host.Stats().Elections
	}
	return count
}

// requireOnlyRefusals ends the run, and requires that each press was either heard whole or refused at once.
func (f *surgeFixture) requireOnlyRefusals() {
	f.t.Helper()
	f.requireWithin(time.Minute, func() bool {
		return !slices.ContainsFunc(f.presses, func(press *sim.Press) bool { return !press.IsEnded() })
	})
	f.RunFor(time.Second)
	for _, press := range f.presses {
		if press.IsGranted() || press.IsQueued() {
			require.Contains(f.t, []handset.Reason{handset.ReasonReleased, handset.ReasonPreempted}, press.Reason)
		} else {
			require.Equal(f.t, handset.ReasonOverloaded, press.Reason)
			require.Less(f.t, press.EndTime-press.PressTime, 300*time.Millisecond)
		}
	}
	report, err := f.CheckHistory(checker.Options{})
	require.NoError(f.t, err)
	require.Zero(f.t, report.CountViolations(), report.FormatSummary())
	require.Positive(f.t, report.ExpectedFrames)
	require.Zero(f.t, report.LostFrames, report.FormatSummary())
}

func TestSurgeCostsOnlyNewPresses(t *testing.T) {
	f := startSurgeCluster(t)
	electionCount := f.countElections()
	f.runSurge(2 * time.Second)
	traffic := f.MeasureTraffic(func() { f.runSurge(8 * time.Second) })
	require.Greater(t, traffic.ServerPacketRate, 0.65*surgePacketRate, "the servers refuse more than they must")

	f.RunFor(2 * time.Second)
	for index, members := range f.groupMembers[:6] {
		if press := members[index].PressButton(f.groups[index], sim.PressConfig{Duration: time.Second}); press != nil {
			f.requireWithin(time.Second, func() bool { return press.IsGranted() || press.IsQueued() })
			f.presses = append(f.presses, press)
		}
	}
	f.requireOnlyRefusals()
	require.Equal(t, electionCount, f.countElections())
}

func TestSurgeRefusesNoEmergencyAndPreferredPressesLast(t *testing.T) {
	f := startSurgeCluster(t)
	crew := f.AddHandsets(surgeGroupSize, handset.RelayConfig{})
	incident, err := f.CreateGroup("incident", true, crew)
	require.NoError(t, err)
	f.createGroup(false, crew)
	f.runSurge(3 * time.Second)
	for index, priority := range []handset.Priority{handset.PriorityNormal, handset.PriorityHigh, handset.PriorityEmergency} {
		group := f.group
		if priority == handset.PriorityNormal {
			group = incident
		}
		for site := range 3 {
			press := crew[(index+site)%len(crew)].PressButton(group, sim.PressConfig{Priority: priority, Duration: 300 * time.Millisecond})
			f.runSurge(time.Second)
			require.True(t, press.IsGranted(), "priority %d in %s: %s", priority, group.Name, press.Reason)
		}
	}
	f.requireOnlyRefusals()
}

// The retransmissions that a saturated server draws must not keep it saturated.
func TestServersRecoverFromSaturationDuringASurge(t *testing.T) {
	f := startSurgeCluster(t)
	electionCount := f.countElections()
	f.runSurge(3 * time.Second)
	for _, server := range f.Servers {
		server.SetCapacity(surgePacketRate * 2 / 3)
	}
	f.runSurge(8 * time.Second)
	f.presses = slices.DeleteFunc(f.presses, func(press *sim.Press) bool { return !press.IsGranted() })
	recoveredAt := f.Now()
	f.runSurge(3 * time.Second)
	f.RunFor(time.Second)
	for _, press := range f.presses {
		require.NotEqual(t, handset.ReasonLeaseExpired, press.Reason)
		require.False(t, press.PressTime >= recoveredAt && press.Reason == handset.ReasonNoQuorum)
	}
	require.Equal(t, electionCount, f.countElections())
}

func TestStallingServersRefuseNoPress(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerPacketsPerSecond: surgePacketRate})
	f.createGroup(false, f.AddHandsets(60, handset.RelayConfig{}))
	for _, member := range f.members[:10] {
		press := member.PressButton(f.group, sim.PressConfig{Duration: time.Second})
		for range 6 {
			for _, server := range f.Servers {
				server.Stall(time.Duration(f.Random().IntN(200)) * time.Millisecond)
			}
			f.RunFor(250 * time.Millisecond)
		}
		require.True(t, press.IsGranted() || press.IsQueued(), press.Reason)
	}
}

func TestLargeGroupIsRefusedForTheLoadOfItsFanoutServers(t *testing.T) {
	f := startCluster(t, 12)
	f.createGroup(false, f.AddHandsets(100, handset.RelayConfig{}))
	first := f.startTalking(f.members[0])
	fanoutServer := f.findFanoutServer()
	fanoutServer.NominalDatagramRate = 100_000
	const settleDuration = 4 * time.Second // The estimates are medians of 3.25 s.
	f.RunFor(settleDuration)
	pressAtLoad := func(load float64, requester *sim.Handset) *sim.Press {
		fanoutServer.NominalDatagramRate *= fanoutServer.Node.Admission.Stats().Load / load
		f.RunFor(settleDuration)
		return requester.PressButton(f.group, sim.PressConfig{})
	}
	queued := pressAtLoad(0.7, f.members[2])
	f.requireWithin(300*time.Millisecond, queued.IsQueued)
	queued.ReleaseButton()
	press := pressAtLoad(0.9, f.members[1])
	f.requireWithin(300*time.Millisecond, press.IsEnded)
	require.Equal(t, handset.ReasonOverloaded, press.Reason)

	first.ReleaseButton()
	f.RunFor(2 * time.Second)
	f.startTalking(f.members[1])
}

func TestRefusedHandsetSendsNoPressBeforeItsRetryAfter(t *testing.T) {
	f := startSurgeCluster(t)
	f.createGroup(false, f.AddHandsets(surgeGroupSize, handset.RelayConfig{}))
	var retryAfter time.Duration
	f.members[0].OnEvent = func(event handset.Event) { retryAfter = max(retryAfter, event.RetryAfter) }
	f.runSurge(2 * time.Second)
	for attempt := 0; retryAfter == 0; attempt++ {
		require.Less(t, attempt, 20, "no press was refused")
		f.members[0].PressButton(f.group, sim.PressConfig{Duration: 20 * time.Millisecond})
		f.runSurge(300 * time.Millisecond)
	}
	press := f.members[0].PressButton(f.group, sim.PressConfig{})
	f.RunFor(time.Millisecond)
	require.Equal(t, handset.ReasonOverloaded, press.Reason)
	emergency := f.members[0].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency})
	f.requireWithin(time.Second, emergency.IsGranted)
}

func TestFloodOfTheOrdinaryQueueCostsNoHoldEmergencyOrLeadership(t *testing.T) {
	f := &surgeFixture{fixture: startConfiguredCluster(t, sim.Config{ServerPacketsPerSecond: 10_000})}
	f.createGroup(false, f.AddHandsets(6, handset.RelayConfig{}))
	hold, electionCount := f.startTalking(f.members[0]), f.countElections()
	source := f.AddHost(simnet.HostConfig{Name: "flood"})
	runFlood := func(duration time.Duration) {
		for range duration / time.Millisecond {
			for _, server := range f.Servers {
				for range 30 {
					f.Inject(source.Address(), server.Address(), []byte{byte(machine.QueueOrdinary)}, 0)
				}
			}
			f.RunFor(time.Millisecond)
		}
	}
	runFlood(5 * time.Second)
	require.Positive(t, f.Servers[0].Counters().PacketsDropped)
	require.False(t, hold.IsEnded(), hold.Reason)
	emergency := f.members[1].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency})
	runFlood(500 * time.Millisecond)
	require.True(t, emergency.IsQueued(), emergency.Reason)
	require.Equal(t, electionCount, f.countElections())
}

func TestUnconfirmedReleaseBacksOff(t *testing.T) {
	f := startSmallGroup(t)
	talker := f.members[0]
	hold := f.startTalking(talker)
	f.InjectServerFault(workload.ActionKill, f.ListReplicas(f.group)[1:]...)
	controller := f.FindController(f.group).Node.Controller
	hold.ReleaseButton()
	f.RunFor(20 * time.Second)
	receivedCount := controller.Stats().RequestsReceived
	f.RunFor(30 * time.Second)
	require.InDelta(t, 4, controller.Stats().RequestsReceived-receivedCount, 3)
}
