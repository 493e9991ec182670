package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// The server repeats the alarm about seven times per second, and sends an idle console little else.
func TestAlarmOfAConsolesLastServerOutlastsARunOfLosses(t *testing.T) {
	f := startConfiguredCluster(t, sim.Config{ServerCount: 3, HandsetLink: netem.Profile{Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond}})
	console := f.addConsole(0)
	f.InjectServerFault(workload.ActionKill, f.Servers[1:]...)
	f.dropDatagrams(console.Handset, 11)
	raiseAtServer(f.Servers[0])
	f.RunFor(time.Second)
	timelyCount := countOpenAlarms(console)
	f.requireOpenCount(2*time.Second, console, 1)
	knownissue.ExpectFailure(t, "alarm-2", func(t knownissue.T) { assert.Equal(t, 1, timelyCount) })
}
