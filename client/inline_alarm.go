package client

import (
	"ringtalk/internal/alarm"
	"ringtalk/internal/handset/alarmclient"
)

// RaiseAlarm is like Handset.RaiseAlarm, but does not wait for Config.AlarmStore.
func (h *InlineHandset) RaiseAlarm(group string) (Alarm, error) {
	sender, err := h.core.Alarms()
	if err != nil {
		return Alarm{}, err
	}
	return *convertAlarm(new(sender.RaiseAlarm(group))), nil
}

// WithdrawAlarms is like Handset.WithdrawAlarms.
func (h *InlineHandset) WithdrawAlarms() error {
	sender, err := h.core.Alarms()
	if err == nil {
		sender.WithdrawAlarms()
	}
	return err
}

// SetLocation is like Handset.SetLocation.
func (h *InlineHandset) SetLocation(location *Location) error {
	sender, err := h.core.Alarms()
	if err != nil {
		return err
	}
	return sender.SetLocation((*alarm.Location)(location))
}

// OwnAlarms is like Handset.OwnAlarms.
func (h *InlineHandset) OwnAlarms() []Alarm {
	if sender, err := h.core.Alarms(); err == nil {
		return convertAlarms(sender.ListAlarms())
	}
	return nil
}

// ResumeAlarm is like Handset.ResumeAlarm.
func (h *InlineHandset) ResumeAlarm(resumed Alarm) error {
	sender, err := h.core.Alarms()
	if err != nil {
		return err
	}
	return sender.ResumeAlarm(alarm.Info{
		ID: resumed.ID, Sequence: resumed.Sequence, PressCount: resumed.PressCount, Group: resumed.Group,
		RaisedAt: resumed.RaisedAt, Location: (*alarm.Location)(resumed.Location), State: alarm.State(resumed.State),
		IsWithdrawn: resumed.IsWithdrawn, IsWithdrawalStored: resumed.IsWithdrawalStored,
		AcknowledgedBy: resumed.AcknowledgedBy, AcknowledgedAt: resumed.AcknowledgedAt,
	})
}

// WatchAlarms is like Handset.WatchAlarms.
func (h *InlineHandset) WatchAlarms() error {
	_, err := h.core.WatchAlarms()
	return err
}

// TakeAlarmChanges is like Handset.TakeAlarmChanges.
func (h *InlineHandset) TakeAlarmChanges() AlarmChanges {
	console, err := h.core.WatchAlarms()
	if err != nil {
		return AlarmChanges{Status: WatchConnecting}
	}
	alarms, status := console.TakeChanges()
	return AlarmChanges{Alarms: convertAlarms(alarms), Status: WatchStatus(status)}
}

// MarkAlarmShown is like Handset.MarkAlarmShown.
func (h *InlineHandset) MarkAlarmShown(shown Alarm) error {
	return applyAlarmAction(h, (*alarmclient.Console).MarkShown, shown, shown.Sequence)
}

// AcknowledgeAlarm is like Handset.AcknowledgeAlarm.
func (h *InlineHandset) AcknowledgeAlarm(displayed Alarm) error {
	return applyAlarmAction(h, (*alarmclient.Console).Acknowledge, displayed, displayed.Sequence)
}

// ResolveAlarm is like Handset.ResolveAlarm.
func (h *InlineHandset) ResolveAlarm(displayed Alarm) error {
	return applyAlarmAction(h, (*alarmclient.Console).Resolve, displayed, displayed.Sequence)
}

// AddAlarmNote is like Handset.AddAlarmNote.
func (h *InlineHandset) AddAlarmNote(displayed Alarm, text string) error {
	return applyAlarmAction(h, (*alarmclient.Console).AddNote, displayed, text)
}

func applyAlarmAction[Argument any](
	h *InlineHandset, action func(*alarmclient.Console, alarm.Key, Argument) error, target Alarm, argument Argument,
) error {
	console, err := h.core.WatchAlarms()
	if err != nil {
		return err
	}
	return action(console, alarm.Key{Handset: target.Handset, ID: target.ID}, argument)
}
