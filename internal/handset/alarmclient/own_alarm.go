package alarmclient

import (
	"slices"
	"strings"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
)

// An acknowledged alarm is followed for followDuration, because the acknowledgement may become void.
const followDuration = time.Hour

// An unconfirmed alarm goes to every live session once per broadcastPeriod attempts. The rotation of PickEntry is shared
// with the handset's other requests, which can take every turn of the only running server.
const broadcastPeriod = 4

// reportPolicies has the repetition of an alarm in each state.
var reportPolicies = map[alarm.State]exchange.Policy{
	alarm.StateNotSent: {Backoff: 30 * time.Millisecond, PromptCount: 4, MaxInterval: time.Second},
	// A stored alarm is repeated to other servers, which may be on the console's side of a partition.
	alarm.StateStored: {Backoff: 500 * time.Millisecond, MaxInterval: 5 * time.Second},
	// This bounds the delay of an acknowledgement whose push is lost.
	alarm.StateShown:        {Backoff: 2 * time.Second, MaxInterval: 2 * time.Second},
	alarm.StateAcknowledged: {Backoff: 15 * time.Second, MaxInterval: 15 * time.Second},
}

// origin says how an alarm came to a Sender.
type origin uint8

const (
	originPress origin = iota
	originSaved
	// originResumed is an alarm that a gateway's user keeps and repeats.
	originResumed
)

// ownAlarm is one alarm of this handset.
type ownAlarm struct {
	sender *Sender
	origin origin
	// record combines the handset's reports with the servers' answers.
	record *wire.AlarmRecord
	// confirmed combines the answers that were stored, shown or acknowledged. It is nil before the first.
	confirmed *wire.AlarmRecord
	// info is what the handset's user was last told, at changedAt.
	info      alarm.Info
	changedAt clock.Time
	exchange  *exchange.Exchange
	hubs      *hubReporter
}

// addAlarm returns an alarm to which the caller applies a report at once.
func (s *Sender) addAlarm(source origin) *ownAlarm {
	isAcknowledged := func(own *ownAlarm) bool { return !alarm.IsOpen(own.record) }
	if index := slices.IndexFunc(s.alarms, isAcknowledged); index >= 0 && len(s.alarms) >= alarm.MaxOpenPerHandset {
		s.alarms[index].remove()
	}
	added := &ownAlarm{sender: s, origin: source}
	added.exchange = s.exchanges.NewExchange(added.sendReport)
	added.hubs = newHubReporter(added)
	s.alarms = append(s.alarms, added)
	return added
}

func (a *ownAlarm) remove() {
	a.exchange.Stop()
	a.hubs.disconnectHubs()
	a.sender.alarms = slices.DeleteFunc(a.sender.alarms, func(own *ownAlarm) bool { return own == a })
}

// applyReport merges a change by the user, and sends it.
func (a *ownAlarm) applyReport(report *wire.AlarmRecord) {
	merged, isChanged := alarm.Merge(a.record, alarm.ExtractReport(a.sender.config.Handset, report))
	if isChanged {
		a.record = merged
		a.announceChange()
	}
}

// announceChange tells a server and the user.
func (a *ownAlarm) announceChange() {
	a.changedAt = a.sender.env.Scheduler.Now()
	a.exchange.Start(0)
	a.sender.publishChange(a)
}

// adoptAcknowledgement takes over what a gateway's user was told through another gateway.
func (a *ownAlarm) adoptAcknowledgement(resumed alarm.Info) {
	a.record = alarm.ExtractReport(a.sender.config.Handset, resumed.EncodeReport())
	acknowledgement := &wire.AlarmAcknowledgement{
		Dispatcher: strings.ToValidUTF8(resumed.AcknowledgedBy, ""), Sequence: resumed.Sequence,
		TimeMs: max(resumed.AcknowledgedAt.UnixMilli(), 0),
	}
	a.record.Acknowledgements = []*wire.AlarmAcknowledgement{acknowledgement}
	a.confirmed = &wire.AlarmRecord{Press: a.record.Press}
	if resumed.IsWithdrawalStored {
		a.confirmed.WithdrawnSequence = a.record.WithdrawnSequence
	}
	a.announceChange()
}

func (a *ownAlarm) describe() alarm.Info {
	info := alarm.Describe(a.record)
	// For the sender, the acknowledgement is the last change.
	info.NeedsResolution, info.ResolvedBy, info.ResolvedAt, info.IsUnconfirmed = false, "", time.Time{}, false
	if a.confirmed.GetPress().GetSequence() < info.Sequence {
		info.State = alarm.StateNotSent
	}
	info.IsWithdrawalStored = a.confirmed.GetWithdrawnSequence() >= info.Sequence
	return info
}

// isUnconfirmed reports whether no server has confirmed the latest press or withdrawal.
func (a *ownAlarm) isUnconfirmed() bool {
	return a.info.State == alarm.StateNotSent || a.info.IsWithdrawn && !a.info.IsWithdrawalStored
}

func (a *ownAlarm) sendReport() {
	s := a.sender
	isFinished := a.info.State == alarm.StateAcknowledged && !a.isUnconfirmed()
	if isFinished && s.env.Scheduler.Since(a.changedAt) > followDuration {
		a.remove()
		return
	}
	policy, attempt := reportPolicies[a.info.State], a.exchange.AttemptCount()
	if a.isUnconfirmed() {
		policy = reportPolicies[alarm.StateNotSent]
	} else if a.info.State == alarm.StateStored {
		attempt++ // The first choice has not reached a console.
	}
	if a.isUnconfirmed() || a.info.State == alarm.StateStored {
		s.endpoint.ExpediteHandshakes()
	}
	switch session := s.pool.PickEntry(attempt); {
	case !a.exchange.BeginAttempt(session, policy):
	case isFinished: // A report would raise the alarm again on a server that no longer keeps it.
		session.Send(wire.KindAlarmQuery, []byte(a.record.Id))
	case a.isUnconfirmed() && attempt > 0 && attempt%broadcastPeriod == 0:
		for _, live := range s.pool.ListLiveSessions() {
			live.SendProto(wire.KindAlarmReport, alarm.ExtractReport("", a.record))
		}
	default:
		session.SendProto(wire.KindAlarmReport, alarm.ExtractReport("", a.record))
	}
	a.hubs.sendReports()
}

func (a *ownAlarm) handleStatus(status *wire.AlarmStatus) {
	a.record, _ = alarm.Merge(a.record, status.Record)
	a.hubs.handleStatus(status)
	// A server with a failed disk still passes the alarm to the consoles.
	isDisplayed := alarm.Describe(status.Record).State != alarm.StateStored
	if status.IsStored {
		a.confirmed, _ = alarm.Merge(a.confirmed, status.Record)
	} else if isDisplayed {
		a.confirmed, _ = alarm.Merge(a.confirmed, &wire.AlarmRecord{Press: status.Record.Press})
	}
	wasUnconfirmed, previousState := a.isUnconfirmed(), a.info.State
	if a.sender.publishChange(a) {
		a.changedAt = a.sender.env.Scheduler.Now()
	}
	if a.isUnconfirmed() {
		return
	}
	if a.info.State != alarm.StateStored {
		// This server reaches a console, so the next report needs no other.
		a.exchange.ResetAttempts()
	}
	if wasUnconfirmed || a.info.State != previousState {
		a.exchange.Start(a.sender.env.AddJitter(reportPolicies[a.info.State].Backoff))
	}
}
