package alarmclient

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/network/transport"
)

// actionSpacing separates the first attempts of actions, so that many of them do not fill a link's queue.
const actionSpacing = 500 * time.Microsecond

// maxCopyDuration is how long a console repeats an acknowledgement that only one server has reported.
const maxCopyDuration = 10 * time.Minute

var actionPolicy = exchange.Policy{
	Backoff: 200 * time.Millisecond, PromptCount: minServerCount, MaxInterval: 2 * time.Second,
}

// ErrUnknownAlarm means that the console has not received the alarm, or not that press of it.
var ErrUnknownAlarm = errors.New("the console has not received the alarm")

var errConsoleRefused = errors.New("the servers refuse the console's certificate or role")

type actionKey struct {
	alarm.Key
	isAcknowledgement bool
}

func getActionKey(action *wire.AlarmAction) actionKey {
	return actionKey{alarm.Key{Handset: action.Handset, ID: action.Id}, action.IsAcknowledgement}
}

type pendingAction struct {
	*wire.AlarmAction
	exchange *exchange.Exchange
	// firstConfirmer is the first server that has reported an acknowledgement. isCopied says that another has too.
	firstConfirmer wire.ID
	isCopied       bool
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
	for _, action := range c.actions {
		if action.IsAcknowledgement && !c.isApplied(action) {
			return true
		}
	}
	return false
}

func (c *Console) findRecord(action *wire.AlarmAction) *wire.AlarmRecord {
	return c.records[getActionKey(action).Key]
}

func (c *Console) addAction(action *wire.AlarmAction) error {
	if action.Sequence == 0 || action.Sequence > c.findRecord(action).GetPress().GetSequence() {
		return fmt.Errorf("%w: handset %q, ID %q, sequence %d",
			ErrUnknownAlarm, action.Handset, action.Id, action.Sequence)
	}
	if action.IsAcknowledgement && c.isRefused() {
		return errConsoleRefused
	}
	pending := c.actions[getActionKey(action)]
	if pending == nil {
		pending = &pendingAction{}
		pending.exchange = c.exchanges.NewExchange(func() { c.sendAction(pending) })
	}
	now := c.env.Scheduler.Now()
	if action.IsAcknowledgement {
		action.MadeAt = int64(now)
	}
	if action.Sequence == pending.GetSequence() {
		pending.AlarmAction = action
	} else if action.Sequence > pending.GetSequence() && c.timer.IsArmed() {
		pending.AlarmAction, c.actions[getActionKey(action)] = action, pending
		pending.exchange.Start(max(c.nextActionAt.Sub(now), 0))
		c.nextActionAt = max(c.nextActionAt, now).Add(actionSpacing)
	}
	if pending.AlarmAction == action && !c.isApplied(pending) {
		pending.firstConfirmer, pending.isCopied = wire.ID{}, false
	}
	return nil
}

func (c *Console) isApplied(action *pendingAction) bool {
	record := c.findRecord(action.AlarmAction)
	isShown := !action.IsAcknowledgement && record.GetShownSequence() >= action.Sequence
	return record == nil || isShown || alarm.FindAcknowledgement(record, action.Sequence) != nil
}

// observeConfirmation counts the servers that have reported the pending acknowledgement of record.
func (c *Console) observeConfirmation(server wire.ID, record *wire.AlarmRecord) {
	action := c.actions[actionKey{alarm.GetKey(record), true}]
	if action != nil && c.isApplied(action) && alarm.FindAcknowledgement(record, action.Sequence) != nil {
		action.firstConfirmer = cmp.Or(action.firstConfirmer, server)
		action.isCopied = action.isCopied || server != action.firstConfirmer
	}
}

// isFinished is false for an acknowledgement that only one server has, which may be cut off and lose its disk.
func (c *Console) isFinished(action *pendingAction) bool {
	if action.firstConfirmer.IsZero() {
		return c.isApplied(action)
	}
	isVoid := !c.isApplied(action)
	return isVoid || action.isCopied || c.env.Scheduler.Since(clock.Time(action.MadeAt)) > maxCopyDuration
}

func (c *Console) removeAction(action *pendingAction) {
	action.exchange.Stop()
	delete(c.actions, getActionKey(action.AlarmAction))
}

// handleRefusedAction discards an acknowledgement that was made without access, unless the dispatcher has repeated it.
func (c *Console) handleRefusedAction(_ *transport.Session, refused *wire.AlarmAction) {
	if pending := c.actions[getActionKey(refused)]; pending != nil && pending.MadeAt == refused.MadeAt {
		c.removeAction(pending)
	}
}

// sendAction sends action to one server, and to the next at each repetition, until it is finished.
func (c *Console) sendAction(action *pendingAction) {
	if c.isFinished(action) {
		c.removeAction(action)
		return
	}
	var session *transport.Session
	if len(c.servers) > 0 {
		session = c.pool.GetSession(c.servers[action.exchange.AttemptCount()%len(c.servers)].id)
	}
	if action.exchange.BeginAttempt(session, actionPolicy) && session.Peer().ID != action.firstConfirmer {
		session.SendProto(wire.KindAlarmAction, action.AlarmAction)
	}
}
