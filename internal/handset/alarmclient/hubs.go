package alarmclient

import (
	"net/netip"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// showTimeout is how long after a server's answer a console should have shown the alarm.
	showTimeout = 250 * time.Millisecond
	// A report to a hub is sent hubReportCount times, showTimeout apart, and then with the alarm's other reports.
	hubReportCount = 4
	// maxHubCount bounds the sessions that one status can cause.
	maxHubCount = 8
)

// hubReporter sends an open alarm to the hubs too, if its server may be cut off from them. Consoles
// watch the hubs, and a partition between servers often leaves a handset able to reach both sides.
type hubReporter struct {
	own   *ownAlarm
	timer *clock.Timer
	// offered is from the latest status that had any. isCutOff means that its server had lost a hub.
	offered  []*wire.AlarmServer
	isCutOff bool
	// connected has the hubs whose sessions are acquired.
	connected      []wire.ID
	remainingCount int
}

func newHubReporter(own *ownAlarm) *hubReporter {
	r := &hubReporter{own: own}
	r.timer = own.sender.env.Scheduler.NewTimer(r.handleTimeout)
	return r
}

func (r *hubReporter) handleStatus(status *wire.AlarmStatus) {
	if !alarm.IsOpen(r.own.record) {
		r.disconnectHubs()
		return
	}
	if len(status.Hubs) == 0 || len(r.connected) > 0 {
		return
	}
	r.offered = status.Hubs[:min(len(status.Hubs), maxHubCount)]
	r.isCutOff, r.remainingCount = status.IsCutOff, hubReportCount
	if status.IsCutOff {
		r.timer.ResetAfter(0)
	} else {
		r.timer.ResetIfEarlier(r.own.sender.env.Scheduler.Now().Add(showTimeout))
	}
}

func (r *hubReporter) isNeeded() bool {
	return r.isCutOff || alarm.Describe(r.own.record).State == alarm.StateStored
}

// isPending reports whether any of the first hubReportCount reports is still due.
func (r *hubReporter) isPending() bool { return r.timer.IsArmed() && r.isNeeded() }

func (r *hubReporter) handleTimeout() {
	if len(r.connected) == 0 && r.isNeeded() {
		for _, hub := range r.offered {
			if address, err := netip.ParseAddrPort(hub.Address); err == nil {
				r.connected = append(r.connected, wire.ParseID(hub.Id))
				r.own.sender.pool.Acquire(wire.ParseID(hub.Id), address)
			}
		}
	}
	r.sendReports()
	if r.remainingCount--; r.remainingCount > 0 && len(r.connected) > 0 {
		r.timer.ResetAfter(showTimeout)
	}
}

func (r *hubReporter) sendReports() {
	for _, hub := range r.connected {
		r.sendReport(r.own.sender.pool.GetSession(hub))
	}
}

func (r *hubReporter) handleEstablished(session *transport.Session) {
	if len(r.connected) > 0 {
		r.sendReport(session)
	}
}

func (r *hubReporter) sendReport(session *transport.Session) {
	if session.IsEstablished() {
		session.SendProto(wire.KindAlarmReport, alarm.ExtractReport("", r.own.record))
	}
}

func (r *hubReporter) disconnectHubs() {
	r.timer.Stop()
	for _, hub := range r.connected {
		r.own.sender.pool.Disconnect(hub)
	}
	r.connected = nil
}
