package handset

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// nominalChildBitRate is the uplink per child until a burst has shown the group's own rate.
	nominalChildBitRate = 56_000
	// datagramOverhead is the IP, UDP and session headers of one datagram, in bytes.
	datagramOverhead = 60
	// maxChildSessionCount leaves capacity for children that are arriving or leaving.
	maxChildSessionCount = 4 * wire.MaxRelayChildren
	budgetWindow         = time.Second
	rateMargin           = 150 * time.Millisecond
)

// relayRole forwards one group's frames to the children that the server names in each bundle. It
// keeps no frames: a child repairs its losses at the server.
type relayRole struct {
	isSuspended bool
	config      RelayConfig
	// call is the group to which the uplink budget is offered, or nil.
	call *call
	// previousCall is still served until departureEnd.
	previousCall *call
	departureEnd clock.Time
	// previousBitRate is the budget that SetRelay last replaced. It too applies until departureEnd.
	previousBitRate int
	sentBits        clock.WindowLimit

	children     map[wire.ID]*transport.Session
	childBitRate int
	// windowBits is the uplink that one child has used in the budgetWindow before windowEnd.
	windowEnd  clock.Time
	windowBits int

	bundle  wire.RelayBundle
	message []byte
	filter  func(message []byte, forward func([]byte))
}

// SetRelay changes the relay budget. Children beyond the new one return to a server without a gap.
func (h *Handset) SetRelay(config RelayConfig) {
	h.config.Relay = config
	if h.relay.isSuspended {
		config = RelayConfig{}
	}
	h.relay.config, h.relay.previousBitRate = config, h.relay.config.UplinkBitsPerSecond
	h.endpoint.SetAcceptInbound(config.UplinkBitsPerSecond > 0)
	if h.relay.call != nil {
		h.relay.announceCapacity()
	}
	h.assignRelayCall()
}

// SuspendRelay withdraws or restores the offer of SetRelay, for a handset that other handsets cannot reach.
func (h *Handset) SuspendRelay(isSuspended bool) {
	if h.relay.isSuspended != isSuspended {
		h.relay.isSuspended = isSuspended
		h.SetRelay(h.config.Relay)
	}
}

// SetRelayFilter passes each message for a child through filter, for fault injection. The filter
// owns message, and may call forward any number of times, also later.
func (h *Handset) SetRelayFilter(filter func(message []byte, forward func([]byte))) {
	h.relay.filter = filter
}

// assignRelayCall offers the uplink to the first group that uses relays, and keeps it there.
func (h *Handset) assignRelayCall() {
	isEligible := func(candidate *call) bool {
		return h.relay.config.UplinkBitsPerSecond > 0 &&
			!candidate.hasLeft() && candidate.subscription.Route().GetUsesRelays()
	}
	if h.relay.call != nil && !isEligible(h.relay.call) {
		h.relay.announceCapacity()
		h.relay.call = nil
	}
	if index := slices.IndexFunc(h.calls, isEligible); index >= 0 && h.relay.call == nil {
		h.relay.call, h.relay.childBitRate = h.calls[index], nominalChildBitRate
		h.relay.call.subscription.Refresh()
	}
}

// announceCapacity tells the server of a changed capacity. The old one is served meanwhile.
func (r *relayRole) announceCapacity() {
	r.previousCall, r.departureEnd = r.call, r.call.getTime().Add(relayDepartureTime)
	r.call.subscription.Refresh()
}

func (r *relayRole) isDeparting(c *call) bool {
	return c == r.previousCall && c.getTime() < r.departureEnd
}

func (r *relayRole) getCapacity(c *call) int {
	if c != r.call {
		return 0
	}
	return min(r.config.UplinkBitsPerSecond/r.childBitRate, wire.MaxRelayChildren)
}

// handleRelayIntroduction is the relay's half of a simultaneous open. The child's is its handshake.
func (h *Handset) handleRelayIntroduction(_ *transport.Session, introduction *wire.RelayIntroduction) {
	address, err := netip.ParseAddrPort(introduction.Address)
	if c := h.relay.call; err == nil && c != nil && c.group == wire.ParseID(introduction.Group) {
		h.endpoint.OpenPath(address)
	}
}

// acceptChild answers a child's reachability check.
func (r *relayRole) acceptChild(session *transport.Session, c *call) {
	maps.DeleteFunc(r.children, func(_ wire.ID, child *transport.Session) bool { return child.IsClosed() })
	if c != r.call || len(r.children) >= maxChildSessionCount && r.children[session.Peer().ID] == nil {
		return
	}
	if r.children == nil {
		r.children = map[wire.ID]*transport.Session{}
	}
	r.children[session.Peer().ID] = session
	session.SendProto(wire.KindRelayProbe, &wire.RelayProbe{Group: c.group.Bytes(), IsReply: true})
}

func (h *Handset) handleRelayBundle(session *transport.Session, message []byte) {
	r := &h.relay
	if err := r.bundle.Parse(message); err != nil {
		h.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	for index, tag := range r.bundle.Tags {
		if child := r.children[tag.Child]; child != nil {
			single := wire.RelayBundle{Tags: r.bundle.Tags[index : index+1], Batch: r.bundle.Batch}
			r.message = single.Append(r.message[:0])
			h.forwardToChild(child, r.message)
		}
	}
	r.measureChildRate(h.env.Scheduler.Now(), len(r.message))
	h.handleFrames(session, r.bundle.Batch)
}

func (h *Handset) forwardToChild(child *transport.Session, message []byte) {
	// A child requests from its server what exceeds the budget, until measureChildRate has released enough children.
	r, now, limit := &h.relay, h.env.Scheduler.Now(), h.relay.config.UplinkBitsPerSecond
	if now < r.departureEnd {
		limit = max(limit, r.previousBitRate)
	}
	if !r.sentBits.TryAdd(now, 8*(len(message)+datagramOverhead), limit) {
		return
	}
	h.stats.RelayDatagramsSent++
	h.stats.RelayBytesSent += uint64(len(message) + datagramOverhead)
	if h.relay.filter == nil {
		child.Send(wire.KindRelayedFrames, message)
		return
	}
	h.relay.filter(slices.Clone(message), func(filtered []byte) { child.Send(wire.KindRelayedFrames, filtered) })
}

// measureChildRate lowers the capacity as soon as the group's frames are too large for the budget.
func (r *relayRole) measureChildRate(now clock.Time, messageSize int) {
	if now >= r.windowEnd {
		r.windowEnd, r.windowBits = now.Add(budgetWindow), 0
	}
	r.windowBits += 8 * (messageSize + datagramOverhead)
	// The margin keeps batches that jitter has brought together from counting as a higher rate.
	elapsed := min(budgetWindow-r.windowEnd.Sub(now)+rateMargin, budgetWindow)
	if bitRate := int(float64(r.windowBits) / elapsed.Seconds()); r.call != nil && bitRate > r.childBitRate {
		previousCapacity := r.getCapacity(r.call)
		if r.childBitRate = bitRate; r.getCapacity(r.call) < previousCapacity {
			r.announceCapacity()
		}
	}
}
