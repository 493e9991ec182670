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
	nextToken, observer := a.getState().GetToken()+1, a.floors.service.imminentGrantObserver
	if a.imminentToken != nextToken && observer != nil {
		a.imminentToken, a.isWaitingForCapacity = nextToken, false
		observer(a.group)
	}
}
