package client

import (
	"ringtalk/internal/alarm"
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
	console, err := h.core.WatchAlarms()
	if err != nil {
		return err
	}
	return console.MarkShown(alarm.Key{Handset: shown.Handset, ID: shown.ID}, shown.Sequence)
}

// AcknowledgeAlarm is like Handset.AcknowledgeAlarm.
func (h *InlineHandset) AcknowledgeAlarm(displayed Alarm) error {
	console, err := h.core.WatchAlarms()
	if err != nil {
		return err
	}
	return console.Acknowledge(alarm.Key{Handset: displayed.Handset, ID: displayed.ID}, displayed.Sequence)
}
