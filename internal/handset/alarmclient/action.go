package alarmclient

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// maxActionsPerRound bounds the actions that are sent at once. The rest wait for the next round.
	maxActionsPerRound = 128
	minActionInterval  = 300 * time.Millisecond
	maxActionInterval  = 2 * time.Second
)

// ErrUnknownAlarm means that the console has not received the alarm, or not that press of it.
var ErrUnknownAlarm = errors.New("the console has not received the alarm")

type actionKey struct {
	alarm.Key
	isAcknowledgement bool
}

func getActionKey(action *wire.AlarmAction) actionKey {
	return actionKey{alarm.Key{Handset: action.Handset, ID: action.Id}, action.IsAcknowledgement}
}

type pendingAction struct {
	*wire.AlarmAction
	attemptCount int
	dueAt        clock.Time
}

// actionQueue has the actions whose effect no server has reported yet, at most two per alarm.
type actionQueue struct {
	// pending is in order of creation, and byKey has the same actions.
	pending []*pendingAction
	byKey   map[actionKey]*pendingAction
	timer   *clock.Timer
}

// MarkShown reports that the dispatcher can see the alarm's presses up to sequence.
func (c *Console) MarkShown(key alarm.Key, sequence uint64) error {
	return c.addAction(&wire.AlarmAction{Handset: key.Handset, Id: key.ID, Sequence: sequence})
}

// Acknowledge acknowledges the alarm's presses up to sequence.
func (c *Console) Acknowledge(key alarm.Key, sequence uint64) error {
	return c.addAction(&wire.AlarmAction{Handset: key.Handset, Id: key.ID, Sequence: sequence, IsAcknowledgement: true})
}

// IsSending reports whether an acknowledgement awaits a server's confirmation.
func (c *Console) IsSending() bool {
	return slices.ContainsFunc(c.actions.pending, func(action *pendingAction) bool {
		return action.IsAcknowledgement && !c.isApplied(action)
	})
}

func (c *Console) findRecord(action *wire.AlarmAction) *wire.AlarmRecord {
	return c.records[getActionKey(action).Key]
}

func (c *Console) addAction(action *wire.AlarmAction) error {
	if action.Sequence == 0 || action.Sequence > c.findRecord(action).GetPress().GetSequence() {
		return fmt.Errorf("%w: handset %q, ID %q, sequence %d", ErrUnknownAlarm, action.Handset, action.Id, action.Sequence)
	}
	if earlier := c.actions.byKey[getActionKey(action)]; earlier == nil {
		added := &pendingAction{AlarmAction: action}
		c.actions.pending, c.actions.byKey[getActionKey(action)] = append(c.actions.pending, added), added
	} else if action.Sequence > earlier.Sequence {
		*earlier = pendingAction{AlarmAction: action}
	}
	if c.timer.IsArmed() {
		c.actions.timer.ResetAfter(0)
	}
	return nil
}

func (c *Console) isApplied(action *pendingAction) bool {
	record := c.findRecord(action.AlarmAction)
	isShown := !action.IsAcknowledgement && record.GetShownSequence() >= action.Sequence
	return record == nil || isShown || alarm.FindAcknowledgement(record, action.Sequence) != nil
}

// sendActions sends each due action to one server, and to the next at each repetition.
func (c *Console) sendActions() {
	now, sentCount := c.env.Scheduler.Now(), 0
	c.actions.pending = slices.DeleteFunc(c.actions.pending, func(action *pendingAction) bool {
		if !c.isApplied(action) {
			return false
		}
		delete(c.actions.byKey, getActionKey(action.AlarmAction))
		return true
	})
	for _, action := range c.actions.pending {
		if action.dueAt <= now && sentCount < maxActionsPerRound && len(c.servers) > 0 {
			session := c.pool.GetSession(c.servers[action.attemptCount%len(c.servers)].id)
			session.SendProto(wire.KindAlarmAction, action.AlarmAction)
			action.dueAt = now.Add(c.env.ComputeBackoff(minActionInterval, maxActionInterval, action.attemptCount/len(c.servers)))
			action.attemptCount++
			sentCount++
		}
		c.actions.timer.ResetIfEarlier(max(action.dueAt, now.Add(retryMargin)))
	}
}
