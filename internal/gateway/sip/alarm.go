package sip

import (
	"cmp"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/emiago/sipgo/sip"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/floorproxy"
)

const (
	// emergencyPrefix is dialed alone or before a group's name, which cannot start with an asterisk.
	emergencyPrefix = "*9"
	// alarmWriteTimeout is how long the response to an emergency waits for the disk.
	alarmWriteTimeout = 500 * time.Millisecond
	// withdrawalPeriod is how long an acknowledged alarm can be withdrawn, as with a connected handset.
	withdrawalPeriod = time.Hour
)

var errNoAlarm = errors.New("the account has no alarm in the call's group")

// getAlarmGroup returns the group that the alarms of a call to group have.
func getAlarmGroup(group string) string {
	if identity.ValidateName(group) != nil {
		return ""
	}
	return group
}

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

// outlastsRefusal keeps an emergency call whose group refuses it, and a call whose incident or fallback group does.
func (c *call) outlastsRefusal(listener *groupListener, event client.Event) bool {
	return c.isEmergency && event.Type == client.EventJoinRefused || c.account.isRedirectionRefusal(listener, event)
}

// raiseAlarm raises an alarm and starts to save it. It depends on no call, and also works during the shutdown.
func (s *sharedHandset) raiseAlarm(group string) (raised client.Alarm, err error) {
	err = s.useHandset(func(handset *client.Handset) (err error) {
		raised, err = handset.RaiseAlarm(s.connection.findMovedAlarmGroup(group))
		return err
	})
	if err != nil {
		s.logger.Error("cannot raise the alarm", "group", group, "error", err)
	}
	return raised, err
}

// waitForAlarmWrite precedes the response to an emergency. The caller must not hold the mutex of a bridge.
func (s *sharedHandset) waitForAlarmWrite() {
	s.mutex.Lock()
	connection := s.connection
	s.mutex.Unlock()
	if connection == nil {
		return
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		connection.handset.FlushAlarms()
	}()
	select {
	case <-written:
	case <-time.After(alarmWriteTimeout):
		s.logger.Warn("the alarm is not on disk yet", "timeout", alarmWriteTimeout)
	}
}

// rememberAlarms adds the alarms of handset to s.acknowledgedAlarms, and removes the old ones. It requires s.mutex.
func (s *sharedHandset) rememberAlarms(handset *client.Handset) {
	if s.acknowledgedAlarms == nil {
		s.acknowledgedAlarms = map[string]client.Alarm{}
	}
	for _, own := range handset.OwnAlarms() {
		if own.State == client.AlarmAcknowledged && own.Sequence >= s.acknowledgedAlarms[own.Group].Sequence {
			s.acknowledgedAlarms[own.Group] = own
		}
	}
	maps.DeleteFunc(s.acknowledgedAlarms, func(_ string, own client.Alarm) bool {
		return time.Since(own.AcknowledgedAt) > withdrawalPeriod
	})
}

// withdrawAlarms withdraws the open alarms of group, or else its latest acknowledged one.
func (s *sharedHandset) withdrawAlarms(group string) error {
	return s.useHandset(func(handset *client.Handset) (err error) {
		alarms := listOpenAlarms(handset.OwnAlarms(), group)
		if s.rememberAlarms(handset); len(alarms) == 0 {
			latest, isFound := s.acknowledgedAlarms[group]
			if !isFound {
				return errNoAlarm
			}
			alarms = append(alarms, latest)
		}
		for _, own := range alarms {
			own.IsWithdrawn = true
			err = errors.Join(err, handset.ResumeAlarm(own))
		}
		return err
	})
}

// callHandset is the handset of one call. Its alarms are also raised after the handset has failed.
type callHandset struct {
	*client.Handset
	bridge *bridge
}

// WithdrawAlarms affects no alarm of another group, which may belong to another caller of the account.
func (h callHandset) WithdrawAlarms() error {
	var results []error
	for _, group := range h.bridge.proxy.AlarmGroups {
		if err := h.bridge.account.withdrawAlarms(group); !errors.Is(err, errNoAlarm) {
			results = append(results, err)
		}
	}
	if len(results) == 0 {
		return errNoAlarm
	}
	return errors.Join(results...)
}

// addAlarmGroup lets the call follow and withdraw the alarm of group. It requires b.mutex.
func (b *bridge) addAlarmGroup(group string) {
	if group = getAlarmGroup(group); !slices.Contains(b.proxy.AlarmGroups, group) {
		b.proxy.AlarmGroups = append(b.proxy.AlarmGroups, group)
	}
	if wire.GroupID(group).IsFallbackGroup() {
		b.account.mutex.Lock()
		defer b.account.mutex.Unlock()
		b.listener.fallbackAlarmGroup = group
	}
}

// adoptOrphanedAlarms gives a new call the alarms that ended calls have raised in a fallback group, or in an
// incident that has closed since. It requires b.mutex.
func (b *bridge) adoptOrphanedAlarms() {
	for _, own := range b.alarms {
		isClosed := b.account.settings.FollowsIncidents &&
			slices.ContainsFunc(b.handset.Profile().Ended, func(ended client.EndedMembership) bool { return ended.Name == own.Group })
		if isClosed || wire.GroupID(own.Group).IsFallbackGroup() && !b.account.hasFallbackAlarmOwner(b.listener.connection, own.Group) {
			b.addAlarmGroup(own.Group)
		}
	}
}

func (s *sharedHandset) hasFallbackAlarmOwner(connection *handsetConnection, group string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(connection.listCalls(), func(call *groupListener) bool { return call.fallbackAlarmGroup == group })
}

func (h callHandset) RaiseAlarm(group string) (client.Alarm, error) {
	if raised, err := h.Handset.RaiseAlarm(group); err == nil {
		return raised, nil
	}
	return h.bridge.account.raiseAlarm(group)
}

func (h callHandset) Release(group string) {
	h.Handset.Release(group)
	h.bridge.account.speechChanged.RequestSave()
}

// announceAlarm tells a new call the state of the alarm that was raised before its listener was attached.
func (c *call) announceAlarm() {
	c.bridge.updateState(func() {
		c.bridge.announceAlarms(func(own client.Alarm) bool { return c.isEmergency || floorproxy.NeedsRepetition(own) })
	})
}

// announceAlarms requires b.mutex.
func (b *bridge) announceAlarms(isIncluded func(client.Alarm) bool) {
	for _, own := range b.handset.OwnAlarms() {
		if isIncluded(own) {
			b.proxy.HandleEvent(client.Event{Type: client.EventAlarmChanged, Alarm: &own})
		}
	}
}
