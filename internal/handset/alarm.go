package handset

import (
	"errors"
	"fmt"

	"ringtalk/internal/alarm"
	"ringtalk/internal/handset/alarmclient"
)

// The events of alarms.
const (
	EventAlarmChanged  EventType = "alarm_changed"  // Alarm, one of this handset's own, has changed.
	EventAlarmsChanged EventType = "alarms_changed" // The console's TakeChanges has news.
)

// EventAlarmActionRefused says that a server has refused the console's change of Alarm. Err names a note.
const EventAlarmActionRefused EventType = "alarm_action_refused"

// EventAlarmStoreFailed reports in Err that Config.SavedAlarms is damaged.
const EventAlarmStoreFailed EventType = "alarm_store_failed"

func (h *Handset) startAlarms() {
	var err error
	h.alarms, err = alarmclient.NewSender(h.env, h.endpoint, h.pool, h.exchanges, alarmclient.SenderConfig{
		Handset: h.name, Saved: h.config.SavedAlarms, Save: h.config.SaveAlarms,
		OnChange: func(changed alarm.Info) { h.emitEvent(Event{Type: EventAlarmChanged, Alarm: &changed}) },
	})
	h.reportDamagedAlarms(err)
}

// RestoreAlarms adds the alarms of a further state like Config.SavedAlarms. With isChange it saves the result.
func (h *Handset) RestoreAlarms(state []byte, isChange bool) {
	h.reportDamagedAlarms(h.alarms.RestoreAlarms(state))
	if isChange {
		h.alarms.SaveAlarms()
	}
}

func (h *Handset) reportDamagedAlarms(err error) {
	if err != nil {
		h.env.Logger.Error("saved alarms are lost", "error", err)
		h.emitEvent(Event{Type: EventAlarmStoreFailed, Err: err})
	}
}

// Alarms returns the sender of this handset's own alarms, or ErrClosed.
func (h *Handset) Alarms() (*alarmclient.Sender, error) {
	if h.isClosed {
		return nil, ErrClosed
	}
	return h.alarms, nil
}

// WatchAlarms returns the console that receives every handset's alarms, or ErrClosed. The first call
// starts it.
func (h *Handset) WatchAlarms() (*alarmclient.Console, error) {
	if h.isClosed {
		return nil, ErrClosed
	}
	if h.console == nil {
		h.console = alarmclient.NewConsole(h.env, h.endpoint, h.pool, h.exchanges, func() {
			h.emitEvent(Event{Type: EventAlarmsChanged})
		})
		h.console.OnRefusal = func(refused alarm.Info, note string) {
			err := errors.New("a server has refused the acknowledgement or resolution")
			if note != "" {
				err = fmt.Errorf("a server has refused the note %q; an alarm takes %d notes", note, alarm.MaxNoteCount)
			}
			h.emitEvent(Event{Type: EventAlarmActionRefused, Alarm: &refused, Err: err})
		}
	}
	return h.console, nil
}

// raiseAlarmForPress raises the alarm of an emergency press, even if the floor cannot be requested.
func (h *Handset) raiseAlarmForPress(group string, priority Priority) {
	if priority == PriorityEmergency && !h.isClosed {
		h.alarms.RaiseAlarm(group)
	}
}

// isSendingAlarms reports whether Close should wait for a server's confirmation.
func (h *Handset) isSendingAlarms() bool {
	return h.alarms.IsSending() || h.alarms.IsReportingToHubs() || h.console != nil && h.console.IsSending()
}

func (h *Handset) closeAlarms() {
	h.alarms.Close()
	if h.console != nil {
		h.console.Close()
	}
}
