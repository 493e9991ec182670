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

func startHotGroup(t *testing.T) *fixture {
	f := startCluster(t, 12)
	f.createGroup(true, f.AddHandsets(210, handset.RelayConfig{}))
	return f
}

func TestJoinSurgeDuringBurstIsSpreadAndDisturbsNobody(t *testing.T) {
	// Handsets enter through their registrars. With 4 ranges, the busiest of those would get a fifth by itself.
	f := startConfiguredCluster(t, sim.Config{ServerCount: 30, RangeCount: 32})
	f.createGroup(true, f.AddHandsets(12, handset.RelayConfig{}))
	joiners := f.AddHandsets(2000, handset.RelayConfig{})
	f.RunFor(3 * time.Second)
	f.startTalking(f.members[0])
	for _, joiner := range joiners {
		f.group.Members = append(f.group.Members, joiner.Name())
	}
	require.NoError(t, f.StoreGroups(f.group))
	for _, joiner := range joiners {
		joiner.JoinGroup(f.group)
		f.RunFor(time.Second / 2000)
	}
	f.RunFor(3 * time.Second)

	var frameCounts []uint64
	var totalFrameCount uint64
	for _, server := range f.Servers {
		description := f.describeGroup(server)
		require.LessOrEqual(t, int(description.JoinsAdmitted), len(joiners)/5)
		frameCounts, totalFrameCount = append(frameCounts, description.FramesSent), totalFrameCount+description.FramesSent
	}
	require.LessOrEqual(t, slices.Max(frameCounts), totalFrameCount/10)
	joinToAudio := f.requireEveryFrame().JoinToAudio
	require.EqualValues(t, len(joiners), joinToAudio.Count)
	require.LessOrEqual(t, joinToAudio.P99, 350.0)
}

func TestFanoutServerFaultLosesNoFrame(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, workload.ActionPause, workload.ActionIsolate, sim.ActionRestart} {
		t.Run(string(action)+"/during_burst", func(t *testing.T) {
			f := startHotGroup(t)
			f.startTalking(f.members[0])
			f.RunFor(2 * time.Second)
			f.InjectServerFault(action, f.findFanoutServer()).EndAfter(3 * time.Second)
			f.RunFor(10 * time.Second)
			f.requireEveryFrame()
		})
		t.Run(string(action)+"/during_silence", func(t *testing.T) {
			f := startHotGroup(t)
			f.InjectServerFault(action, f.findFanoutServer())
			f.startTalking(f.members[0])
			f.RunFor(2 * time.Second)
			f.requireEveryFrame()
		})
	}
}

func TestHotGroupSurvivesLossOfEachSite(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, workload.ActionIsolate} {
		t.Run(string(action), func(t *testing.T) {
			f := startHotGroup(t)
			for _, member := range f.members[:3] {
				holder := f.startTalking(f.members[0])
				f.RunFor(time.Second)
				site := slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return server.Site() != member.Site() })
				f.InjectServerFault(action, site...).EndAfter(4 * time.Second)
				f.RunFor(10 * time.Second)
				require.False(t, holder.IsEnded())
				holder.ReleaseButton()
			}
			f.requireEveryFrame()
		})
	}
}

func TestSimultaneousPressesOfTwoThousandMembersAreAnswered(t *testing.T) {
	f := startCluster(t, 30)
	f.createGroup(true, f.AddHandsets(2000, handset.RelayConfig{}))
	var presses []*sim.Press
	for _, member := range f.members {
		presses = append(presses, member.PressButton(f.group, sim.PressConfig{IsSilent: true}))
	}
	f.requireWithin(300*time.Millisecond, func() bool {
		return !slices.ContainsFunc(presses, func(press *sim.Press) bool {
			return !press.IsGranted() && !press.IsQueued() && press.Reason != handset.ReasonQueueFull
		})
	})
	f.requirePromises()
}
