package registration

import "time"

// postponementDelay outlasts the handshakes of a mass connection.
const postponementDelay = 12 * time.Second

// Postpone delays a first registration that has not begun, until Resume or for about postponementDelay.
func (r *Registration) Postpone() {
	if r.isWaitingToStart() {
		r.exchange.Start(r.env.AddJitter(postponementDelay))
	}
}

// Resume ends the effect of Postpone.
func (r *Registration) Resume() {
	if r.isWaitingToStart() {
		r.exchange.LimitDelay(0)
	}
}

func (r *Registration) isWaitingToStart() bool {
	return r.registrar == nil && r.revision == nil && !r.isClosed
}
