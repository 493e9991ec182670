package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/workload"
)

func TestAlarmOfACutOffServerThatIsNoHubReachesTheConsoleWithoutItsSender(t *testing.T) {
	f := startRingWithHubs(t)
	console := f.addConsole(0)
	timelyCount := 0
	for index, isolated := range f.Servers {
		isolation := f.InjectServerFault(workload.ActionIsolate, isolated)
		raiseAtServer(isolated)
		f.RunFor(time.Second)
		timelyCount += countOpenAlarms(console) - index
		isolation.End()
		f.RunFor(70 * time.Second) // The console stops watching the servers that were named meanwhile.
	}
	knownissue.ExpectFailure(t, "K96", func(t knownissue.T) { assert.Equal(t, len(f.Servers), timelyCount) })
}

func TestSlowJoinReportsABurstIfWrongClocksAreCorrectedWhileEveryServerIsDown(t *testing.T) {
	events := missBurstWithWrongClocks(t, func(f *recordingFixture) { f.InjectServerFault(workload.ActionKill, f.Servers...).End() })
	knownissue.ExpectFailure(t, "K16", func(t knownissue.T) { assert.Len(t, events, 1) })
}
