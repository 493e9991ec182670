package scenario

import (
	"testing"
	"time"

	"ringtalk/internal/testing/workload"
)

func TestConsoleWithOneServerSeesAnAlarmInTimeAfterARunOfLosses(t *testing.T) {
	for duration := 300 * time.Millisecond; duration <= 750*time.Millisecond; duration += 50 * time.Millisecond {
		t.Run(duration.String(), func(t *testing.T) {
			f := startCluster(t, 3)
			console := f.addConsole(0)
			f.InjectServerFault(workload.ActionKill, f.Servers[1:]...)
			f.RunFor(3 * time.Second)
			f.Block(f.Servers[0].Host, console.Host)
			f.AfterFunc(duration, f.Heal)
			raiseAtServer(f.Servers[0])
			f.requireOpenCount(time.Second, console, 1)
		})
	}
}
