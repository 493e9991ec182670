package scenario

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestPressAtStartupWhileOneSiteIsDownIsNotRefused(t *testing.T) { checkPressAtStartup(t, false) }

// In this order, the ten addresses of the failed site are a stride of the bootstrap search apart.
func TestPressAtStartupIsNotRefusedForAnyOrderOfAddresses(t *testing.T) { checkPressAtStartup(t, true) }

func checkPressAtStartup(t *testing.T, isInterleaved bool) {
	f := startRefusalFixture(t, sim.Config{ServerCount: 30}, 100, 1)
	servers := f.listServersBySite()
	var addresses []netip.AddrPort
	for _, server := range servers {
		addresses = append(addresses, server.Address())
	}
	if isInterleaved {
		for index, address := range slices.Clone(addresses) {
			addresses[index*11%len(addresses)] = address
		}
	}
	f.InjectServerFault(workload.ActionKill, servers[:10]...)
	f.RunFor(10 * time.Second)
	for index, talker := range f.talkers {
		talker.Crash()
		core, err := handset.New(talker.Boot(), handset.Config{
			Credentials: talker.Credentials, Servers: addresses, Site: talker.Site(), OnEvent: f.countRefusal,
		})
		require.NoError(t, err)
		talker.Attach(core)
		talker.Call(func() {
			require.NoError(t, core.Join(f.groups[index].Name))
			_, err := core.Press(f.groups[index].Name, handset.PriorityEmergency)
			require.NoError(t, err)
		})
	}
	f.RunFor(6 * time.Second)
	assert.Empty(t, f.refusalCounts)
}
