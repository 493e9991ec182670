package sip

import (
	"slices"

	"ringtalk/client"
)

func needsRepetition(alarm client.Alarm) bool {
	return alarm.State != client.AlarmAcknowledged || alarm.IsWithdrawn && !alarm.IsWithdrawalStored
}

// closeIfWithoutCalls requires s.mutex: closing under it keeps two instances of one identity from being
// connected at once. The next handset repeats the open alarms.
func (s *sharedHandset) closeIfWithoutCalls() {
	if s.connection != nil && len(s.connection.listeners) == 0 {
		s.connection.handset.Close()
		s.connection = nil
	}
}

// closeIfUnused keeps a handset that must still repeat an alarm. It requires s.mutex.
func (s *sharedHandset) closeIfUnused() {
	if s.connection != nil && !slices.ContainsFunc(s.connection.handset.OwnAlarms(), needsRepetition) {
		s.closeIfWithoutCalls()
	}
}

// handleAlarmEvent logs the progress of an alarm, and closes the handset after the last.
func (s *sharedHandset) handleAlarmEvent(event client.Event) {
	if event.Type != client.EventAlarmChanged {
		return
	}
	s.logger.Info("alarm changed", "group", event.Alarm.Group, "state", event.Alarm.State,
		"is_withdrawn", event.Alarm.IsWithdrawn)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeIfUnused()
}

// repeatSavedAlarms connects the accounts that had an open alarm when the gateway stopped.
func (g *Gateway) repeatSavedAlarms() {
	for _, account := range g.handsets {
		account.mutex.Lock()
		if account.connection == nil && g.callContext.Err() == nil {
			if err := account.connectHandset(); err != nil {
				account.logger.Error("cannot repeat the account's saved alarms", "error", err)
			}
			account.closeIfUnused()
		}
		account.mutex.Unlock()
	}
}

// closeHandsets closes the handsets that repeat an alarm, after the last call has ended.
func (g *Gateway) closeHandsets() {
	for _, account := range g.handsets {
		account.mutex.Lock()
		account.closeIfWithoutCalls()
		account.mutex.Unlock()
	}
}
