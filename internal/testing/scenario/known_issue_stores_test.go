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

func TestAcknowledgementSurvivesTheLossOfACutOffServer(t *testing.T) {
	f := startSmallGroup(t)
	console, server := f.addConsole(0), f.Servers[0]
	raiseAtServer(server)
	f.requireOpenOnServers(5*time.Second, f.Servers, 1)
	f.InjectHandsetFault(workload.ActionKill, console.Handset)
	isolation := f.InjectServerFault(workload.ActionIsolate, server)
	isConfirmed := false
	server.Call(func() {
		server.Node.Alarms.ViewGroup("console", "north")
		server.Node.Alarms.AcknowledgeGroup(console.Credentials.Identity, "north", func(openCount int, err error) {
			isConfirmed = err == nil && openCount == 0
		})
	})
	f.RunFor(5 * time.Second)
	wipe := f.InjectServerFault(workload.ActionWipe, server)
	isolation.End()
	wipe.End()
	f.RunFor(10 * time.Second)
	knownissue.ExpectFailure(t, "K4", func(t knownissue.T) {
		assert.Equal(t, isConfirmed, f.Servers[1].Node.Alarms.Stats().OpenCount == 0)
	})
}
