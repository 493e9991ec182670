package overlay

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// A detour carries all datagrams between two servers through a third, the intermediary, while their direct path fails.
// No layer above the transport notices it, except as a longer round trip. Both legs are direct, so no datagram loops.

const (
	// directReplyCount is how many consecutive direct round trips end a detour. A very lossy path rarely has them.
	directReplyCount = 3
	// detourSilenceLimit is how long the detour to a peer that is down may deliver nothing.
	detourSilenceLimit = time.Second
	// returnAllowance is how long the handshake with a server that has returned may take.
	returnAllowance = handshakeTimeout
	// forwardingTimeout is how long after its latest datagram a detour counts as in use. It spans several heartbeats.
	forwardingTimeout = 5 * time.Second
	// detourDrainTime is how long after the end of a detour the peer may still use it.
	detourDrainTime = time.Second
)

// detour is the state of one link's detour.
type detour struct {
	// intermediary is nil while the link's datagrams go directly.
	intermediary *link
	address      netip.AddrPort
	receivedAt   clock.Time
	// directConfirmedAt is when direct round trips last ended a detour, or zero.
	directConfirmedAt clock.Time
	nextDirectProbeAt clock.Time
	directReplyCount  int
	searchCount       int
	// searchStartedAt is when the peer was last declared down. firstReplyAt is the first answer to a probe since, or zero.
	searchStartedAt, firstReplyAt clock.Time
	// forwardedAt has the time of the peer's latest datagram for each other server.
	forwardedAt map[wire.ID]clock.Time
	detourSplitter
}

// CarriesOnlyMajority reports whether this server is the intermediary of two voters whose range has no
// majority without their link.
func (o *Overlay) CarriesOnlyMajority() bool {
	isCarried := map[[2]wire.ID]bool{}
	for _, source := range o.linkList {
		for target, forwardedAt := range source.detour.forwardedAt {
			if o.env.Scheduler.Since(forwardedAt) < forwardingTimeout {
				isCarried[[2]wire.ID{source.id, target}] = true
			}
		}
	}
	for rangeID := 0; rangeID < o.RangeCount() && len(isCarried) > 0; rangeID++ {
		voters := slices.DeleteFunc(slices.Clone(o.LocateRange(wire.RangeID(rangeID)).ListVoters()), func(voter wire.ID) bool { return !o.IsAlive(voter) })
		if len(voters) == 2 && (isCarried[[2]wire.ID{voters[0], voters[1]}] || isCarried[[2]wire.ID{voters[1], voters[0]}]) {
			return true
		}
	}
	return false
}

func (d *detour) noteForwarding(target wire.ID, now clock.Time) {
	if d.forwardedAt == nil {
		d.forwardedAt = map[wire.ID]clock.Time{}
	}
	d.forwardedAt[target] = now
}

// DisableDetours lets a test fail one link as if no intermediary existed.
func (o *Overlay) DisableDetours() { o.areDetoursDisabled = true }

// searchDetour probes a peer that is down through two other servers: one in a third site, and one in any. Successive
// calls try all.
func (o *Overlay) searchDetour(target *link) {
	entry := o.members[target.id]
	if o.areDetoursDisabled || o.clusterVersion < wire.ProtocolVersion5 || entry == nil || entry.State == StateLeft {
		return
	}
	var thirdSiteLinks, otherLinks []*link
	for _, candidate := range o.linkList {
		switch member := o.members[candidate.id]; {
		case member == nil || o.findDirectSession(candidate) == nil:
		case member.Site != entry.Site && member.Site != o.self.Site:
			thirdSiteLinks = append(thirdSiteLinks, candidate)
		default:
			otherLinks = append(otherLinks, candidate)
		}
	}
	// The other sites are tried later, because a failed link between two sites separates all of their servers.
	if len(thirdSiteLinks) > 0 && target.detour.searchCount == 0 {
		otherLinks = nil
	}
	for _, candidates := range [][]*link{thirdSiteLinks, otherLinks} {
		if len(candidates) > 0 {
			// The offset spreads the detours over the intermediaries, and is the same at both ends.
			offset := int(target.id[0] ^ o.self.ID[0])
			o.sendThrough(candidates[(offset+target.detour.searchCount)%len(candidates)],
				encodeDetourMessage(detourProbe, o.self.ID, target.id))
		}
	}
	target.detour.searchCount++
}

// findDirectSession returns nil unless link, which may be nil, leads to a live peer without a detour.
func (o *Overlay) findDirectSession(link *link) *transport.Session {
	if link == nil || link.isDown || link.detour.intermediary != nil {
		return nil
	}
	return o.selectSession(link)
}

func (o *Overlay) sendThrough(next *link, message []byte) {
	if session := o.findDirectSession(next); session != nil {
		session.Send(wire.KindOverlayDetour, message)
	}
}

func (o *Overlay) handleDetourMessage(session *transport.Session, payload []byte) {
	message, isValid := decodeDetourMessage(payload)
	if !isValid {
		o.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	sender := o.links[session.Peer().ID]
	if message.target != o.self.ID {
		if message.source != session.Peer().ID {
			return
		}
		// A datagram keeps its leg dialed and in use. A probe must not, or else every server would come to probe a failed one.
		if message.data != nil {
			o.routeMessage(message.target)
			if sender != nil && o.links[message.target] != nil {
				sender.detour.noteForwarding(message.target, o.env.Scheduler.Now())
			}
		}
		o.sendThrough(o.links[message.target], payload)
		return
	}
	entry := o.members[message.source]
	if sender == nil || entry == nil || entry == o.self || !entry.Address.IsValid() {
		return
	}
	switch message.messageType {
	case detourProbe:
		o.sendThrough(sender, encodeDetourMessage(detourProbeReply, o.self.ID, message.source))
	case detourProbeReply:
		if source := o.links[message.source]; source != nil && source.isDown {
			o.handleProbeReply(source, sender, entry.Address)
		}
	case directProbe:
		session.SendDirectly(wire.KindOverlayDetour, encodeDetourMessage(directProbeReply, o.self.ID, message.source))
		if sender.detour.directReplyCount == 0 {
			sender.detour.nextDirectProbeAt = 0 // Both ends should end their detours together.
		}
	case directProbeReply:
		o.handleDirectReply(sender)
	default:
		o.receiveDetouredDatagram(o.getOrCreateLink(message.source), sender, entry.Address, message)
	}
}

// handleProbeReply starts a detour at once if source has only just failed. A later reply usually means that the server
// itself has returned, so the direct path first gets returnAllowance to recover.
func (o *Overlay) handleProbeReply(source, intermediary *link, address netip.AddrPort) {
	state, now := &source.detour, o.env.Scheduler.Now()
	state.firstReplyAt = cmp.Or(state.firstReplyAt, now)
	isLinkAtFault := now.Sub(state.searchStartedAt) < returnAllowance || now.Sub(state.firstReplyAt) >= returnAllowance
	if isLinkAtFault && o.tryStartDetour(source, intermediary, address) {
		o.sendPing(source, o.selectSession(source), true)
	}
}

// receiveDetouredDatagram also makes the answers take the same path.
func (o *Overlay) receiveDetouredDatagram(source, intermediary *link, address netip.AddrPort, message detourMessage) {
	state, now := &source.detour, o.env.Scheduler.Now()
	isDraining := state.directConfirmedAt != 0 && now.Sub(state.directConfirmedAt) < detourDrainTime
	if state.intermediary == nil && !isDraining {
		o.tryStartDetour(source, intermediary, address)
	}
	if state.receivedAt = now; source.outbound == nil {
		source.lastUsedAt = now // maintainLinks ends the detour of an unused link.
	}
	if datagram := state.joinParts(message); datagram != nil {
		o.endpoint.HandleDetouredDatagram(address, datagram)
	}
}

func (o *Overlay) tryStartDetour(target, intermediary *link, address netip.AddrPort) bool {
	if target == intermediary || o.findDirectSession(intermediary) == nil {
		return false
	}
	state := &target.detour
	if state.intermediary == nil {
		o.stats.DetoursStarted++
		o.env.Logger.Info("detour started", "peer", o.getLinkName(target), "intermediary", o.getLinkName(intermediary))
	}
	o.endpoint.SetDetour(state.address, nil)
	state.intermediary, state.address, state.receivedAt, state.nextDirectProbeAt = intermediary, address, o.env.Scheduler.Now(), 0
	o.endpoint.SetDetour(address, func(datagram []byte) {
		for _, message := range state.splitDatagram(o.self.ID, target.id, datagram) {
			o.detourQueue = append(o.detourQueue, queuedDetourMessage{intermediary, message})
		}
		o.detourTimer.ResetIfEarlier(o.env.Scheduler.Now())
	})
	o.maintainDetour(target)
	return true
}

func (o *Overlay) getLinkName(link *link) string {
	member, _ := o.GetMember(link.id)
	return member.Name
}

type queuedDetourMessage struct {
	intermediary *link
	message      []byte
}

// sendDetourQueue runs from a timer, because the transport produces the datagrams while it flushes its sessions.
func (o *Overlay) sendDetourQueue() {
	queue := o.detourQueue
	o.detourQueue = nil
	for _, queued := range queue {
		o.sendThrough(queued.intermediary, queued.message)
	}
}

// maintainDetour ends a detour that delivers nothing, and tests the direct path.
func (o *Overlay) maintainDetour(target *link) {
	state, now := &target.detour, o.env.Scheduler.Now()
	switch {
	case state.intermediary == nil:
	case o.findDirectSession(state.intermediary) == nil || target.isDown && now.Sub(state.receivedAt) > detourSilenceLimit:
		o.endDetour(target)
	case now >= state.nextDirectProbeAt:
		o.routeMessage(state.intermediary.id) // It keeps the leg dialed and in use.
		state.directReplyCount = 0
		o.sendDirectProbe(target)
	}
}

func (o *Overlay) sendDirectProbe(target *link) {
	if session := o.selectSession(target); session != nil {
		target.detour.nextDirectProbeAt = o.env.Scheduler.Now().Add(heartbeatInterval)
		session.SendDirectly(wire.KindOverlayDetour, encodeDetourMessage(directProbe, o.self.ID, target.id))
	}
}

func (o *Overlay) handleDirectReply(target *link) {
	state := &target.detour
	if state.intermediary == nil {
		return
	}
	if state.directReplyCount++; state.directReplyCount < directReplyCount {
		o.sendDirectProbe(target)
		return
	}
	state.directConfirmedAt = o.env.Scheduler.Now()
	o.endDetour(target)
}

func (o *Overlay) endDetour(target *link) {
	if state := &target.detour; state.intermediary != nil {
		o.env.Logger.Info("detour ended", "peer", o.getLinkName(target))
		o.endpoint.SetDetour(state.address, nil)
		state.intermediary, state.address = nil, netip.AddrPort{}
	}
}

// replaceDetours runs when a peer is declared down. It is then neither reached by its detour nor an intermediary.
func (o *Overlay) replaceDetours(failed *link) {
	for _, affected := range o.linkList {
		if affected == failed || affected.detour.intermediary == failed {
			o.endDetour(affected)
		}
	}
	failed.detour.searchCount, failed.detour.searchStartedAt, failed.detour.firstReplyAt = 0, o.env.Scheduler.Now(), 0
	o.searchDetour(failed)
}
