package replica

import (
	"slices"

	"ringtalk/internal/base/wire"
)

// A server that is alone in its site must serve a fallback group on any disk, without a peer. An old disk does not show
// the servers that have joined since, so no other server ever grants in that group: the grown site has another one.
// spec/sole_voter.pml is the model.

// MayGrant is false for the range of a server, unless this process began its generation. Other servers only keep such
// a range, for the recordings, once its own has drained.
func (r *Range) MayGrant() bool {
	return !r.id.IsPinnedToServer() || r.id == r.host.getServerRange() && r.Generation() == r.host.ownGeneration
}

func (h *Host) getServerRange() wire.RangeID {
	return wire.GetPinnedRange(wire.FormatServerFallbackGroup(h.overlay.Self().Name))
}

// needsOwnGeneration reports whether this server is, or should become, the only voter of its range, and cannot grant.
func (h *Host) needsOwnGeneration() bool {
	rangeID := h.getServerRange()
	published := h.overlay.LocateRange(rangeID)
	isPublishedSoleVoter := slices.Equal(published.ListVoters(), []wire.ID{h.selfID})
	if r := h.GetRange(rangeID); r != nil {
		// An old disk lacks the generations of this server's later starts, and what became of them.
		isOutdated := !r.MayGrant() || r.recovery != nil || r.Generation() < published.Generation
		return isOutdated && (isPublishedSoleVoter || r.configuration.isSoleVoter(r.replicaID))
	}
	return h.overlay.IsJoined() &&
		(isPublishedSoleVoter || len(published.Replicas) == 0 && h.overlay.NeedsOwnFallbackGroup())
}

// maintainServerRange waits until the Unix time has passed the generation of the previous process.
func (h *Host) maintainServerRange() {
	if h.env.Scheduler.Since(h.startedAt) < soleVoterDelay || !h.needsOwnGeneration() {
		return
	}
	h.ownGeneration = h.beginGeneration(h.getServerRange(), func(err error) {
		if err != nil {
			h.env.Logger.Error("cannot start the fallback group of this server", "error", err)
		}
	})
}

// foundServerRange needs no answer of a peer, because it may be repeated like any start.
func (h *Host) foundServerRange(done func(error)) {
	h.env.Scheduler.AfterFunc(max(soleVoterDelay-h.env.Scheduler.Since(h.startedAt), 0), func() {
		if r := h.GetRange(h.getServerRange()); r != nil {
			r.runWhenDurable(func() { done(nil) })
		} else {
			h.ownGeneration = h.beginGeneration(h.getServerRange(), done)
		}
	})
}
