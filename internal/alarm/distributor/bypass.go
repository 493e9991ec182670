package distributor

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// A hub that leaves an update unanswered for hubLossTimeout counts as lost.
	hubLossTimeout = 200 * time.Millisecond
	// bypassDuration is how long after the loss of its hubs a site's servers may subscribe to different
	// replacements. An idle server notices the loss only at its next keepalive.
	bypassDuration = 2 * keepaliveInterval
	// recentChangeAge exceeds the time from a change to the detection that its hubs are lost.
	recentChangeAge = 5 * time.Second
	// bypassBatchInterval bounds the datagrams of a server that bypasses the hubs of several large sites.
	bypassBatchInterval = 200 * time.Millisecond
	// A dial costs a key exchange, so at most maxBypassDialCount start per selectionDelay.
	maxBypassDialCount = 100
)

// bypass sends changes directly to every server of a site that has lost its hubs. Finding new hubs
// takes one timeout per pair of unreachable candidates, which is too slow for an alarm. Without a
// recent change a bypass sends nothing. It has no backlog, because the new hubs deliver that.
type bypass struct {
	mesh *mesh
	// lostHubs has the hubs that were lost within bypassDuration and have not answered since.
	lostHubs map[wire.ID]lostHub
	// targets is in order of creation.
	targets     []*bypassTarget
	targetsByID map[wire.ID]*bypassTarget
}

type lostHub struct {
	site   string
	lostAt clock.Time
}

// bypassTarget is a server that gets changes without a subscription.
type bypassTarget struct {
	serverLink
	site string
	feed *feed
}

func (b *bypass) recordLoss(hub *peer) {
	if hub.isLost {
		return
	}
	s := b.mesh.service
	hub.isLost, b.lostHubs[hub.id] = true, lostHub{hub.site, s.env.Scheduler.Now()}
	b.mesh.scheduleSelection()
	// The handsets of recent alarms may still reach the hub.
	afterIndex, _ := b.findRecentChanges()
	for _, recent := range s.table.listChanges(afterIndex, s.table.lastIndex) {
		if !recent.isSuperseded() {
			s.sendStatus(recent.entry)
		}
	}
}

// isNeeded reports whether site may have no hub that all of its reachable servers subscribe to.
func (b *bypass) isNeeded(site string) bool {
	lostCount := 0
	for _, lost := range b.lostHubs {
		if lost.site == site {
			lostCount++
		}
	}
	return lostCount >= hubsPerSite
}

// findRecentChanges returns the index after which the recent changes follow, and whether other servers
// depend on this one for any of them.
func (b *bypass) findRecentChanges() (afterIndex uint64, isAnyNeeded bool) {
	s, isForwarding := b.mesh.service, b.mesh.isForwarding()
	afterIndex = s.table.lastIndex
	for _, recent := range slices.Backward(s.table.changes) {
		if recent.mergedAt == 0 || s.env.Scheduler.Since(recent.mergedAt) > recentChangeAge {
			break
		}
		afterIndex, isAnyNeeded = recent.index-1, isAnyNeeded || isForwarding || recent.entry.source.IsZero()
	}
	return afterIndex, isAnyNeeded
}

// updateTargets reports whether this server bypasses the hubs of its own site, and so must reach the
// other sites itself.
func (b *bypass) updateTargets() (bypassesOwnSite bool) {
	s := b.mesh.service
	maps.DeleteFunc(b.lostHubs, func(_ wire.ID, lost lostHub) bool {
		return s.env.Scheduler.Since(lost.lostAt) > bypassDuration
	})
	sites := slices.DeleteFunc(slices.Clone(s.ring.Sites()), func(site string) bool { return !b.isNeeded(site) })
	isTarget := func(id wire.ID, site string) bool {
		return slices.Contains(sites, site) && id != s.ring.SelfID() && s.ring.IsAlive(id)
	}
	b.targets = slices.DeleteFunc(b.targets, func(target *bypassTarget) bool {
		if isTarget(target.id, target.site) {
			return false
		}
		target.feed.timer.Stop()
		delete(b.targetsByID, target.id)
		return true
	})
	if len(sites) == 0 {
		return false
	}
	b.mesh.selectionTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(recentChangeAge))
	afterIndex, isAnyNeeded := b.findRecentChanges()
	if !isAnyNeeded {
		return false
	}
	maxTargetCount := len(b.targets) + maxBypassDialCount
	for _, member := range s.ring.Members() {
		if b.targetsByID[member.ID] != nil || !isTarget(member.ID, member.Site) {
			continue
		}
		if len(b.targets) == maxTargetCount {
			b.mesh.scheduleSelection()
			break
		}
		added := &bypassTarget{serverLink: serverLink{b.mesh, member.ID}, site: member.Site}
		added.feed = newFeed(s, added)
		added.feed.skipBacklog(afterIndex)
		b.targets, b.targetsByID[member.ID] = append(b.targets, added), added
	}
	return slices.Contains(sites, s.ring.Self().Site)
}

func (b *bypass) notifyChange() {
	if len(b.lostHubs) >= hubsPerSite {
		b.mesh.scheduleSelection()
	}
	for _, target := range b.targets {
		target.feed.scheduleChanges(0)
	}
}

func (b *bypass) handleReceipt(source wire.ID, receipt *wire.AlarmReceipt) {
	delete(b.lostHubs, source)
	if target := b.targetsByID[source]; target != nil {
		target.feed.handleReceipt(receipt)
	}
}

func (t *bypassTarget) getBatchInterval() time.Duration { return bypassBatchInterval }

func (t *bypassTarget) handleTimeout(int) {}
