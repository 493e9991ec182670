package overlay

import "ringtalk/internal/base/wire"

// A server whose disk is full or stalled cannot store its drain, so its peers report that drain to its next process.

// isDrained excludes a server that was removed without a drain.
func (m *Member) isDrained() bool {
	return m.State == StateDraining || m.State == StateLeft && m.LossNumber == 0
}

// trackDrain updates previousDrain after the entry's record has replaced previous.
func (e *memberEntry) trackDrain(previous Member) {
	switch {
	case e.State != StateActive:
		e.previousDrain = nil
	case e.BootID == previous.BootID:
	case previous.BootID != 0 && previous.isDrained():
		e.previousDrain = &memberEntry{Member: previous}
	default:
		e.previousDrain = nil
	}
}

// resumeDrain starts a drain if reported, a record of this server, has one that is newer than the stored record.
func (o *Overlay) resumeDrain(reported Member) {
	isUnstored := o.storedVersion != 0 && reported.Version > o.storedVersion && reported.BootID != o.self.BootID
	// Before protocol version 3, a removal has no LossNumber.
	if isUnstored && reported.isDrained() && o.self.State == StateActive && o.ClusterVersion() >= wire.ProtocolVersion3 {
		o.env.Logger.Warn("resuming a drain that the disk has not stored")
		o.SetState(StateDraining)
	}
}
