package sip

import (
	"errors"
	"net/url"
	"slices"
	"strings"

	"github.com/emiago/sipgo/sip"

	"ringtalk/client"
)

// emergencyPrefix is dialed alone or before a group's name, which cannot start with an asterisk.
const emergencyPrefix = "*9"

// parseDestination returns the group of an INVITE, and whether it is an emergency call: one with
// emergencyPrefix, or with the Priority header of RFC 3261, section 20.26.
func parseDestination(invite *sip.Request) (group string, isEmergency bool, err error) {
	dialed, err := url.PathUnescape(invite.Recipient.User)
	group, isEmergency = strings.CutPrefix(dialed, emergencyPrefix)
	if priority := invite.GetHeader("Priority"); priority != nil {
		isEmergency = isEmergency || strings.EqualFold(priority.Value(), "emergency")
	}
	return group, isEmergency, err
}

// startEmergency raises the alarm of an emergency call, which is answered without waiting for a server.
// The caller hears the alarm's state, and the group once it is admitted.
func (c *call) startEmergency(handset *client.Handset) {
	if _, err := handset.RaiseAlarm(c.group); err != nil {
		c.end(err)
	}
	_ = handset.Join(c.group) // The group may be empty or invalid.
}

// outlastsRefusal keeps an emergency call whose group refuses it.
func (c *call) outlastsRefusal(event client.Event) bool {
	return c.isEmergency && event.Type == client.EventJoinRefused
}

// raiseAlarmOfRejectedCall raises the alarm of an emergency call that has no usable media or no free port.
func (g *Gateway) raiseAlarmOfRejectedCall(invite *sip.Request, username string) {
	group, isEmergency, _ := parseDestination(invite)
	if !isEmergency {
		return
	}
	account := g.handsets[username]
	err := g.useHandset(account, func(handset *client.Handset) error {
		_, err := handset.RaiseAlarm(group)
		return err
	})
	if err != nil {
		account.logger.Error("cannot raise the alarm of a rejected call", "error", err)
	}
}

// useHandset connects the account's handset for use, and keeps it only for a call or an open alarm.
func (g *Gateway) useHandset(account *sharedHandset, use func(*client.Handset) error) error {
	account.mutex.Lock()
	defer account.mutex.Unlock()
	if g.callContext.Err() != nil {
		return errShutdown
	}
	if account.connection == nil {
		if err := account.connectHandset(); err != nil {
			return err
		}
	}
	defer account.closeIfUnused()
	return use(account.connection.handset)
}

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
		err := g.useHandset(account, func(*client.Handset) error { return nil })
		if err != nil && !errors.Is(err, errShutdown) {
			account.logger.Error("cannot repeat the account's saved alarms", "error", err)
		}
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
