package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// crashTalker returns a burst of 4 s whose frames are only in the memory of its replicas.
func (f *recordingFixture) crashTalker() *sim.Press {
	press := f.startTalking(f.members[0])
	f.RunFor(4 * time.Second)
	f.InjectHandsetFault(workload.ActionKill, f.members[0])
	require.Nil(f.t, f.members[0].SavedBursts)
	return press
}

func (f *recordingFixture) requireFramesOfCrashedTalker(press *sim.Press) {
	f.RunFor(time.Minute)
	f.flushCaches()
	fetched, err := f.fetch(f.Servers[0], press.Token)
	require.NoError(f.t, err)
	require.Greater(f.t, len(fetched.Frames), 190)
	for sequence, frame := range fetched.Frames {
		require.NotEmpty(f.t, frame, "frame %d", sequence)
	}
	copyCount := 0
	for _, server := range f.Servers {
		_, audio, err := archive.New(server.Recordings).Read(wire.GroupID(f.group.Name), press.Token, 0)
		require.NoError(f.t, err)
		if frames, _ := wire.ParseAudio(audio); len(frames) == len(fetched.Frames) {
			copyCount++
		}
	}
	require.GreaterOrEqual(f.t, copyCount, 2)
}

func (f *recordingFixture) restartAfterHandover(servers ...*sim.Server) {
	restart := f.InjectServerFault(sim.ActionRestart, servers...)
	for _, server := range servers {
		f.WaitUntil(func() bool { return !server.IsRunning() }, 9*time.Second/time.Duration(len(servers)))
	}
	restart.End()
}

func TestEmergencySurvivesTheSimultaneousCrashOfItsTalkerAndItsReplica(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Minute, Priority: handset.PriorityEmergency})
	f.RunFor(4600 * time.Millisecond)
	f.InjectHandsetFault(workload.ActionKill, f.members[0]).EndAfter(20 * time.Second)
	f.InjectServerFault(workload.ActionKill, f.Servers[0]).EndAfter(10 * time.Second)
	f.requireFramesOfCrashedTalker(press)
}

func TestGracefulStopKeepsTheFramesOfACrashedTalker(t *testing.T) {
	for _, delay := range []time.Duration{0, 3500 * time.Millisecond} {
		for _, stopped := range [][2]int{{0, 1}, {1, 2}, {2, 3}, {0, 3}} {
			t.Run(fmt.Sprint("servers ", stopped, " after ", delay), func(t *testing.T) {
				f := startRecordedGroup(t, sim.Config{ServerCount: 3})
				press := f.crashTalker()
				f.RunFor(delay)
				f.restartAfterHandover(f.Servers[stopped[0]:stopped[1]]...)
				f.requireFramesOfCrashedTalker(press)
			})
		}
	}
}

func TestFramesOfACrashedTalkerAreStoredOnceTheDisksHaveSpace(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press := f.crashTalker()
	f.setStoresReadOnly(true)
	f.RunFor(time.Minute)
	f.setStoresReadOnly(false)
	f.requireFramesOfCrashedTalker(press)
}

func restartReplicasAndCrashTalker(t *testing.T, action workload.Action, talkerDowntime time.Duration) (*recordingFixture, *sim.Press) {
	f := &recordingFixture{fixture: startConfiguredCluster(t, sim.Config{ServerCount: 9, Acceleration: sim.Acceleration{StubsCryptography: true}})}
	f.createGroup(true, f.AddHandsets(110, handset.RelayConfig{}))
	f.RunFor(10 * time.Second)
	talker := f.members[len(f.members)-1]
	press := f.startTalking(talker)
	for _, server := range f.ListReplicas(f.group) {
		f.RunFor(4 * time.Second)
		outage := f.InjectServerFault(action, server)
		f.requireWithin(9*time.Second, func() bool { return !server.IsRunning() })
		outage.End()
	}
	f.RunFor(4 * time.Second)
	f.InjectHandsetFault(workload.ActionKill, talker).EndAfter(talkerDowntime)
	return f, press
}

func TestRollingRestartKeepsTheFramesOfALargeGroupsTalkerThatCrashesLater(t *testing.T) {
	f, press := restartReplicasAndCrashTalker(t, sim.ActionRestart, time.Hour)
	f.requireFramesOfCrashedTalker(press)
}

func TestCrashOfAReplicaKeepsTheFramesOfALargeGroupsTalkerThatCrashesLater(t *testing.T) {
	f, press := restartReplicasAndCrashTalker(t, workload.ActionKill, time.Second)
	f.requireFramesOfCrashedTalker(press)
}

func TestRaiseForADeletedGroupAppliesToFramesThatAwaitDiskSpace(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.changeGroup(directory.GroupChange{Retention: new(directory.NewRetention(time.Minute))})
	f.crashTalker()
	f.setStoresReadOnly(true)
	f.changeGroup(directory.GroupChange{Mode: directory.ModeDelete})
	f.raiseRetention()
	f.RunFor(2 * time.Minute)
	f.setStoresReadOnly(false)
	f.RunFor(time.Minute)
	f.requireRaisedRetention(1)
}

func TestStopStoresTheFramesLocallyIfItsLinkIsTooSlowForThem(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, ServerLinkPacketsPerSecond: 10_000})
	talker := f.members[0]
	press := f.startTalking(talker)
	f.RunFor(50 * time.Second)
	f.InjectHandsetFault(workload.ActionKill, f.members...)
	server := slices.MaxFunc(f.Servers, func(a, b *sim.Server) int {
		return cmp.Compare(a.Node.Recordings.Stats().MemoryBytes, b.Node.Recordings.Stats().MemoryBytes)
	})
	server.PacketLimit.PacketsPerSecond = 80
	restart := f.InjectServerFault(sim.ActionRestart, server)
	f.requireWithin(6*time.Second, func() bool {
		_, audio, _ := archive.New(server.Recordings).Read(wire.GroupID(f.group.Name), press.Token, 0)
		return len(audio) > 0
	})
	server.PacketLimit.PacketsPerSecond = 0
	f.requireWithin(9*time.Second, func() bool { return !server.IsRunning() })
	restart.End()
	f.requireFramesOfCrashedTalker(press)
}

func (f *recordingFixture) crashTalkerAndServer(delay time.Duration, serverIndex int) *sim.Press {
	press := f.crashTalker()
	f.RunFor(delay)
	f.InjectServerFault(workload.ActionKill, f.Servers[serverIndex]).EndAfter(10 * time.Second)
	return press
}

func TestCrashOfAReplicaKeepsTheFramesOfACrashedTalker(t *testing.T) {
	for _, delay := range []time.Duration{1500 * time.Millisecond, 4 * time.Second} {
		for serverIndex := range 3 {
			t.Run(fmt.Sprint("server ", serverIndex, " after ", delay), func(t *testing.T) {
				f := startRecordedGroup(t, sim.Config{ServerCount: 3})
				f.requireFramesOfCrashedTalker(f.crashTalkerAndServer(delay, serverIndex))
			})
		}
	}
}
