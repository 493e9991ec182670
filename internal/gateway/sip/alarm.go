package sip

import (
	"cmp"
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
// emergencyPrefix or with hasEmergencyPriority. The latter result is also valid with an error.
func parseDestination(invite *sip.Request) (group string, isEmergency bool, err error) {
	dialed, err := url.PathUnescape(invite.Recipient.User)
	group, isEmergency = strings.CutPrefix(cmp.Or(dialed, invite.Recipient.User), emergencyPrefix)
	return group, isEmergency || hasEmergencyPriority(invite), err
}

// hasEmergencyPriority examines the Priority header of RFC 3261, section 20.26.
func hasEmergencyPriority(invite *sip.Request) bool {
	return slices.ContainsFunc(invite.GetHeaders("Priority"), func(header sip.Header) bool {
		return strings.EqualFold(header.Value(), "emergency")
	})
}

// outlastsRefusal keeps an emergency call whose group refuses it.
func (c *call) outlastsRefusal(event client.Event) bool {
	return c.isEmergency && event.Type == client.EventJoinRefused
}

// raiseAlarm raises and saves an alarm. It depends on no call, and also works during the shutdown.
func (s *sharedHandset) raiseAlarm(group string) (raised client.Alarm, err error) {
	err = s.useHandset(func(handset *client.Handset) (err error) {
		raised, err = handset.RaiseAlarm(group)
		return err
	})
	if err != nil {
		s.logger.Error("cannot raise the alarm", "group", group, "error", err)
	}
	return raised, err
}

// callHandset is the handset of one call. Its alarms are also raised after the handset has failed.
type callHandset struct {
	*client.Handset
	account *sharedHandset
}

func (h callHandset) RaiseAlarm(group string) (client.Alarm, error) {
	return h.account.raiseAlarm(group)
}

func (h callHandset) Press(group string, priority client.Priority) (client.RequestID, error) {
	request, err := h.Handset.Press(group, priority)
	if priority == client.PriorityEmergency && errors.Is(err, client.ErrClosed) {
		_, _ = h.RaiseAlarm(group) // It logs its error.
	}
	return request, err
}

func needsRepetition(alarm client.Alarm) bool {
	return alarm.State != client.AlarmAcknowledged || alarm.IsWithdrawn && !alarm.IsWithdrawalStored
}

// announceAlarm tells a new call the state of the alarm that was raised before its listener was attached.
func (c *call) announceAlarm(handset *client.Handset) {
	c.bridge.updateState(func() {
		for _, alarm := range handset.OwnAlarms() {
			if c.isEmergency || needsRepetition(alarm) {
				c.bridge.proxy.HandleEvent(client.Event{Type: client.EventAlarmChanged, Alarm: &alarm})
			}
		}
	})
}
