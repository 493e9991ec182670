package overlay

import (
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// A server whose disk is full or stalled cannot store its drain, so its peers report that drain to its next process.

// isDrained excludes a server that was removed without a drain.
func (m *Member) isDrained() bool {
	return m.State == StateDraining || m.State == StateLeft && m.LossNumber == 0
}

// trackDrain updates previousDrain and drainCancellation after the entry's record has replaced previous.
func (e *memberEntry) trackDrain(previous Member) {
	switch {
	case e.State != StateActive:
		e.previousDrain = nil
	case e.BootID == previous.BootID:
		if previous.isDrained() {
			e.drainCancellation = &memberEntry{Member: e.Member}
		}
	case previous.BootID != 0 && previous.isDrained():
		e.previousDrain = &memberEntry{Member: previous}
	default:
		e.previousDrain = nil
	}
}

// reportEarlierDrain sends peer the drain or cancellation that an earlier process of it has announced.
func (o *Overlay) reportEarlierDrain(session *transport.Session, peer *memberEntry) {
	for _, earlier := range []*memberEntry{peer.drainCancellation, peer.previousDrain} {
		if earlier != nil && earlier.BootID != peer.BootID {
			o.sendMember(session, earlier)
		}
	}
}

// resumeDrain starts a drain if reported, a record of this server, has one that is newer than every known active record.
func (o *Overlay) resumeDrain(reported Member) {
	isUnstored := o.storedVersion != 0 && reported.Version > o.storedVersion && reported.BootID != o.self.BootID
	if isUnstored && reported.State == StateActive {
		o.storedVersion = reported.Version
	}
	// Before protocol version 3, a removal has no LossNumber.
	if isUnstored && reported.isDrained() && o.self.State == StateActive && o.ClusterVersion() >= wire.ProtocolVersion3 {
		o.env.Logger.Warn("resuming a drain that the disk has not stored")
		o.SetState(StateDraining)
	}
}
