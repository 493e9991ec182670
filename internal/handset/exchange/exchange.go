// Package exchange repeats a handset's requests until a server answers. The owner of an Exchange builds each
// request and interprets the answers. The Exchange decides when the next attempt is due and which server gets it,
// from the path estimates that the live audio maintains. The package is deterministic and single-threaded.
package exchange

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/path"
	"ringtalk/internal/network/transport"
)

// Policy says how long an attempt waits for its answer: the timeout of its path, plus a jittered backoff.
type Policy struct {
	// Backoff applies to the first PromptCount attempts, and doubles with each further one.
	Backoff     time.Duration
	PromptCount int
	// MaxInterval, with jitter, bounds the whole wait. No estimate of a path can extend it.
	MaxInterval time.Duration
	// IsBackground makes the wait at least path.FullLinkRetryInterval if the server's link is full, or no server answers.
	IsBackground bool
}

// Table is shared by the exchanges of one handset.
type Table struct {
	env  machine.Environment
	link *path.Link
	// unanswered has the exchanges that wait for the answer to an attempt.
	unanswered []*Exchange
}

// NewTable returns a Table that observes the sessions of endpoint.
func NewTable(env machine.Environment, endpoint *transport.Endpoint, link *path.Link) *Table {
	t := &Table{env: env, link: link}
	endpoint.OnEstablished(t.handleEstablished)
	return t
}

// handleEstablished repeats the attempts that found no session, or used this one before its handshake.
func (t *Table) handleEstablished(session *transport.Session) {
	for _, e := range slices.Clone(t.unanswered) {
		if session.Peer().IsServer() && (e.session == nil || e.session == session) {
			e.Start(0)
		}
	}
}

// AreServersOverloaded reports whether a server has recently said that it is short of processor time.
func (t *Table) AreServersOverloaded() bool { return t.link.GetRetryDelay() > 0 }

// ResumeSuspended repeats the suspended exchanges. Call it when any server is heard.
func (t *Table) ResumeSuspended() {
	for _, e := range slices.Backward(t.unanswered) {
		if e.isSuspended {
			e.Start(0)
		}
	}
}

// ListSessions returns the distinct sessions to servers, in their order but without those whose paths have failed.
func (t *Table) ListSessions(servers []wire.ID) (sessions []*transport.Session) {
	for _, server := range servers {
		estimator := t.link.Acquire(server)
		if estimator.State() != path.Failed && !slices.Contains(sessions, estimator.Session()) {
			sessions = append(sessions, estimator.Session())
		}
		t.link.Release(estimator)
	}
	return sessions
}

// Exchange is the retransmission state of one request.
type Exchange struct {
	table *Table
	timer *clock.Timer
	// attemptCount counts the attempts since Start. The latest used session, which may be nil.
	attemptCount int
	session      *transport.Session
	isSuspended  bool
}

// NewExchange returns a stopped exchange. It runs attempt whenever one is due. That calls BeginAttempt and
// transmits the request, or else starts or stops the exchange.
func (t *Table) NewExchange(attempt func()) *Exchange {
	return &Exchange{table: t, timer: t.env.Scheduler.NewTimer(attempt)}
}

// Start treats all earlier attempts as answered, and makes a first one due after delay.
func (e *Exchange) Start(delay time.Duration) {
	e.ResetAttempts()
	e.timer.ResetAfter(delay)
}

// Stop ends the repetition.
func (e *Exchange) Stop() {
	e.ResetAttempts()
	e.timer.Stop()
}

// ResetAttempts makes the next attempt a first one, without changing when it is due.
func (e *Exchange) ResetAttempts() {
	if e.attemptCount > 0 {
		e.table.unanswered = slices.DeleteFunc(e.table.unanswered, func(other *Exchange) bool { return other == e })
		e.attemptCount, e.session, e.isSuspended = 0, nil, false
	}
}

// LimitDelay makes the next attempt due within delay.
func (e *Exchange) LimitDelay(delay time.Duration) {
	e.timer.ResetIfEarlier(e.table.env.Scheduler.Now().Add(delay))
}

// Suspend follows BeginAttempt. It postpones the next attempt by delay, or until Table.ResumeSuspended.
func (e *Exchange) Suspend(delay time.Duration) {
	e.isSuspended = true
	e.timer.ResetAfter(delay)
}

// IsRunning reports whether a further attempt will become due.
func (e *Exchange) IsRunning() bool { return e.timer.IsArmed() }

// AttemptCount returns the number of attempts since Start.
func (e *Exchange) AttemptCount() int { return e.attemptCount }

// CountAttempt and ScheduleNext replace BeginAttempt for a request whose attempts go to several servers.
func (e *Exchange) CountAttempt() { e.attemptCount++ }

// ScheduleNext makes the next attempt due at dueAt.
func (e *Exchange) ScheduleNext(dueAt clock.Time) { e.timer.ResetAt(dueAt) }

// BeginAttempt counts an attempt through session, which may be nil, and schedules the next one. It reports
// whether session can transmit.
func (e *Exchange) BeginAttempt(session *transport.Session, policy Policy) bool {
	t := e.table
	if e.CountAttempt(); e.attemptCount == 1 {
		t.unanswered = append(t.unanswered, e)
	}
	e.session, e.isSuspended = session, false
	interval := t.env.ComputeBackoff(policy.Backoff, policy.MaxInterval, e.attemptCount-policy.PromptCount)
	canTransmit := session != nil && session.IsEstablished()
	if canTransmit {
		estimator := t.link.Acquire(session.Peer().ID)
		interval = max(interval, min(interval+estimator.Timeout(), policy.MaxInterval))
		if policy.IsBackground && (estimator.HasFullLink() || t.link.IsSilent()) {
			interval = max(interval, t.env.AddJitter(path.FullLinkRetryInterval))
		}
		t.link.Release(estimator)
	}
	if policy.IsBackground {
		interval += t.link.GetRetryDelay()
	}
	e.timer.ResetAfter(interval)
	return canTransmit
}
