package handset

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/subscription"
)

// crossSiteAllowance is what the link to a standby gateway, in another site, adds to that to the primary.
const crossSiteAllowance = 15 * time.Millisecond

// RemoteUser is the user for whom a gateway runs a handset. Its methods must not use the handset.
type RemoteUser interface {
	// ConfirmFrames says that a server has acknowledged the user's frames before endSequence.
	ConfirmFrames(group string, token uint64, endSequence uint32)
}

// SilenceReporter is a RemoteUser whose link can fail while the gateway runs.
type SilenceReporter interface {
	// GetSilence returns the time since the user's latest message.
	GetSilence() time.Duration
}

// LinkDelayReporter is a RemoteUser with a link of its own.
type LinkDelayReporter interface {
	// GetLinkDelay returns half of that link's least round trip.
	GetLinkDelay() time.Duration
	// HasSlowLink reports whether a listener on such a link could not repair a full batch in time.
	HasSlowLink() bool
}

func (h *Handset) hasSlowUserLink() bool {
	user, hasLink := h.remoteUser.(LinkDelayReporter)
	return hasLink && user.HasSlowLink()
}

// getUserLinkDelay returns zero unless the user is a LinkDelayReporter.
func (h *Handset) getUserLinkDelay() time.Duration {
	if user, hasLink := h.remoteUser.(LinkDelayReporter); hasLink {
		return user.GetLinkDelay()
	}
	return 0
}

// estimateRemoteTransitTime returns what a listener like the remote user loses of a frame's lifetime, or zero. The
// handset's own round trip, to its own server, shows none of it.
func (h *Handset) estimateRemoteTransitTime() time.Duration {
	if delay := h.getUserLinkDelay(); delay > 0 {
		return delay + subscription.ProxyAllowance + crossSiteAllowance
	}
	return 0
}

// postponeForSilentUser postpones a renewal or poll while the remote user is silent, and reports whether it did. The
// request then expires like that of a handset without coverage. Each lease that the user was told of runs in full.
func (p *press) postponeForSilentUser() bool {
	user, isReporter := p.call.handset.remoteUser.(SilenceReporter)
	if !isReporter || p.isEager() || user.GetSilence() <= renewalInterval {
		return false
	}
	p.exchange.Start(retryInterval)
	return true
}

// ReleaseRequest ends request at the controller, also if another handset with the same Config.Instance made it.
// Unlike Release, it does not state where the burst ends.
func (h *Handset) ReleaseRequest(group string, request RequestID) {
	c, err := h.findJoinedCall(group)
	if err != nil {
		return
	}
	if open := c.getOpenPress(); open != nil && open.id == request {
		open.end(ReasonCancelled)
		open.startRelease()
		return
	}
	h.lastResumedRequest = max(h.lastResumedRequest, request)
	released := c.addPress(request, PriorityNormal)
	released.isResumed = true
	released.startRelease()
}

type grantID struct {
	request RequestID
	token   uint64
}

// DeclineGrant promises that the user has not used the grant of token to request, and never will. The next Resume then
// returns the request to the queue. token is that of an EventRefused with ReasonPreempted.
func (h *Handset) DeclineGrant(group string, request RequestID, token uint64) {
	if c := h.findCall(wire.GroupID(group)); c != nil {
		c.declinedGrant = grantID{request, token}
	}
}

// SetRemoteUser makes this the handset of a gateway.
func (h *Handset) SetRemoteUser(user RemoteUser) { h.remoteUser, h.link.IsReliable = user, true }

// ForwardFrame transmits a frame of a hold that the user has through another gateway, and so needs neither a grant
// nor a controller. The replicas check the token, and the user enforces the lease. age must not be less than the
// time since the user's release. It has no effect if this handset has or had that hold itself.
func (h *Handset) ForwardFrame(group string, token uint64, sequence uint32, payload []byte, age time.Duration) {
	c, err := h.findJoinedCall(group)
	if err != nil || len(payload) > wire.MaxFramePayloadSize || token == 0 || sequence >= wire.SequenceLimit {
		return
	}
	hasToken := c.sender != nil && c.sender.batch.Token == token
	if open := c.getOpenPress(); open != nil && open.phase == phaseHolding || hasToken && c.sender.buffer.HasEnded() {
		return
	}
	if !hasToken || c.sender.batch.FirstSequence != sequence {
		c.startSender(&press{token: token, firstSequence: sequence, entry: &wire.FloorEntry{}})
	}
	_ = c.sender.addFrame(payload, c.getTime().Add(-max(age, 0))) // Frames above the permitted rate are dropped.
}

// SetPassive makes the servers send only the start of each burst, in present and future groups. When that ends,
// they send the frames that can still play.
func (h *Handset) SetPassive(isPassive bool) {
	h.isPassive = isPassive
	for _, joined := range h.calls {
		joined.receiver.SetPassive(isPassive)
	}
}

// SetRegistrationPostponed spares a mass connection the registrar's handshake for a user whose other gateway has
// registered. The postponement ends by itself within seconds.
func (h *Handset) SetRegistrationPostponed(isPostponed bool) {
	if isPostponed {
		h.registration.Postpone()
	} else {
		h.registration.Resume()
	}
}
