package scenario

import (
	"fmt"
	"testing"
	"time"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestRestartOfHomeServersKeepsBurst(t *testing.T) {
	for _, serverCount := range []int{3, 6, 12} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("servers=%d seed=%d", serverCount, seed), func(t *testing.T) {
				f := startConfiguredCluster(t, sim.Config{Seed: seed + 1, ServerCount: serverCount, UseHomeServer: true})
				f.createGroup(false, f.AddHandsets(24, handset.RelayConfig{}))
				for _, server := range f.Servers {
					press := f.startTalking(f.members[0])
					restart := f.InjectServerFault(sim.ActionRestart, server)
					f.requireWithin(30*time.Second, func() bool { return !server.IsRunning() })
					f.RunFor(time.Second)
					restart.End()
					f.requireWithin(30*time.Second, f.AreServersReady)
					press.ReleaseButton()
					f.RunFor(10 * time.Second)
				}
				f.requireEveryFrame()
			})
		}
	}
}
