package overlay

// This file maintains the fields of Member that describe lost recordings.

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

// AnnounceDoubleLoss raises this server's DoubleLossAtS to unixSeconds.
func (o *Overlay) AnnounceDoubleLoss(unixSeconds uint64) {
	if member := o.self.Member; unixSeconds > member.DoubleLossAtS {
		member.DoubleLossAtS = unixSeconds
		o.announceSelf(member)
		o.queueNotification(o.self.ID)
	}
}

func (o *Overlay) computeNextLossNumber() (lossNumber uint64) {
	lossNumber = uint64(max(o.GetRingTime().Unix(), 0))
	for _, entry := range o.ring {
		lossNumber = max(lossNumber, entry.LossNumber+1, entry.RepairedLossNumber+1)
	}
	return lossNumber
}
