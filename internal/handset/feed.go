package handset

import (
	"net/netip"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/feed"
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
	// remainder is a buffer of receiveDelivery.
	remainder wire.FrameBatch
}

// FeedOutput takes what a Feed has for one handset. Its methods must not use the handset.
type FeedOutput interface {
	// ExpectBurst says that the floor of a joined group is about to be granted.
	ExpectBurst(group string)
	// WriteFrames replaces Config.OnFrame. It must not retain batch.
	WriteFrames(group string, batch *wire.FrameBatch)
	// Flush follows the frames and the burst's events of one delivery.
	Flush()
	// Activate makes the handset's driver advance it.
	Activate()
}

// feedMembership is a handset's part in a Feed. The zero value is none.
type feedMembership struct {
	*Feed
	index  uint32
	output FeedOutput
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

// AddHandset adds h before its first Advance, in place of its bootstrap addresses.
func (f *Feed) AddHandset(h *Handset, output FeedOutput) {
	f.lastIndex++
	f.members[f.lastIndex], h.feed = h, feedMembership{f, f.lastIndex, output}
	h.pool.Pin(f.server, f.address)
}

// RemoveHandset has no effect unless h was added.
func (f *Feed) RemoveHandset(h *Handset) { delete(f.members, h.feed.index) }

func (f *Feed) buildRoute() *wire.Route {
	return &wire.Route{Delegated: true, Parents: []*wire.Parent{{Id: f.server.Bytes(), Address: f.address.String()}}}
}

// Deliver passes delivery to its listeners. now is the time of their clock.
func (f *Feed) Deliver(now clock.Time, delivery *feed.Delivery) {
	for _, listener := range delivery.Listeners {
		h := f.members[listener.Index]
		if h == nil {
			continue
		}
		switch c := h.findCall(delivery.Batch.Group); {
		case c == nil || c.hasLeft():
		case delivery.Kind == feed.KindImminentGrant:
			h.feed.output.ExpectBurst(c.name)
		case string(delivery.Batch.Talker) != h.name:
			h.env.Scheduler.SetTime(now)
			deadline := h.env.Scheduler.NextDeadline()
			c.receiveDelivery(delivery, listener.IsStandby)
			h.feed.output.Flush()
			// Most batches arm no timer, and then the rest of the handset's memory stays out of the cache.
			if h.env.Scheduler.NextDeadline() < deadline {
				h.feed.output.Activate()
			}
		}
	}
}

func (c *call) receiveDelivery(delivery *feed.Delivery, isStandby bool) {
	batch, cursor := &delivery.Batch, &c.cursor
	if batch.Token < cursor.token {
		return
	}
	if batch.Token <= c.output.confirmedToken { // The user has had the end from another gateway.
		if delivery.Kind == feed.KindLastFrames {
			c.endFeedBurst(0)
		}
		return
	}
	if len(batch.Frames) > 0 || batch.Flags&wire.BatchEndsBurst != 0 {
		c.handset.recordings.ObserveBatch(c.handset.feed.server, batch)
	}
	if batch.Token > cursor.token {
		c.endFeedBurst(0) // The server suspends a subscription while it checks the membership again.
		// A user with another gateway may be playing the burst, and would skip the frames that this one omits.
		if cursor.token, cursor.nextSequence = batch.Token, 0; c.handset.recordings.IsTracking() {
			cursor.nextSequence = cursor.selectFirstSequence(batch)
		}
	}
	if !cursor.isPlaying && len(batch.Frames) > 0 && batch.EndSequence() > cursor.nextSequence {
		cursor.isPlaying = true
		c.StartBurst(batch)
	}
	if !isStandby && !c.hasLeft() && len(batch.Frames) > 0 && batch.EndSequence() > cursor.nextSequence {
		c.writeNewFrames(batch)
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

func (c *call) writeNewFrames(batch *wire.FrameBatch) {
	h := c.handset
	if skippedCount := int(c.cursor.nextSequence) - int(batch.FirstSequence); skippedCount > 0 {
		remainder := &h.feed.remainder
		*remainder = *batch
		remainder.FirstSequence, remainder.Frames = c.cursor.nextSequence, batch.Frames[skippedCount:]
		batch = remainder
	}
	c.cursor.nextSequence = batch.EndSequence()
	if !h.config.ReportsPlayout {
		for range batch.Frames {
			h.recordings.ObservePlayout(c.group, batch.Token)
		}
	}
	h.feed.output.WriteFrames(c.name, batch)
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
		c.handset.deliverEvents()
	}
}
