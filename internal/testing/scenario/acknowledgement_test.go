package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestPastExpiryVoidsOnlyTheAcknowledgementsAfterItWasSet(t *testing.T) {
	f := startSmallGroup(t)
	changeConsole := func(change directory.HandsetChange) {
		_, err := awaitCall(f, f.Servers[1].Call, func(done func(struct{}, error)) {
			f.Servers[1].Node.Directory.ChangeHandsets("test", []directory.HandsetChange{change}, func(outcomes []directory.Outcome) {
				done(struct{}{}, directory.FindError(outcomes))
			})
		})
		require.NoError(t, err)
	}
	changeConsole(directory.HandsetChange{Name: "console", Role: "dispatcher"})
	console := f.addConsole(0)
	f.members[0].RaiseAlarm("north")
	f.members[1].RaiseAlarm("north")
	f.requireOpenCount(2*time.Second, console, 2)
	f.acknowledgeAlarm(console, listAlarms(console)[0])
	f.RunFor(time.Second)

	partition := f.InjectServerFault(workload.ActionIsolate, f.Servers[0])
	for _, server := range f.Servers[1:] {
		f.CutAccess(server, []*sim.Handset{console.Handset})
	}
	changeConsole(directory.HandsetChange{Name: "console", ExpiresAt: new(f.WallClock().Add(-24 * time.Hour))})
	f.RunFor(5 * time.Second)
	f.requireOpenOnServers(0, f.Servers, 1)
	f.acknowledgeAlarm(console, listAlarms(console)[1])
	f.requireOpenOnServers(15*time.Second, f.Servers[:1], 0)
	partition.End()
	f.RunFor(15 * time.Second)
	f.requireOpenOnServers(0, f.Servers, 1)
}

func TestConsoleRepeatsAnAcknowledgementThatOnlyACutOffServerHas(t *testing.T) {
	f := startSmallGroup(t)
	console, isolated := f.addConsole(0), f.Servers[0]
	raiseAtServer(isolated)
	f.requireOpenOnServers(5*time.Second, f.Servers, 1)
	f.requireOpenCount(time.Second, console, 1)
	isolation := f.InjectServerFault(workload.ActionIsolate, isolated)
	var cuts []*sim.Fault
	for _, server := range f.Servers[1:] {
		cuts = append(cuts, f.CutAccess(server, []*sim.Handset{console.Handset}))
	}
	f.acknowledgeAlarm(console, listAlarms(console)[0])
	f.requireOpenCount(15*time.Second, console, 0)
	f.RunFor(5 * time.Second)
	f.InjectServerFault(workload.ActionWipe, isolated).End()
	for _, fault := range append(cuts, isolation) {
		fault.End()
	}
	f.RunFor(15 * time.Second)
	f.requireOpenOnServers(0, f.Servers, 0)
}
