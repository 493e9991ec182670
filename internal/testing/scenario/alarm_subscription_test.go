package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// Each subscription costs the console a copy of every recent alarm.
func TestIsolationOfALargeSiteCostsAConsoleFewSubscriptions(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 150, Acceleration: sim.Acceleration{StubsCryptography: true}})
	console := f.addConsole(0)
	var side []*sim.Server
	for _, server := range f.Servers {
		if server.Site() == f.Servers[1].Site() {
			side = append(side, server)
		}
	}
	watched := map[*sim.Server]bool{}
	recordSubscriptions := func(duration time.Duration) {
		for range duration / time.Second {
			f.RunFor(time.Second)
			for _, server := range f.Servers {
				if server.Node.Alarms.Stats().ConsoleCount > 0 {
					watched[server] = true
				}
			}
		}
	}
	recordSubscriptions(2 * time.Second)
	isolation := f.InjectServerFault(workload.ActionIsolate, side...)
	recordSubscriptions(10 * time.Second)
	raiseAtServer(side[len(side)-1])
	f.requireOpenCount(time.Second, console, 1)
	isolation.End()
	recordSubscriptions(5 * time.Second)
	assert.LessOrEqual(t, len(watched), 30)
}
