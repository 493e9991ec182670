package handset

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// maxRetryAfter bounds the time for which one refusal makes the handset refuse presses by itself.
const maxRetryAfter = 5 * time.Second

// retryLimit is a controller's request to send no press of up to priority before until.
type retryLimit struct {
	until    clock.Time
	priority uint32
}

func (p *press) isEmergency() bool { return p.entry.Priority >= uint32(PriorityEmergency) }

// mustWaitForRetry reports whether a press that has not been sent falls under the call's retryLimit.
func (p *press) mustWaitForRetry() bool {
	limit := p.call.retry
	isUnsent := p.phase == phaseRequesting && len(p.nonces) == 0
	return isUnsent && !p.isEmergency() && p.entry.Priority <= limit.priority && p.call.getTime() < limit.until
}

// handleOverloaded ignores the refusal unless the request is still unacknowledged, because it may
// come from a deposed controller.
func (p *press) handleOverloaded(status *wire.FloorStatus) {
	if p.phase == phaseRequesting {
		retryAfter := min(time.Duration(status.RetryAfterMs)*time.Millisecond, maxRetryAfter)
		p.call.retry = retryLimit{p.call.getTime().Add(retryAfter), p.entry.Priority}
		p.endOverloaded()
	}
}

// endOverloaded ends a press that is not in the log, and so needs no cancellation.
func (p *press) endOverloaded() {
	p.phase = phaseStopped
	p.remove()
	p.emitEvent(Event{
		Type: EventRefused, Reason: ReasonOverloaded, RetryAfter: p.call.retry.until.Sub(p.call.getTime()),
	})
}
