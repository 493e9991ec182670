package overlay

import (
	"ringtalk/internal/network/transport"
)

// A server whose disk is full or stalled cannot store a drain or its cancellation, and an old disk lacks them. So the peers
// report the last record of its previous process, and it follows the newest one.

// isDrained excludes a server that was removed without a drain.
func (m *Member) isDrained() bool {
	return m.State == StateDraining || m.State == StateLeft && m.LossNumber == 0
}

// reportPreviousProcess sends peer the last record that its previous process has announced.
func (o *Overlay) reportPreviousProcess(session *transport.Session, peer *memberEntry) {
	if earlier := peer.previousProcess; earlier != nil {
		o.sendMember(session, earlier)
	}
}

// IgnoreEarlierStates keeps the records of earlier processes from changing this server's state from now on.
func (o *Overlay) IgnoreEarlierStates() { o.storedVersion = 0 }

// followEarlierState resumes or cancels a drain if reported is the newest known record of an earlier process of this server.
func (o *Overlay) followEarlierState(reported Member) {
	if o.storedVersion == 0 || reported.Version <= o.storedVersion || reported.BootID == o.self.BootID {
		return
	}
	isDrained := reported.isDrained()
	isInService := reported.State != StateDraining && reported.State != StateLeft
	switch {
	case isDrained && o.self.State == StateActive:
		o.env.Logger.Warn("resuming a drain that the disk has not stored")
		o.SetState(StateDraining)
	case isInService && o.self.isDrained():
		o.env.Logger.Warn("cancelling a drain whose cancellation the disk has not stored")
		o.SetState(StateActive)
	}
	if isDrained || isInService {
		o.storedVersion = reported.Version
	}
}
