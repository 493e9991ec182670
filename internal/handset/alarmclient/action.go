package alarmclient

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/network/transport"
)

// actionSpacing separates the first attempts of actions, so that many of them do not fill a link's queue.
const actionSpacing = 500 * time.Microsecond

// maxCopyDuration is how long a console repeats a change that only one server has reported.
const maxCopyDuration = 10 * time.Minute

var actionPolicy = exchange.Policy{
	Backoff: 200 * time.Millisecond, PromptCount: minServerCount, MaxInterval: 2 * time.Second,
}

// ErrUnknownAlarm means that the console has not received the alarm, or not that press of it.
var ErrUnknownAlarm = errors.New("the console has not received the alarm")

var errConsoleRefused = errors.New("the servers refuse the console's certificate or role")

type actionKey struct {
	alarm.Key
	isAcknowledgement, isResolution bool
	noteID                          string
}

func getActionKey(action *wire.AlarmAction) actionKey {
	key := alarm.Key{Handset: action.Handset, ID: action.Id}
	return actionKey{key, action.IsAcknowledgement, action.IsResolution, action.Note.GetId()}
}

// isChange reports whether a dispatcher has made action, as opposed to the console's own report that it is shown.
func isChange(action *wire.AlarmAction) bool { return action.IsAcknowledgement || action.Note != nil }

type pendingAction struct {
	*wire.AlarmAction
	exchange *exchange.Exchange
	// firstConfirmer is the first server that has reported a change. isCopied says that another has too.
	firstConfirmer wire.ID
	isCopied       bool
}

// MarkShown reports that the dispatcher can see the alarm's presses up to sequence.
func (c *Console) MarkShown(key alarm.Key, sequence uint64) error {
	return c.addAction(&wire.AlarmAction{Handset: key.Handset, Id: key.ID, Sequence: sequence})
}

// Acknowledge acknowledges the alarm's presses up to sequence.
func (c *Console) Acknowledge(key alarm.Key, sequence uint64) error {
	return c.addAction(&wire.AlarmAction{
		Handset: key.Handset, Id: key.ID, Sequence: sequence, IsAcknowledgement: true, NeedsResolution: true,
	})
}

// Resolve resolves the alarm's presses up to sequence, and acknowledges them if nobody has.
func (c *Console) Resolve(key alarm.Key, sequence uint64) error {
	return c.addAction(&wire.AlarmAction{
		Handset: key.Handset, Id: key.ID, Sequence: sequence, IsAcknowledgement: true, NeedsResolution: true,
		IsResolution: true,
	})
}

// AddNote adds a note to an alarm that needs a resolution.
func (c *Console) AddNote(key alarm.Key, text string) error {
	record, note := c.records[key], &wire.AlarmNote{Id: alarm.GenerateID(c.env.Random), Text: text}
	noteCount := len(record.GetNotes())
	for _, pending := range c.actions {
		if pending.Note != nil && c.findRecord(pending.AlarmAction) == record && !c.isApplied(pending) {
			noteCount++
		}
	}
	if noteCount >= alarm.MaxNoteCount {
		return fmt.Errorf("%w, %d", alarm.ErrTooManyNotes, alarm.MaxNoteCount)
	}
	if record != nil && !alarm.NeedsResolution(record) {
		return fmt.Errorf("alarm %q is open or resolved, expected an acknowledged one", key.ID)
	}
	if err := alarm.ValidateNote(note.Id, text); err != nil {
		return err
	}
	sequence := record.GetPress().GetSequence()
	return c.addAction(&wire.AlarmAction{Handset: key.Handset, Id: key.ID, Sequence: sequence, Note: note})
}

// IsSending reports whether a change awaits a server's confirmation.
func (c *Console) IsSending() bool {
	for _, action := range c.actions {
		if isChange(action.AlarmAction) && !c.isApplied(action) {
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
	if isChange(action) && c.isRefused() {
		return errConsoleRefused
	}
	pending := c.actions[getActionKey(action)]
	if pending == nil {
		pending = &pendingAction{}
		pending.exchange = c.exchanges.NewExchange(func() { c.sendAction(pending) })
	}
	now := c.env.Scheduler.Now()
	if isChange(action) {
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
	return record == nil || hasEffect(record, action.AlarmAction)
}

// hasEffect reports whether action would leave record unchanged.
func hasEffect(record *wire.AlarmRecord, action *wire.AlarmAction) bool {
	isAcknowledged := alarm.FindAcknowledgement(record, action.Sequence) != nil
	switch {
	case action.Note != nil:
		return slices.ContainsFunc(record.Notes, func(note *wire.AlarmNote) bool { return note.Id == action.Note.Id })
	case action.IsResolution:
		isOvertaken := record.Press.Sequence > action.Sequence
		return isAcknowledged && (isOvertaken || alarm.IsResolved(record))
	default:
		return isAcknowledged || !action.IsAcknowledgement && record.ShownSequence >= action.Sequence
	}
}

// observeConfirmation counts the servers that have reported the pending changes of record.
func (c *Console) observeConfirmation(server wire.ID, record *wire.AlarmRecord) {
	key := alarm.GetKey(record)
	keys := []actionKey{{Key: key, isAcknowledgement: true}, {Key: key, isAcknowledgement: true, isResolution: true}}
	for _, note := range record.Notes {
		keys = append(keys, actionKey{Key: key, noteID: note.Id})
	}
	for _, candidate := range keys {
		action := c.actions[candidate]
		if action != nil && c.isApplied(action) && hasEffect(record, action.AlarmAction) {
			action.firstConfirmer = cmp.Or(action.firstConfirmer, server)
			action.isCopied = action.isCopied || server != action.firstConfirmer
		}
	}
}

// isFinished is false for a change that only one server has, which may be cut off and lose its disk.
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

// handleRefusedAction discards a change that a server has refused, unless the dispatcher has repeated it.
func (c *Console) handleRefusedAction(_ *transport.Session, refused *wire.AlarmAction) {
	if pending := c.actions[getActionKey(refused)]; pending != nil && pending.MadeAt == refused.MadeAt {
		c.removeAction(pending)
		if c.OnRefusal != nil && isChange(pending.AlarmAction) && !c.isApplied(pending) {
			c.OnRefusal(alarm.Describe(c.findRecord(pending.AlarmAction)), pending.Note.GetText())
		}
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
