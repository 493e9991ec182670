package browser

import (
	"errors"

	"ringtalk/client"
)

// handleAlarmMessage passes on the page's own alarm, or a console's reaction to another's. A refusal
// must not disconnect the page, which would repeat the message; the page shows that it had no effect.
func (s *session) handleAlarmMessage(messageType string, alarm client.Alarm) {
	var err error
	switch messageType {
	case "alarm":
		err = s.handset.ResumeAlarm(alarm)
	case "alarm_shown":
		err = s.handset.MarkAlarmShown(alarm)
	case "acknowledge_alarm":
		err = s.handset.AcknowledgeAlarm(alarm)
	}
	// The page tells both of its gateways, and repeats it when this one reports the alarm.
	if err != nil && !errors.Is(err, client.ErrUnknownAlarm) {
		s.page.gateway.config.Logger.Warn("refused a page's alarm message", "type", messageType, "alarm", alarm.ID, "error", err)
	}
}

func (s *session) reportAlarms() {
	changes := s.handset.TakeAlarmChanges()
	s.page.sendMessage(gatewayMessage{
		"type": "alarms", "alarms": append([]client.Alarm{}, changes.Alarms...), "isCurrent": changes.Status == client.WatchCurrent,
	})
}
