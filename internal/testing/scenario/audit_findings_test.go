package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// Each test here is the reduced form of a finding of the audit; see journal/audit.md.

// A refused subscription has one server at a time, and looks for another with backoff.
func TestPressWithoutAnsweringParentReachesAnotherServer(t *testing.T) {
	f := startSmallGroup(t)
	outsiders := f.AddHandsets(30, handset.RelayConfig{})
	for _, outsider := range outsiders {
		outsider.JoinGroup(f.group)
	}
	f.RunFor(30 * time.Second)
	f.InjectServerFault(sim.ActionDisconnect, f.Servers[0], f.Servers[3])
	var presses []*sim.Press
	for _, outsider := range outsiders {
		presses = append(presses, outsider.PressButton(f.group, sim.PressConfig{}))
	}
	f.RunFor(2 * time.Second)
	for _, press := range presses {
		require.Equal(t, handset.ReasonNotMember, press.Reason)
	}
}

func TestRevokedHandsetReportsOneDisconnection(t *testing.T) {
	f := startSmallGroup(t)
	revoked := f.members[0]
	var reported []handset.EventType
	revoked.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventConnected || event.Type == handset.EventDisconnected {
			reported = append(reported, event.Type)
		}
	}
	f.Servers[0].Call(func() {
		change := directory.HandsetChange{Mode: directory.ModeRevoke, Name: revoked.Name()}
		f.Servers[0].Node.Directory.ChangeHandsets("test", []directory.HandsetChange{change}, func(outcomes []directory.Outcome) {
			require.NoError(t, directory.FindError(outcomes))
		})
	})
	f.RunFor(time.Minute)
	require.Equal(t, []handset.EventType{handset.EventDisconnected}, reported)
}

// The delay sweeps the emergency across the time in which the ordinary requests are being committed.
func TestSimultaneousPressesDoNotLockOutAnEmergency(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(60, handset.RelayConfig{}))
	for delay := time.Duration(0); delay < 60*time.Millisecond; delay += 10 * time.Millisecond {
		var presses []*sim.Press
		for _, member := range f.members[1:] {
			presses = append(presses, member.PressButton(f.group, sim.PressConfig{}))
		}
		f.RunFor(delay)
		emergency := f.members[0].PressButton(f.group, sim.PressConfig{Priority: handset.PriorityEmergency})
		f.RunFor(2 * time.Second)
		require.True(t, emergency.IsGranted(), "delay %v, reason %q", delay, emergency.Reason)
		for _, press := range append(presses, emergency) {
			press.ReleaseButton()
		}
		f.RunFor(2 * time.Second)
	}
}

func TestUndeliveredGrantInBackupIsNotDeliveredAfterRestore(t *testing.T) {
	f := startSmallGroup(t)
	server, rangeID := f.Servers[0], f.GetRangeID(f.group)
	first, absent := f.startTalking(f.members[0]), f.enqueuePress(f.members[1])
	outage := f.InjectHandsetFault(sim.ActionDisconnect, f.members[1])
	later := f.enqueuePress(f.members[2])
	first.ReleaseButton()
	f.RunFor(time.Second)
	var backup []byte
	server.Call(func() {
		server.Node.Host.ExportRange(rangeID, func(snapshot []byte, err error) {
			require.NoError(t, err)
			backup = snapshot
		})
	})
	f.requireWithin(10*time.Second, later.IsEnded)
	server.Call(func() { server.Node.Host.ImportRange(rangeID, backup, func(err error) { require.NoError(t, err) }) })
	f.RunFor(500 * time.Millisecond)
	outage.End()
	f.requireWithin(10*time.Second, absent.IsEnded)
	require.False(t, absent.IsGranted(), "token %d follows token %d", absent.Token, later.Token)
}

// The isolated site has two of the four replicas, and its servers must still report that they are cut off.
func TestJoinThroughSiteThatWasIsolatedDuringHandoffHearsTheBurst(t *testing.T) {
	for siteIndex := range 3 {
		for _, phase := range []replica.HandoffPhase{replica.PhaseLearner, replica.PhaseJoint} {
			t.Run(fmt.Sprint("site ", siteIndex, " phase ", phase), func(t *testing.T) {
				f := startHotGroup(t)
				isElsewhere := func(server *sim.Server) bool { return server.Site() != f.members[siteIndex].Site() }
				draining := slices.DeleteFunc(f.ListReplicas(f.group), isElsewhere)[0]
				rangeID := wire.GroupID(f.group.Name).Range(draining.Node.Overlay.RangeCount())
				f.startTalking(f.members[(siteIndex+1)%3])
				f.DrainServer(draining)
				f.requireWithin(10*time.Second, func() bool { return draining.Node.Host.GetRange(rangeID).HandoffPhase() == phase })
				if phase == replica.PhaseLearner {
					f.RunFor(500 * time.Millisecond)
				}
				f.InjectServerFault(workload.ActionIsolate, slices.DeleteFunc(slices.Clone(f.Servers), isElsewhere)...)
				joiners := f.members[3:93]
				crash := f.InjectHandsetFault(workload.ActionKill, joiners...)
				f.RunFor(4 * time.Second)
				for _, joiner := range joiners {
					joiner.PlayedFrames = 0
				}

				crash.End()
				f.requireWithin(time.Second, func() bool {
					return !slices.ContainsFunc(joiners, func(joiner *sim.Handset) bool { return joiner.PlayedFrames == 0 })
				})
			})
		}
	}
}
