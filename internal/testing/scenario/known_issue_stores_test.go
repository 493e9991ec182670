package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestAlarmOfACutOffServerThatIsNoHubReachesTheConsoleWithoutItsSender(t *testing.T) {
	f := startRingWithHubs(t)
	console := f.addConsole(0)
	isolated, _ := f.selectOriginAndHubs()
	for _, peer := range slices.DeleteFunc(slices.Clone(f.Servers), func(server *sim.Server) bool { return server == isolated }) {
		f.Block(isolated.Host, peer.Host)
	}
	raiseAtServer(isolated)
	f.RunFor(time.Second)
	knownissue.ExpectFailure(t, "K96", func(t knownissue.T) { assert.Equal(t, 1, countOpenAlarms(console)) })
}

func TestSlowJoinReportsABurstWhileEveryServerClockIsWrong(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, CertificateAge: 24 * time.Hour})
	listener := f.members[5]
	listener.Call(func() { listener.Core.Leave(f.group.Name) })
	f.RunFor(time.Second)
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	listener.JoinGroup(f.group)
	f.stepServerClocks(-time.Hour)
	f.RunFor(3 * time.Second)
	press := f.storeBurst(f.members[0])
	f.stepServerClocks(time.Hour)
	f.flushCaches()
	deadZone.End()
	f.RunFor(30 * time.Second)
	events := f.listEvents(listener, handset.EventBurstMissed, press.Token)
	knownissue.ExpectFailure(t, "K16", func(t knownissue.T) { assert.Len(t, events, 1) })
}
