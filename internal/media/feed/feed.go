// Package feed carries audio from a server's forwarder to the pages of its own gateway. It needs no datagram, so
// nothing is lost, reordered or repeated on the way, and all clocks are the same.
package feed

import "ringtalk/internal/base/wire"

// Kind says what a Delivery tells its listeners.
type Kind uint8

// The values of Kind.
const (
	// KindFrames has the next frames of a burst. The first one of a burst starts it.
	KindFrames Kind = iota
	// KindLastFrames also ends the burst. It may have no frames, and has wire.BatchEndsBurst only if the talker has
	// stated the end.
	KindLastFrames
	// KindImminentGrant says that the floor is about to be granted. Its batch has only the group.
	KindImminentGrant
)

// Listener is a handset that the forwarder has authorized for a Delivery.
type Listener struct {
	// Index is the handset's wire.Subscribe.FeedIndex.
	Index uint32
	// IsStandby says that it takes only the start and the end of the burst.
	IsStandby bool
}

// Delivery is one batch of a group for the handsets of one event loop. A listener's deliveries follow the order of
// the burst. They overlap only when its subscription rises, since that repeats the frames which can still play.
type Delivery struct {
	Kind      Kind
	Batch     wire.FrameBatch
	Listeners []Listener
}

// Output takes the deliveries of one event loop. It must neither block nor retain its argument.
type Output func(*Delivery)
