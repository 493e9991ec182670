// Package alarmclient is a handset's part of the alarms: Sender raises and repeats them, and Console
// receives and acknowledges those of all handsets. The package is deterministic and single-threaded.
package alarmclient

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/handset/sessionpool"
	"ringtalk/internal/network/transport"
)

const (
	savedFormatVersion = 1
	// minLocationInterval bounds how often a moving handset changes its alarm on every server.
	minLocationInterval = 5 * time.Second
)

// SenderConfig connects a Sender to its handset.
type SenderConfig struct {
	Handset string
	// Saved is the latest argument of Save in the previous run, or nil.
	Saved []byte
	// Save receives the state to keep across restarts, whenever it changes. It must not block, and may be nil.
	Save func(state []byte)
	// OnChange receives each change of an alarm.
	OnChange func(alarm.Info)
}

// Sender repeats a handset's alarms until they are acknowledged.
type Sender struct {
	env       machine.Environment
	pool      *sessionpool.Pool
	endpoint  *transport.Endpoint
	exchanges *exchange.Table
	config    SenderConfig
	// alarms is in order of creation.
	alarms       []*ownAlarm
	lastSequence uint64
	location     *wire.AlarmLocation
	// locationTimer runs while further updates of the location must wait.
	locationTimer *clock.Timer
}

// NewSender returns a Sender that starts to repeat the saved alarms. An unreadable state is reported
// as an error beside a working Sender, because it must not prevent a new alarm.
func NewSender(
	env machine.Environment, endpoint *transport.Endpoint, pool *sessionpool.Pool, exchanges *exchange.Table,
	config SenderConfig,
) (*Sender, error) {
	s := &Sender{env: env, endpoint: endpoint, pool: pool, exchanges: exchanges, config: config}
	s.locationTimer = env.Scheduler.NewTimer(s.updateLocations)
	transport.HandleProto(endpoint, wire.KindAlarmStatus, transport.FromServers, s.handleStatus)
	endpoint.OnEstablished(func(session *transport.Session) {
		if !session.Peer().IsServer() {
			return
		}
		for _, own := range s.alarms {
			own.hubs.handleEstablished(session)
			if own.isUnconfirmed() {
				own.exchange.Start(0)
			}
		}
	})
	return s, s.RestoreAlarms(config.Saved)
}

// RestoreAlarms adds the alarms of state, which may be nil. It keeps the readable alarms of a damaged state.
func (s *Sender) RestoreAlarms(state []byte) error {
	if state == nil {
		return nil
	}
	var saved wire.SavedAlarms
	failure := proto.Unmarshal(state, &saved)
	if saved.FormatVersion != savedFormatVersion {
		return fmt.Errorf("the saved alarms are damaged, or of a later release: format version %d, expected %d",
			saved.FormatVersion, savedFormatVersion)
	}
	s.lastSequence = max(s.lastSequence, saved.LastSequence)
	for _, record := range saved.AcknowledgedRecords {
		s.restoreAcknowledgedAlarm(record)
	}
	for _, record := range saved.Records {
		if err := alarm.Validate(record); err != nil {
			failure = err
		} else if known := s.findAlarm(record.Id); known != nil {
			known.applyReport(record)
		} else {
			s.addAlarm(originSaved).applyReport(record)
		}
	}
	if failure != nil {
		return fmt.Errorf("the saved alarms are damaged: %w", failure)
	}
	return nil
}

// restoreAcknowledgedAlarm follows record for the rest of followDuration. Its user already knows of the acknowledgement.
func (s *Sender) restoreAcknowledgedAlarm(record *wire.AlarmRecord) {
	if alarm.Validate(record) != nil || alarm.IsOpen(record) || s.findAlarm(record.Id) != nil {
		return
	}
	age := s.env.WallClock().Sub(time.UnixMilli(alarm.GetAcknowledgementTime(record)))
	if age.Abs() > followDuration {
		return
	}
	own := s.addAlarm(originSaved)
	own.record, own.confirmed, own.changedAt = record, record, s.env.Scheduler.Now().Add(-max(age, 0))
	own.info = own.describe()
	own.exchange.Start(0)
}

// SaveAlarms passes the current state to SenderConfig.Save.
func (s *Sender) SaveAlarms() {
	if s.config.Save == nil {
		return
	}
	saved := &wire.SavedAlarms{FormatVersion: savedFormatVersion, LastSequence: s.lastSequence}
	for _, own := range s.alarms {
		switch {
		case own.origin == originResumed:
		case alarm.IsOpen(own.record) || own.isUnconfirmed():
			saved.Records = append(saved.Records, alarm.ExtractReport(s.config.Handset, own.record))
		default:
			saved.AcknowledgedRecords = append(saved.AcknowledgedRecords, own.record)
		}
	}
	encoded, _ := proto.Marshal(saved) // A record has only valid UTF-8.
	s.config.Save(encoded)
}

// RaiseAlarm records an emergency press in group, which may be empty. It cannot fail.
func (s *Sender) RaiseAlarm(group string) alarm.Info {
	s.lastSequence++
	report := &wire.AlarmRecord{Location: s.location, Press: &wire.AlarmPress{
		Sequence: s.lastSequence, Count: 1, Group: group, RaisedAtMs: s.env.WallClock().UnixMilli(),
	}}
	target := s.findAlarmToRepeat(group)
	if target == nil {
		target, report.Id = s.addAlarm(originPress), alarm.GenerateID(s.env.Random)
	} else {
		report.Id, report.Press.Count = target.record.Id, target.record.Press.Count+1
		report.Location = s.findNewerLocation(target)
	}
	target.applyReport(report)
	s.SaveAlarms()
	return target.info
}

// findAlarmToRepeat returns the alarm that a press in group belongs to, or nil for a new one. A saved
// alarm takes no further press: it may be an old copy, whose next sequence is already acknowledged.
func (s *Sender) findAlarmToRepeat(group string) *ownAlarm {
	acceptsPress := func(own *ownAlarm) bool { return own.origin == originPress && alarm.IsOpen(own.record) }
	target := s.findLatestAlarm(func(own *ownAlarm) bool { return acceptsPress(own) && own.info.Group == group })
	// Half of the servers' limit leaves capacity for the alarms of later runs.
	if target == nil && s.countOpenAlarms() >= alarm.MaxOpenPerHandset/2 {
		return s.findLatestAlarm(acceptsPress)
	}
	return target
}

// findLatestAlarm returns the matching alarm with the latest press, or nil.
func (s *Sender) findLatestAlarm(matches func(*ownAlarm) bool) (latest *ownAlarm) {
	for _, own := range s.alarms {
		if matches(own) && (latest == nil || own.info.Sequence >= latest.info.Sequence) {
			latest = own
		}
	}
	return latest
}

func (s *Sender) countOpenAlarms() (count int) {
	for _, own := range s.alarms {
		if alarm.IsOpen(own.record) {
			count++
		}
	}
	return count
}

// ResumeAlarm repeats an alarm that a gateway's user keeps. It is idempotent.
func (s *Sender) ResumeAlarm(resumed alarm.Info) error {
	report := resumed.EncodeReport()
	if err := alarm.Validate(report); err != nil {
		return err
	}
	target := s.findAlarm(report.Id)
	if target == nil {
		if s.countOpenAlarms() >= alarm.MaxOpenPerHandset {
			return fmt.Errorf("the handset has %d unacknowledged alarms, which is the limit", alarm.MaxOpenPerHandset)
		}
		target = s.addAlarm(originResumed)
		if resumed.IsWithdrawn && !s.endpoint.Credentials().IsDelegated {
			target.origin = originSaved // Without a delegating user, nobody else repeats the withdrawal.
		}
		if resumed.State == alarm.StateAcknowledged {
			target.adoptAcknowledgement(resumed)
		}
	}
	target.applyReport(report)
	if target.origin != originResumed {
		s.SaveAlarms()
	}
	return nil
}

// WithdrawAlarms marks the latest alarm and every open one as withdrawn.
func (s *Sender) WithdrawAlarms() {
	latest := s.findLatestAlarm(func(*ownAlarm) bool { return true })
	for _, own := range s.alarms {
		if alarm.IsOpen(own.record) || own == latest {
			own.applyReport(&wire.AlarmRecord{
				Id: own.record.Id, Press: own.record.Press, WithdrawnSequence: own.info.Sequence,
			})
		}
	}
	if len(s.alarms) > 0 {
		s.SaveAlarms()
	}
}

// SetLocation sets the location of later presses, or none for nil, and updates the open alarms.
func (s *Sender) SetLocation(location *alarm.Location) error {
	encoded := alarm.EncodeLocation(location)
	if encoded != nil {
		if location.MeasuredAt.IsZero() {
			encoded.MeasuredAtMs = s.env.WallClock().UnixMilli()
		}
		if err := alarm.ValidateLocation(encoded); err != nil {
			return err
		}
	}
	s.location = encoded
	if !s.locationTimer.IsArmed() {
		s.updateLocations()
	}
	return nil
}

// updateLocations gives the open alarms the latest location, and repeats that after minLocationInterval if one has changed.
func (s *Sender) updateLocations() {
	for _, own := range s.alarms {
		if location := s.findNewerLocation(own); location != nil && alarm.IsOpen(own.record) && !own.info.IsWithdrawn {
			own.applyReport(&wire.AlarmRecord{Id: own.record.Id, Press: own.record.Press, Location: location})
			s.SaveAlarms()
			s.locationTimer.ResetAfter(minLocationInterval)
		}
	}
}

// findNewerLocation returns nil unless s.location replaces that of own. Servers order locations by their times, so the
// result follows one that the clock had dated into the future.
func (s *Sender) findNewerLocation(own *ownAlarm) *wire.AlarmLocation {
	previous := own.record.GetLocation()
	if s.location == nil || previous == nil || s.location.MeasuredAtMs > previous.MeasuredAtMs {
		return s.location
	}
	redated := proto.CloneOf(s.location)
	redated.MeasuredAtMs = previous.MeasuredAtMs
	if previous.MeasuredAtMs < s.env.WallClock().UnixMilli() || proto.Equal(redated, previous) {
		return nil
	}
	redated.MeasuredAtMs++
	return redated
}

// ListAlarms returns the open and the recently acknowledged alarms, oldest first.
func (s *Sender) ListAlarms() (alarms []alarm.Info) {
	for _, own := range s.alarms {
		alarms = append(alarms, own.info)
	}
	return alarms
}

// HasAlarm reports whether the sender follows any alarm, which may be acknowledged.
func (s *Sender) HasAlarm() bool { return len(s.alarms) > 0 }

// HasResumedAlarm reports whether a gateway's user raises its alarms by itself.
func (s *Sender) HasResumedAlarm() bool {
	return slices.ContainsFunc(s.alarms, func(own *ownAlarm) bool { return own.origin == originResumed })
}

// IsReportingToHubs reports whether the server of an alarm may be cut off, and reports to the hubs are still due.
func (s *Sender) IsReportingToHubs() bool {
	return slices.ContainsFunc(s.alarms, func(own *ownAlarm) bool { return own.hubs.isPending() })
}

// IsSending reports whether a press or a withdrawal awaits a server's confirmation.
func (s *Sender) IsSending() bool { return slices.ContainsFunc(s.alarms, (*ownAlarm).isUnconfirmed) }

// Refresh repeats every alarm now, for example after a change of network.
func (s *Sender) Refresh() {
	for _, own := range s.alarms {
		own.exchange.Start(0)
	}
}

// Close stops the repetition.
func (s *Sender) Close() {
	for _, own := range s.alarms {
		own.exchange.Stop()
		own.hubs.disconnectHubs()
	}
	s.alarms = nil
}

func (s *Sender) findAlarm(id string) *ownAlarm {
	if index := slices.IndexFunc(s.alarms, func(own *ownAlarm) bool { return own.record.Id == id }); index >= 0 {
		return s.alarms[index]
	}
	return nil
}

func (s *Sender) handleStatus(session *transport.Session, status *wire.AlarmStatus) {
	own := s.findAlarm(status.Record.GetId())
	if own == nil || status.Record.Press == nil {
		return
	}
	previous := own.info
	own.handleStatus(status)
	if alarm.IsOpen(status.Record) && !alarm.IsOpen(own.record) {
		session.SendProto(wire.KindAlarmCheck, own.record)
	}
	isClosureChanged := (previous.State == alarm.StateAcknowledged) != (own.info.State == alarm.StateAcknowledged)
	if own.origin != originResumed && (isClosureChanged || previous.IsWithdrawalStored != own.info.IsWithdrawalStored) {
		s.SaveAlarms()
	}
}

// publishChange reports own to the handset if its description has changed.
func (s *Sender) publishChange(own *ownAlarm) (isChanged bool) {
	info := own.describe()
	if info.Equal(own.info) {
		return false
	}
	own.info = info
	s.config.OnChange(info)
	return true
}
