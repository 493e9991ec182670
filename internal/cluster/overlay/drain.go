package overlay

import "ringtalk/internal/base/wire"

// DrainRequest is the latest decision to drain a server or to keep it in service.
//
// A server rewrites its record at each start, from a disk that may be old or may have been full. So the request has its
// own version and merges by itself: every server keeps the latest one that it has seen, and the subject follows it.
type DrainRequest struct {
	// Version is that of the record with which the server announced the request. Zero means that none is known.
	Version    uint64
	IsDraining bool
}

// isAfter orders all requests.
func (r DrainRequest) isAfter(other DrainRequest) bool {
	return r.Version > other.Version || r.Version == other.Version && !r.IsDraining && other.IsDraining
}

// IsLeaving reports whether the state is StateDraining or StateLeft.
func (s State) IsLeaving() bool { return s == StateDraining || s == StateLeft }

// contradictsDrainRequest reports whether the member has yet to follow its request. A removed member follows none.
func (m *Member) contradictsDrainRequest() bool {
	return m.DrainRequest.Version != 0 && m.LossNumber == 0 && m.DrainRequest.IsDraining != m.State.IsLeaving()
}

// RequestDrain starts or cancels the drain of this server. It supersedes all earlier requests, even if the state stays.
func (o *Overlay) RequestDrain(isDraining bool) {
	member := o.self.Member
	member.Version = max(member.Version, o.conflictingVersion, member.DrainRequest.Version)
	member.DrainRequest = DrainRequest{Version: member.Version + 1, IsDraining: isDraining}
	member.State = member.getRequestedState()
	o.announceSelf(member)
	o.queueNotification(o.self.ID)
}

// getRequestedState leaves a drain of a stopping server to its next start.
func (m *Member) getRequestedState() State {
	switch {
	case m.DrainRequest.IsDraining && m.State == StateActive:
		return StateDraining
	case !m.DrainRequest.IsDraining && m.State.IsLeaving():
		return StateActive
	default:
		return m.State
	}
}

// mergeDrainRequest reports whether request is news for entry.
func (o *Overlay) mergeDrainRequest(entry *memberEntry, request DrainRequest) bool {
	if !request.isAfter(entry.DrainRequest) {
		return false
	}
	if isNew := !o.hasEarlierRun || !o.hasStoredPeer; entry == o.self && isNew && request.IsDraining != entry.DrainRequest.IsDraining {
		// A new disk has every request of its own, so this one is for an earlier server whose wall clock was ahead.
		entry.DrainRequest.Version = request.Version
		o.RequestDrain(entry.DrainRequest.IsDraining)
		return true
	}
	entry.DrainRequest = request
	o.updateDigest(entry)
	o.queueNotification(entry.ID)
	if state := entry.getRequestedState(); entry == o.self && state != entry.State {
		o.env.Logger.Warn("following a request that the disk has not stored", "is_draining", request.IsDraining)
		o.SetState(state)
	}
	return true
}

// getDrainRequest returns the request of member. A record that protocol version 3 has stored has none, and counts as one.
func (o *Overlay) getDrainRequest(member Member) DrainRequest {
	isOwnEarlierRecord := member.ID == o.self.ID && member.BootID != o.self.BootID
	if member.DrainRequest.Version != 0 || member.BootID == 0 || member.LossNumber != 0 ||
		member.ProtocolVersion() >= wire.ProtocolVersion4 && !isOwnEarlierRecord {
		return member.DrainRequest
	}
	return DrainRequest{Version: member.Version, IsDraining: member.State.IsLeaving()}
}
