package scenario

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"ringtalk/internal/testing/workload"
)

func TestConsoleSeesTheAlarmOfTheOnlySurvivingHub(t *testing.T) {
	for index := range 6 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			f := startCluster(t, 6)
			console, survivor := f.addConsole(0), f.Servers[index]
			f.InjectServerFault(workload.ActionKill, slices.Delete(slices.Clone(f.Servers), index, index+1)...)
			raiseAtServer(survivor)
			f.requireOpenCount(time.Second, console, 1)
		})
	}
}

func TestConsoleSeesTheAlarmOfAHubThatIsCutOffFromItsPeers(t *testing.T) {
	for index := range 6 {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			f := startCluster(t, 6)
			console, isolated := f.addConsole(0), f.Servers[index]
			for _, peer := range slices.Delete(slices.Clone(f.Servers), index, index+1) {
				f.Block(isolated.Host, peer.Host)
			}
			f.RunFor(20 * time.Second)
			raiseAtServer(isolated)
			f.requireOpenCount(time.Second, console, 1)
		})
	}
}
