package controller

import (
	"time"

	"ringtalk/internal/base/wire"
)

// imminentGrantLead is how long before a queued request's turn the observer of OnGrantImminent runs.
const imminentGrantLead = 150 * time.Millisecond

// OnGrantImminent sets the function that the controller calls once before each grant, as early as the
// grant is foreseeable. It must be called before the host starts.
func (s *Service) OnGrantImminent(observer func(group wire.ID)) { s.imminentGrantObserver = observer }

func (a *arbiter) reportImminentGrant() {
	if nextToken := a.getState().GetToken() + 1; a.imminentToken != nextToken {
		a.imminentToken, a.isWaitingForCapacity, a.isImminentReportPending = nextToken, false, true
		a.sendImminentReport()
	}
}

// sendImminentReport runs the observer imminentGrantLead before the hold can start, which may follow its commit.
func (a *arbiter) sendImminentReport() {
	observer := a.floors.service.imminentGrantObserver
	if a.isImminentReportPending && observer != nil && a.checkOrArmDeadline(a.getEarliestHold().Add(-imminentGrantLead)) {
		a.isImminentReportPending = false
		observer(a.group)
	}
}
