package page

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/browser"
)

// The constants of web/src/core/connection/connection_pool.ts and standby.ts.
const (
	connectionCount        = 2
	idlePingInterval       = 4 * time.Second
	standbyPingInterval    = 8 * time.Second
	activePingInterval     = 500 * time.Millisecond
	urgentPingInterval     = 80 * time.Millisecond
	maxTickInterval        = 100 * time.Millisecond
	degradedTimeout        = 5 * time.Second
	redialWindow           = 30 * time.Second
	maxKnownServers        = 32
	minBackoff             = 50 * time.Millisecond
	maxBackoff             = 3 * time.Second
	maxUrgentBackoff       = 250 * time.Millisecond
	spareDialSpread        = 3 * time.Second
	congestedSpareInterval = 10 * time.Second
	minSpareDialDelay      = 500 * time.Millisecond
	maxBurstSilence        = 400 * time.Millisecond
	maxBatchInterval       = 115 * time.Millisecond
	maxKeepaliveInterval   = 60 * time.Millisecond
	announcementGrace      = 40 * time.Millisecond
	minDelayGain           = 5 * time.Millisecond
	stallPenalty           = 50 * time.Millisecond
	listeningDuration      = 500 * time.Millisecond
)

// pool keeps connections to two gateways, and decides which of them carry presses and audio.
type pool struct {
	page                *Page
	connections         []*connection
	primary             *connection
	servers             []browser.Server
	dialedAt            map[string]client.Time
	backoff, spareDelay time.Duration
	isLate              bool
	placementState
	// formerPrimaries has the connections that have been replaced as the primary one.
	formerPrimaries []*connection
	// lateAt is when the primary connection was last late, and completeAt when no connection was missing.
	tickedAt, nextDialAt, nextUrgentDialAt, nextCongestedDialAt, lateAt, completeAt client.Time
}

func (p *pool) broadcast(fields message) {
	for _, c := range p.connections {
		c.send(fields)
	}
}

func (p *pool) carriesPress(c *connection) bool {
	return slices.ContainsFunc(p.page.groups, func(g *group) bool { return g.press != nil && g.press.routes[c] != nil })
}

func (p *pool) maintainConnections() {
	now := p.page.invokedAt
	elapsedTime := min(now.Sub(p.tickedAt), maxTickInterval)
	p.tickedAt = now
	var availableCount, usableCount int
	var surplus *connection
	needsUrgentDial := p.isUserWaiting()
	p.settleHeldConnections(now)
	for _, c := range p.connections {
		p.checkConnection(c, now, elapsedTime)
		if c.isClosed() || c.isLeaving() || c.heldDelegation != nil || !c.isResponsive && c.isAttached {
			continue
		}
		if availableCount++; c.isUsable() {
			usableCount++
		}
		needsUrgentDial = needsUrgentDial && !c.isUsable() && !c.isUrgent
		if c != p.primary && !p.carriesPress(c) {
			surplus = c
		}
	}
	p.connections = slices.DeleteFunc(p.connections, (*connection).isClosed)
	switch {
	case availableCount < connectionCount || needsUrgentDial:
		p.dialServer(now)
	case usableCount == availableCount:
		p.completeAt, p.backoff = now, minBackoff
		if availableCount == connectionCount {
			p.dialPlacedServer(now)
		} else if !p.retireMisplacedConnection() && surplus != nil {
			surplus.close()
		}
	case p.needsOrigin(now) && len(p.connections) < 2*connectionCount:
		p.openConnection(p.servers[0], false, now)
	}
}

func (p *pool) checkConnection(c *connection, now client.Time, elapsedTime time.Duration) {
	carriesPress, pingInterval := p.carriesPress(c), idlePingInterval
	switch {
	case carriesPress && !c.isCongested && slices.ContainsFunc(p.page.groups, (*group).awaitsGateway):
		pingInterval = urgentPingInterval
	case carriesPress || c == p.primary && p.isLate:
		pingInterval = activePingInterval
	case c.mode == browser.ModeStandby && p.primary.isUsable():
		pingInterval = standbyPingInterval
	}
	if c.checkLiveness(now, elapsedTime, pingInterval); c.isDraining {
		p.dialedAt[c.server.URL] = now
	}
	if c.isAttached && !slices.ContainsFunc(p.connections, c.lacksGroupOf) {
		c.healthyAt = now
	}
	isReplaced := c.isLeaving() && slices.ContainsFunc(p.connections, func(other *connection) bool {
		return other.isUsable() && !other.isLeaving() && !other.lacksGroupOf(c)
	}) && now.Sub(p.lateAt) >= listeningDuration && c != p.primary
	if !carriesPress && (isReplaced || now.Sub(c.healthyAt) > degradedTimeout) {
		c.close()
	}
}

func (c *connection) isLeaving() bool { return c.isDraining || c.isBusy || c.isMisplaced }

func (c *connection) lacksGroupOf(other *connection) bool {
	return c != other && slices.ContainsFunc(c.page.groups, func(g *group) bool {
		return other.joinedGroups[g.name] && !c.joinedGroups[g.name]
	})
}

// choosePrimary changes the primary connection only if another one serves the selected group strictly better.
func (p *pool) choosePrimary() {
	previous, selected := p.primary, p.page.findSelectedGroup()
	if p.primary != nil && p.primary.isClosed() {
		p.primary = nil
	}
	p.preferFasterConnection()
	for _, c := range p.connections {
		difference := c.computeRank(selected) - p.primary.computeRank(selected)
		if difference > 0 || difference == 0 && selected.isCutOff(p.primary) && selected.floorAvailability[c] {
			p.primary = c
		}
	}
	if previous != nil && previous != p.primary {
		p.lateAt, p.formerPrimaries = p.page.invokedAt, append(p.formerPrimaries, previous)
	}
}

// preferFasterConnection applies after a failover, which leaves the page with a gateway in another site, and
// while the primary gateway stalls.
func (p *pool) preferFasterConnection() {
	if !p.primary.isUsable() || len(p.formerPrimaries) == 0 && !p.primary.isStalling {
		return
	}
	if slices.ContainsFunc(p.connections, p.carriesPress) {
		return
	}
	for _, c := range p.connections {
		isCandidate := c.isUsable() && !c.isLeaving() && !slices.Contains(p.formerPrimaries, c) && !c.lacksGroupOf(p.primary)
		hasEqualPath := c.link.stream.UsesDatagrams() || !p.primary.link.stream.UsesDatagrams()
		if isCandidate && hasEqualPath && c.estimateAudioDelay()+minDelayGain < p.primary.estimateAudioDelay() {
			p.primary = c
		}
	}
}

func (c *connection) estimateAudioDelay() time.Duration {
	if c.isStalling {
		return c.estimateDelay() + stallPenalty
	}
	return c.estimateDelay()
}

// computeRank accepts nil for c and for selected.
func (c *connection) computeRank(selected *group) (rank int) {
	if !c.isUsable() {
		return 0
	}
	if selected != nil && c.joinedGroups[selected.name] {
		rank = 2
	}
	if c.isLeaving() || c.page.invokedAt < c.stalledUntil {
		return rank + 1
	}
	return rank + 2
}

// isSilent reports whether a batch is overdue without a keepalive, or a burst has just stopped.
func (c *connection) isSilent(now client.Time) bool {
	for name := range c.activeGroups {
		silence := now.Sub(c.activityAt[name])
		if c.hasLargeBatch[name] {
			silence -= client.FrameDuration
		}
		isOverdue := !c.isCongested && silence > maxBatchInterval && now.Sub(c.receivedAt) > maxKeepaliveInterval
		if (isOverdue || silence > maxBurstSilence) && silence < listeningDuration {
			return true
		}
	}
	return false
}

// isPrimaryLate reports whether the primary connection is silent during a burst, or lacks one that another has.
func (p *pool) isPrimaryLate(now client.Time) bool {
	if p.primary.isSilent(now) {
		return true
	}
	for _, c := range p.connections {
		if c == p.primary || now.Sub(c.receivedAt) > listeningDuration {
			continue
		}
		for name, activityAt := range c.activityAt {
			age, lead := now.Sub(activityAt), activityAt.Sub(p.primary.activityAt[name])
			if age >= announcementGrace && age < listeningDuration && lead > maxBatchInterval {
				return true
			}
		}
	}
	return false
}

func (p *pool) assignModes() {
	now, selected := p.page.invokedAt, p.page.findSelectedGroup()
	wasLate := p.isLate
	if p.isLate = p.primary != nil && p.isPrimaryLate(now); p.isLate {
		if p.lateAt = now; !wasLate && !p.primary.isCongested {
			p.primary.sendPing(now, true)
		}
	}
	for _, c := range p.connections {
		switch {
		case c == p.primary:
			c.setMode(browser.ModePrimary)
		case now.Sub(p.lateAt) < listeningDuration && (!c.isCongested || c.mode != browser.ModeStandby):
			c.setMode(browser.ModeListening)
		default:
			c.setMode(browser.ModeStandby)
		}
		c.watchFloors(c == p.primary || selected.isCutOff(p.primary))
	}
}

func (c *connection) setMode(mode string) {
	if c.mode == mode || !c.hasSentHello {
		return
	}
	if c.mode = mode; mode == browser.ModeStandby {
		clear(c.activeGroups)
	}
	c.send(message{"type": "mode", "mode": mode, "lastTokens": c.page.listLastTokens()})
}

func (c *connection) watchFloors(isWatching bool) {
	watchedCount := 0
	if isWatching {
		watchedCount = len(c.page.groups)
	}
	if !c.isAttached || watchedCount == c.watchedCount {
		return
	}
	c.watchedCount = watchedCount
	for _, g := range c.page.groups[watchedCount:] {
		delete(g.floorAvailability, c)
	}
	c.send(message{"type": "watch", "groups": c.page.buildSelection().Scanned[:watchedCount]})
}

// findBulkConnection returns a usable connection, if possible not the primary one, or nil.
func (p *pool) findBulkConnection() (found *connection) {
	for _, c := range p.connections {
		if c.isUsable() && (found == nil || found == p.primary) {
			found = c
		}
	}
	return found
}

func (p *pool) addServers(listed []browser.Server) {
	unlisted := slices.DeleteFunc(slices.Clone(p.servers[1:]), func(known browser.Server) bool {
		return slices.ContainsFunc(listed, func(server browser.Server) bool { return server.URL == known.URL })
	})
	p.servers = slices.Concat(p.servers[:1], listed, unlisted)
	p.servers = p.servers[:min(len(p.servers), maxKnownServers)]
}

// dialServer prefers a server that was not dialed within redialWindow, and among those one in an unused site.
func (p *pool) dialServer(now client.Time) {
	dueAt := p.nextDialAt
	if p.isUserWaiting() && !slices.ContainsFunc(p.connections, (*connection).hasAnswered) {
		dueAt = min(dueAt, p.nextUrgentDialAt)
	}
	if now < dueAt || len(p.connections) >= 2*connectionCount || p.awaitsPlacement(now) {
		return
	}
	isSpare, windowStart := slices.ContainsFunc(p.connections, (*connection).isStaying), now.Add(-redialWindow)
	if isSpare && now.Sub(p.completeAt) < p.spareDelay {
		return
	}
	isMoving := slices.ContainsFunc(p.connections, (*connection).isLeaving)
	if isSpare && !isMoving && p.primary != nil && p.primary.isCongested && now < p.nextCongestedDialAt {
		return
	}
	getDialTime := func(server browser.Server) client.Time { return max(p.dialedAt[server.URL], windowStart) }
	candidates, siteRanks := slices.Concat(p.page.config.Placement.servers, p.servers), map[string]int{}
	if isMoving {
		candidates = slices.Concat(p.page.config.Placement.servers, p.servers[1:], p.servers[:1])
	}
	var held *connection
	for _, c := range p.connections {
		candidates = slices.DeleteFunc(candidates, func(server browser.Server) bool {
			return server.URL == c.server.URL
		})
		if c.heldDelegation != nil {
			held = c
		} else if !c.isLeaving() {
			siteRanks[c.server.Site] = 1
		}
	}
	if len(candidates) == 0 {
		return
	}
	server := slices.MinFunc(candidates, func(a, b browser.Server) int {
		return cmp.Or(cmp.Compare(getDialTime(a), getDialTime(b)), siteRanks[a.Site]-siteRanks[b.Site])
	})
	if held != nil && siteRanks[held.server.Site] == 0 && (!p.isPlaced(server) || p.wasDialedRecently(server, now)) {
		held.sendHello(held.heldDelegation)
		return
	}
	p.openConnection(server, isSpare, now)
	p.nextDialAt, p.nextUrgentDialAt = now.Add(p.backoff/2+rand.N(p.backoff)), now.Add(maxUrgentBackoff)
	p.backoff = min(p.backoff*3/2, maxBackoff)
}

func (c *connection) isStaying() bool { return c.isUsable() && !c.isDraining }

func (p *pool) wasDialedRecently(server browser.Server, now client.Time) bool {
	dialedAt, wasDialed := p.dialedAt[server.URL]
	return wasDialed && now.Sub(dialedAt) < redialWindow
}

func (p *pool) openConnection(server browser.Server, isSpare bool, now client.Time) {
	var flags []string
	isUrgent := p.isUserWaiting() && !isSpare
	isFirstAttempt := func(c *connection) bool { return !c.isAttached && c.heldDelegation == nil && !c.isSecond }
	isSecond := !isSpare && !isUrgent && slices.ContainsFunc(p.connections, isFirstAttempt)
	switch {
	case isUrgent:
		flags = append(flags, "urgent")
	case isSecond:
		flags = append(flags, "second")
	case isSpare:
		flags = append(flags, "spare")
		if len(p.listConnections((*connection).isStaying)) >= connectionCount {
			flags = append(flags, "moving")
		}
	}
	if p.isPlaced(server) && !p.wasDialedRecently(server, now) && !p.isUserWaiting() {
		flags = append(flags, "placed")
	}
	opened := dialGateway(p.page, server, "?"+strings.Join(flags, "&"))
	opened.isUrgent, opened.isSecond = isUrgent, isSecond
	p.nextCongestedDialAt = now.Add(congestedSpareInterval/2 + rand.N(congestedSpareInterval))
	p.connections, p.dialedAt[server.URL] = append(p.connections, opened), now
}

func (p *pool) listConnections(isListed func(*connection) bool) []*connection {
	return slices.DeleteFunc(slices.Clone(p.connections), func(c *connection) bool { return !isListed(c) })
}

// NotifyNetworkChange drops the connections, which do not survive a new address, and dials at once.
func (p *pool) NotifyNetworkChange() {
	for _, c := range p.connections {
		c.cancel()
	}
	p.nextDialAt, p.backoff = 0, minBackoff
}
