package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestListenersOfOneSiteFindItsLastServer(t *testing.T) {
	assert.LessOrEqual(t, measureLossAfterTwoCrashes(t, false), 50)
}

// In a silence, the listeners notice the crashes only at their next refresh.
func TestListenersOfOneSiteSurviveTheCrashOfTheirParentAndItsBackup(t *testing.T) {
	maxLostCount := measureLossAfterTwoCrashes(t, true)
	require.Less(t, maxLostCount, 700, "every listener finds the last server after one refresh")
	knownissue.ExpectFailure(t, "single-site", func(t knownissue.T) { assert.LessOrEqual(t, maxLostCount, 50) })
}

// measureLossAfterTwoCrashes returns the most frames that a listener loses which reaches only one site. The replica
// in that site crashes together with one of the two other servers: the listeners' backup if crashesBackup.
func measureLossAfterTwoCrashes(t *testing.T, crashesBackup bool) (maxLostCount int) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 9, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.createGroup(false, f.AddHandsets(30, handset.RelayConfig{}))
	replica := f.ListReplicas(f.group)[1]
	listeners := slices.DeleteFunc(slices.Clone(f.members), func(member *sim.Handset) bool { return member.Site() != replica.Site() })
	for _, server := range f.Servers {
		if server.Site() != replica.Site() {
			f.CutAccess(server, listeners)
		}
	}
	f.RunFor(30 * time.Second)
	second := f.Servers[slices.IndexFunc(f.Servers, func(server *sim.Server) bool {
		isBackup := len(server.Node.Forwarder.ListListeners(wire.GroupID(f.group.Name))) > 0
		return server != replica && server.Site() == replica.Site() && isBackup == crashesBackup
	})]
	f.InjectServerFault(workload.ActionKill, replica, second)
	press := f.findMemberInSite(f.FindController(f.group).Site()).PressButton(f.group, sim.PressConfig{Duration: 15 * time.Second})
	f.RunFor(17 * time.Second)
	require.Greater(t, press.FrameCount, 700)
	for _, listener := range listeners {
		maxLostCount = max(maxLostCount, press.FrameCount-listener.PlayedFrames)
	}
	return maxLostCount
}
