package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// The server sends an idle console little but the alarm.
func TestAlarmOfAConsolesLastServerOutlastsARunOfLosses(t *testing.T) {
	for _, lostCount := range []int{1, 5, 11, 15, 19, 30, 45, 60} {
		t.Run(fmt.Sprint(lostCount), func(t *testing.T) {
			link := netem.Profile{Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond}
			f := startConfiguredCluster(t, sim.Config{ServerCount: 3, HandsetLink: link})
			console := f.addConsole(0)
			f.InjectServerFault(workload.ActionKill, f.Servers[1:]...)
			f.dropDatagrams(console.Handset, lostCount)
			raiseAtServer(f.Servers[0])
			f.RunFor(time.Second)
			assert.Equal(t, 1, countOpenAlarms(console))
		})
	}
}
