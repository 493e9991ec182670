package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// The listeners reach only one site, in which two of three servers crash. Some know no address of the third, and
// the others try it only after the addresses of the unreachable sites.
func TestListenersOfOneSiteFindItsLastServer(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 9, Acceleration: sim.Acceleration{StubsCryptography: true}})
	f.createGroup(false, f.AddHandsets(30, handset.RelayConfig{}))
	replica := f.ListReplicas(f.group)[1]
	listeners := slices.DeleteFunc(slices.Clone(f.members), func(member *sim.Handset) bool { return member.Site() != replica.Site() })
	crashed := []*sim.Server{replica}
	for _, server := range f.Servers {
		if server.Site() != replica.Site() {
			f.CutAccess(server, listeners)
		} else if server != replica && len(crashed) < 2 {
			crashed = append(crashed, server)
		}
	}
	f.RunFor(30 * time.Second)
	f.InjectServerFault(workload.ActionKill, crashed...)
	press := f.findMemberInSite(f.FindController(f.group).Site()).PressButton(f.group, sim.PressConfig{Duration: 15 * time.Second})
	f.RunFor(17 * time.Second)
	require.Greater(t, press.FrameCount, 700)
	maxLostCount := 0
	for _, listener := range listeners {
		maxLostCount = max(maxLostCount, press.FrameCount-listener.PlayedFrames)
	}
	knownissue.ExpectFailure(t, "single-site", func(t knownissue.T) { assert.LessOrEqual(t, maxLostCount, 50) })
}
