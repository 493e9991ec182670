package replica

import (
	"errors"

	"ringtalk/internal/base/wire"
)

// A server that is alone in its site must serve a fallback group on any disk, without a peer. An old disk does not show
// the servers that have joined since, so no other server ever grants in that group: the grown site has another one
// (spec/sole_voter.pml), and so has the server's replacement (spec/replacement.pml).

var errRangeRenamed = errors.New("replica: the server was revoked during the founding of its fallback group")

// serverRangeState is what a process knows of the range of its server.
type serverRangeState struct {
	// ownGeneration is the latest generation of ownRange that this process began, or zero.
	ownRange      wire.RangeID
	ownGeneration uint64
	// confirmIdentity reads the committed revocation list, and fails unless that accepts this server's certificate.
	confirmIdentity func(done func(error))
	isConfirming    bool
	// confirmedRange is the range that this server had when confirmIdentity last succeeded. It may found only that one.
	confirmedRange wire.RangeID
}

// SetIdentityCheck sets the check that precedes the founding of this server's range. It must update the overlay's
// source of revocations.
func (h *Host) SetIdentityCheck(confirmIdentity func(done func(error))) {
	h.confirmIdentity = confirmIdentity
}

// MayGrant is false for the range of a server, unless this process began its generation.
func (r *Range) MayGrant() bool {
	return !r.id.IsPinnedToServer() || r.id == r.host.ownRange && r.Generation() == r.host.ownGeneration
}

// isRetired reports whether r is the range of a server that has left or was replaced. A server of protocol version 4
// would add the replica again.
func (r *Range) isRetired() bool {
	ring := r.host.overlay
	return ring.ClusterVersion() >= wire.ProtocolVersion5 && ring.IsJoined() && ring.IsRangeRetired(r.id)
}

func (h *Host) getServerRange() wire.RangeID {
	return wire.GetPinnedRange(h.overlay.GetServerFallbackGroup(h.overlay.Self().Name))
}

// hasFoundedServerRange reports whether this disk has a generation that this server began.
func (h *Host) hasFoundedServerRange() bool {
	r := h.GetRange(h.getServerRange())
	return r != nil && r.configuration.isSoleVoter(r.replicaID)
}

// maintainServerRange waits until the Unix time has passed the generation of the previous process.
func (h *Host) maintainServerRange() {
	if h.env.Scheduler.Since(h.startedAt) < soleVoterDelay {
		return
	}
	rangeID := h.getServerRange()
	r, published := h.GetRange(rangeID), h.overlay.LocateRange(rangeID)
	logError := func(err error) {
		if err != nil {
			h.env.Logger.Error("cannot start the fallback group of this server", "error", err)
		}
	}
	switch {
	case h.hasFoundedServerRange():
		// An old disk lacks the generations of this server's later starts.
		if !r.MayGrant() || r.recovery != nil || r.Generation() < published.Generation {
			h.beginOwnGeneration(rangeID, logError)
		}
	case !h.overlay.IsJoined() || h.overlay.Self().State.IsLeaving():
	case h.confirmedRange == rangeID && h.needsServerRange():
		h.beginOwnGeneration(rangeID, logError)
	// A voter of the site's range may need its own during a cut, when no confirmation is possible.
	case h.confirmedRange != rangeID && !h.isConfirming && (h.GetRange(h.getSiteRange()) != nil || h.needsServerRange()):
		h.isConfirming = true
		h.confirmServerRange(func(error) { h.isConfirming = false })
	}
}

func (h *Host) needsServerRange() bool {
	return len(h.overlay.LocateRange(h.getServerRange()).Replicas) > 0 || h.overlay.NeedsOwnFallbackGroup() ||
		h.IsRangeStalled(h.getSiteRange())
}

func (h *Host) confirmServerRange(done func(error)) {
	h.confirmIdentity(func(err error) {
		if err == nil {
			h.confirmedRange = h.getServerRange()
		}
		done(err)
	})
}

func (h *Host) beginOwnGeneration(rangeID wire.RangeID, done func(error)) {
	h.ownRange, h.ownGeneration = rangeID, h.beginGeneration(rangeID, done)
}

// foundServerRange needs no answer of the site's other servers, because it may be repeated like any start.
func (h *Host) foundServerRange(rangeID wire.RangeID, done func(error)) {
	h.env.Scheduler.AfterFunc(max(soleVoterDelay-h.env.Scheduler.Since(h.startedAt), 0), func() {
		h.confirmServerRange(func(err error) {
			switch {
			case err != nil:
				done(err)
			case rangeID != h.confirmedRange:
				done(errRangeRenamed)
			case h.hasFoundedServerRange():
				h.GetRange(rangeID).runWhenDurable(func() { done(nil) })
			default:
				h.beginOwnGeneration(rangeID, done)
			}
		})
	})
}
