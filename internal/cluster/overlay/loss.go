package overlay

import (
	"cmp"
	"slices"

	"ringtalk/internal/base/wire"
)

// This file maintains the fields of Member that describe lost recordings. Servers before protocol version 3 discard them.

// AnnounceRepairedLoss raises this server's RepairedLossNumber to lossNumber.
func (o *Overlay) AnnounceRepairedLoss(lossNumber uint64) {
	if member := o.self.Member; lossNumber > member.RepairedLossNumber {
		member.RepairedLossNumber = lossNumber
		o.announceSelf(member)
		o.queueNotification(o.self.ID)
	}
}

// AnnounceAwaitsCopies sets this server's AwaitsCopies.
func (o *Overlay) AnnounceAwaitsCopies(awaitsCopies bool) {
	if member := o.self.Member; awaitsCopies != member.AwaitsCopies {
		member.AwaitsCopies = awaitsCopies
		o.announceSelf(member)
		o.queueNotification(o.self.ID)
	}
}

func (o *Overlay) computeNextLossNumber() (lossNumber uint64) {
	for _, entry := range o.ring {
		lossNumber = max(lossNumber, entry.LossNumber+1, entry.RepairedLossNumber+1)
	}
	return lossNumber
}

func (m *Member) discardsLossFields() bool {
	return m.State != StateLeft && m.BootID != 0 && m.ProtocolVersion() < wire.ProtocolVersion3
}

func (o *Overlay) mayDiscardLossFields() bool {
	return slices.ContainsFunc(o.ring, func(entry *memberEntry) bool { return entry.discardsLossFields() })
}

// restoreLossFields completes member, which supersedes known, if an earlier release may have written or forwarded it.
// A departure counts as a loss unless this server has seen the drain.
func (o *Overlay) restoreLossFields(known, member Member) Member {
	mayLackLoss := member.State == StateLeft && member.LossNumber == 0 && known.BootID != 0
	mayLackRepair := member.RepairedLossNumber < known.RepairedLossNumber
	if !mayLackLoss && !mayLackRepair || !o.mayDiscardLossFields() {
		return member
	}
	member.RepairedLossNumber = max(member.RepairedLossNumber, known.RepairedLossNumber)
	if mayLackLoss && known.State == StateLeft {
		member.LossNumber = known.LossNumber
	} else if mayLackLoss && (known.State != StateDraining || known.IsFailed) {
		member.LossNumber = o.computeNextLossNumber()
	}
	return member
}

// compareLossFields orders two copies of one departure, of which an earlier release may have forwarded one.
func compareLossFields(a, b Member) int { return cmp.Compare(a.LossNumber, b.LossNumber) }

// republishLossFields sends the losses to a server that was just upgraded. After the last upgrade it gives the records
// new versions, since the digest omits the fields.
func (o *Overlay) republishLossFields(upgraded wire.ID) {
	isLastUpgrade := !o.mayDiscardLossFields()
	for _, entry := range o.ring {
		switch member, link := entry.Member, o.links[upgraded]; {
		case entry == o.self || member.LossNumber == 0:
		case isLastUpgrade:
			member.Version += member.LossNumber // Servers may have assigned different numbers, of which the highest must win.
			o.queueMember(o.mergeMember(member, false))
		case link != nil && o.selectSession(link) != nil:
			o.sendMember(o.selectSession(link), entry)
		}
	}
	if isLastUpgrade && (o.self.RepairedLossNumber != 0 || o.self.AwaitsCopies) {
		o.requireVersionAbove(o.self.Version)
	}
}
