package handset

import (
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/feed"
	"ringtalk/internal/media/subscription"
)

// Feed is the link between the handsets on one event loop of a gateway and that gateway's own server. The server is
// their only parent, and puts each burst in order, so they neither buffer nor repair frames. It belongs to that loop.
type Feed struct {
	key     uint64
	server  wire.ID
	address netip.AddrPort
	members map[uint32]*Handset
	// lastIndex only increases, because the server may still have the subscriptions of a removed handset.
	lastIndex uint32
}

// feedMembership is a handset's part in a Feed. The zero value is none.
type feedMembership struct {
	*Feed
	index uint32
	// activate updates the handset's clock, and makes its driver advance it afterwards. It returns false, and does
	// nothing, if the handset is not running.
	activate func() bool
}

// feedCursor is how far a call has got in the bursts of its Feed.
type feedCursor struct {
	joinedAt     clock.Time
	token        uint64
	nextSequence uint32
	isPlaying    bool
}

// NewFeed returns a Feed without handsets. key is the one for which the server delivers to it.
func NewFeed(key uint64, server wire.ID, address netip.AddrPort) *Feed {
	return &Feed{key: key, server: server, address: address, members: map[uint32]*Handset{}}
}

// AddHandset adds h before its first Advance, in place of its bootstrap addresses. See feedMembership for activate.
func (f *Feed) AddHandset(h *Handset, activate func() bool) {
	f.lastIndex++
	f.members[f.lastIndex], h.feed = h, feedMembership{f, f.lastIndex, activate}
	h.pool.Pin(f.server, f.address)
}

// RemoveHandset has no effect unless h was added.
func (f *Feed) RemoveHandset(h *Handset) { delete(f.members, h.feed.index) }

func (f *Feed) buildRoute() *wire.Route {
	return &wire.Route{Delegated: true, Parents: []*wire.Parent{{Id: f.server.Bytes(), Address: f.address.String()}}}
}

// Deliver implements feed.Output.
func (f *Feed) Deliver(delivery *feed.Delivery) {
	for _, listener := range delivery.Listeners {
		h := f.members[listener.Index]
		if h == nil {
			continue
		}
		switch c := h.findCall(delivery.Batch.Group); {
		case c == nil || c.hasLeft():
		case delivery.Kind == feed.KindImminentGrant:
			h.remoteUser.ExpectBurst(c.name)
		case string(delivery.Batch.Talker) != h.name && h.feed.activate():
			c.receiveDelivery(delivery, listener.IsStandby)
		}
	}
}

func (c *call) receiveDelivery(delivery *feed.Delivery, isStandby bool) {
	batch, cursor := &delivery.Batch, &c.cursor
	if batch.Token < cursor.token {
		return
	}
	if len(batch.Frames) > 0 || batch.Flags&wire.BatchEndsBurst != 0 {
		c.handset.recordings.ObserveBatch(c.handset.feed.server, batch)
	}
	if batch.Token > cursor.token {
		c.endFeedBurst(0) // The server suspends a subscription while it checks the membership again.
		cursor.token, cursor.nextSequence = batch.Token, cursor.selectFirstSequence(batch)
	}
	if !cursor.isPlaying && len(batch.Frames) > 0 && batch.EndSequence() > cursor.nextSequence {
		cursor.isPlaying = true
		c.StartBurst(batch)
	}
	for index := range batch.Frames {
		frame := subscription.Slot{Frame: batch.Frames[index], Sequence: batch.FirstSequence + uint32(index)}
		if !isStandby && !c.hasLeft() && frame.Sequence >= cursor.nextSequence {
			cursor.nextSequence = frame.Sequence + 1
			c.PlayFrame(batch.Token, &frame)
		}
	}
	if delivery.Kind != feed.KindLastFrames {
		return
	}
	if batch.Flags&wire.BatchEndsBurst != 0 {
		c.endFeedBurst(int(batch.EndSequence()))
	} else {
		c.endFeedBurst(0)
	}
}

// selectFirstSequence keeps a late entrant from starting with frames that are about to expire, which would leave its
// jitter buffer no slack.
func (c *feedCursor) selectFirstSequence(batch *wire.FrameBatch) uint32 {
	if batch.FirstSequence == 0 || len(batch.Frames) == 0 {
		return 0
	}
	burstStart := batch.Frames[0].Capture.Add(-time.Duration(batch.FirstSequence) * wire.FrameDuration)
	if burstStart >= c.joinedAt {
		return 0
	}
	return batch.EndSequence() - 1
}

func (c *call) endFeedBurst(frameCount int) {
	if c.cursor.isPlaying {
		c.cursor.isPlaying = false
		c.EndBurst(c.cursor.token, frameCount)
	}
}
