package overlay

import (
	"errors"
	"fmt"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// A server's name must belong to one process with one history, or its replicas vote twice. Its peers
// enforce that: the process that answers at the known address keeps the name.

// The reasons for which a process must exit. OnConflict wraps them.
var (
	ErrDuplicateServer = errors.New("another process runs under this server's name")
	// ErrOutdatedProcess means that the disk may lack acknowledged writes, whatever its lineage says.
	ErrOutdatedProcess = errors.New("this process has been overtaken by a later state of the server")
)

const (
	// maxRefusedProcessCount bounds the boot IDs that a link remembers.
	maxRefusedProcessCount = 16
	// pingSequenceWindow exceeds the number of pings between two compared sequence numbers of one process.
	// Those of different processes have random origins, and so are further apart.
	pingSequenceWindow = 1 << 32
)

// processes is what a link knows about the processes that have used the peer's name.
type processes struct {
	// answeringBootID is the latest process that answered at the peer's address.
	answeringBootID uint64
	claim           claim
	refused         []*wire.OverlayConflict
}

// claim is an announcement by another process than the known one. The known one refutes it by answering a
// ping after sequence.
type claim struct {
	bootID, knownBootID, sequence uint64
	session                       *transport.Session
}

type conflictState struct {
	conflict         error
	conflictObserver func(error)
}

// OnConflict sets the observer that runs once if this process must exit. IsJoined is false from then on.
func (o *Overlay) OnConflict(observer func(error)) { o.conflictObserver = observer }

func (o *Overlay) reportConflict(err error) {
	if o.conflict == nil {
		o.conflict = err
		if o.conflictObserver != nil {
			o.conflictObserver(err)
		}
	}
}

func (o *Overlay) handleConflict(session *transport.Session, notice *wire.OverlayConflict) {
	switch peer := session.Peer().Name; {
	case notice.BootId != o.self.BootID:
	case notice.IsOutdated:
		o.reportConflict(fmt.Errorf("%w: server %q has since known another process of %q, at %s",
			ErrOutdatedProcess, peer, o.self.Name, notice.Address))
	default:
		o.reportConflict(fmt.Errorf("%w: server %q reaches %q at %s; stop that process first, or create a new server instead of a copy",
			ErrDuplicateServer, peer, o.self.Name, notice.Address))
	}
}

// admitAnnouncement reports whether the record that a server sends of itself may be merged. A new
// process at a new address is disconnected until the known address has stopped answering.
func (o *Overlay) admitAnnouncement(session *transport.Session, announced Member) bool {
	known := o.members[announced.ID]
	if known == nil || known == o.self || known.BootID == 0 || known.BootID == announced.BootID {
		return true
	}
	_, link := o.routeMessage(announced.ID)
	if !link.admitProcess(session, announced.BootID) {
		return false
	}
	if session == link.outbound || link.answeringBootID == announced.BootID {
		return true
	}
	if link.claim.bootID != announced.BootID {
		link.claim = claim{bootID: announced.BootID, knownBootID: known.BootID, sequence: o.pingSequence}
	}
	link.claim.session = session
	// A restart is admitted at once, unless a copy has used this address before. Its service manager restarts it.
	hasCopy := slices.ContainsFunc(link.refused, func(notice *wire.OverlayConflict) bool { return !notice.IsOutdated })
	if announced.Address == known.Address && !hasCopy || !known.Address.IsValid() || link.isDown {
		return true
	}
	o.Suspect(announced.ID)
	session.Close()
	return false
}

// admitProcess reports whether the process with bootID may use session, and otherwise tells it why not.
func (l *link) admitProcess(session *transport.Session, bootID uint64) bool {
	index := slices.IndexFunc(l.refused, func(notice *wire.OverlayConflict) bool { return notice.BootId == bootID })
	if index < 0 {
		return true
	}
	session.SendProto(wire.KindOverlayConflict, l.refused[index])
	if session == l.outbound {
		l.closeOutbound()
	}
	session.Close()
	return false
}

func (l *link) refuseProcess(bootID uint64, isOutdated bool) {
	notice := &wire.OverlayConflict{
		BootId: bootID, IsOutdated: isOutdated, Address: l.outbound.RemoteAddress().String(),
	}
	l.refused = append(l.refused[max(len(l.refused)+1-maxRefusedProcessCount, 0):], notice)
}

// admitPing reports whether ping may be processed. It detects a process that has been reverted with its
// memory, this one or the sender, and learns which process answers at the peer's address.
func (o *Overlay) admitPing(link *link, session *transport.Session, ping *wire.OverlayPing) bool {
	if isLaterSequence(ping.EchoedSequence, o.pingSequence) {
		o.reportConflict(fmt.Errorf("%w: server %q has received pings that it has not sent, as after the revert of a virtual machine",
			ErrOutdatedProcess, session.Peer().Name))
		return false
	}
	if !link.admitProcess(session, ping.BootId) {
		return false
	}
	if session != link.outbound || ping.BootId == 0 {
		return true
	}
	if link.answeringBootID != 0 && link.answeringBootID != ping.BootId {
		link.refuseProcess(link.answeringBootID, true)
	}
	link.answeringBootID = ping.BootId
	if refuted := link.claim; refuted.bootID != 0 && isLaterSequence(ping.EchoedSequence, refuted.sequence) {
		link.claim = claim{}
		if ping.BootId == refuted.knownBootID {
			o.env.Logger.Warn("refusing a second process of a server",
				"peer", session.Peer().Name, "source", refuted.session.RemoteAddress())
			link.refuseProcess(refuted.bootID, false)
			link.admitProcess(refuted.session, refuted.bootID)
		}
	}
	return true
}

func isLaterSequence(sequence, reference uint64) bool {
	return sequence > reference && sequence-reference < pingSequenceWindow
}

// closeSessionsOf makes a process that has been replaced at another address announce itself again,
// should it still run.
func (o *Overlay) closeSessionsOf(id wire.ID) {
	o.endpoint.CloseSessions(func(peer identity.Identity) bool { return peer.ID == id })
}
