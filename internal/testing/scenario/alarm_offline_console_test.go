package scenario

import (
	"testing"
	"time"

	"ringtalk/internal/testing/sim"
)

func TestConsoleLearnsOfAnAcknowledgementFromItsLongOutage(t *testing.T) {
	f := startCluster(t, 1)
	offline, online := f.addConsole(0), f.addConsole(0)
	raiseAtServer(f.Servers[0])
	f.requireOpenCount(time.Second, offline, 1)
	f.requireOpenCount(time.Second, online, 1)
	f.RunFor(time.Second)
	outage := f.CutAccess(f.Servers[0], []*sim.Handset{offline.Handset})
	f.acknowledgeAlarm(online, listAlarms(online)[0])
	f.requireOpenCount(time.Second, online, 0)
	f.RunFor(61 * time.Minute)
	outage.End()
	f.requireOpenCount(15*time.Second, offline, 0)
}
