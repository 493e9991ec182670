package scenario

import (
	"fmt"
	"testing"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func raiseAlarms(senders []*sim.Handset) {
	for _, sender := range senders {
		sender.CallAlarms(func(alarms *alarmclient.Sender) { alarms.RaiseAlarm("") })
	}
}

func (f *fixture) requireAlarmsStored(timeout time.Duration, senders []*sim.Handset) {
	f.t.Helper()
	startedAt := f.Now()
	for _, sender := range senders {
		f.requireOwnState(timeout-(f.Now()-startedAt), sender, alarm.StateStored)
	}
}

func TestNoOutageLengthensTheBackoffOfAnAlarm(t *testing.T) {
	for name, beginOutage := range map[string]func(*fixture) (end func()){
		"servers down": func(f *fixture) func() { return f.InjectServerFault(workload.ActionKill, f.Servers...).End },
		"no coverage":  func(f *fixture) func() { return f.InjectHandsetFault(sim.ActionDisconnect, f.Handsets...).End },
		"started without coverage": func(f *fixture) func() {
			outage := f.InjectHandsetFault(sim.ActionDisconnect, f.Handsets...)
			f.InjectHandsetFault(workload.ActionKill, f.Handsets...).End()
			return outage.End
		},
	} {
		for _, duration := range []time.Duration{10 * time.Second, 100 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", duration), func(t *testing.T) {
				f := startSmallGroup(t)
				f.AddHandsets(30, handset.RelayConfig{})
				f.RunFor(5 * time.Second)
				endOutage := beginOutage(f)
				raiseAlarms(f.Handsets)
				f.RunFor(duration)
				endOutage()
				f.requireAlarmsStored(2*time.Second, f.Handsets)
			})
		}
	}
}

func TestAlarmIsSentAlthoughEveryHandshakeTakesSeconds(t *testing.T) {
	const oneWayDelay = 2 * time.Second
	f := startSmallGroup(t)
	restart := f.InjectHandsetFault(workload.ActionKill, f.members...)
	for _, sender := range f.members {
		sender.Uplink.Profile.Delay, sender.Downlink.Profile.Delay = oneWayDelay, oneWayDelay
	}
	restart.End()
	raiseAlarms(f.members)
	f.requireAlarmsStored(5*oneWayDelay, f.members)
}
