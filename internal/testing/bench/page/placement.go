package page

import (
	"math/rand/v2"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/browser"
)

// The constants of web/src/core/connection/placement.ts.
const (
	locateDialDelay  = time.Second
	placementTimeout = 3 * time.Second
	minMoveDelay     = 2 * time.Minute
	moveDelaySpread  = 8 * time.Minute
)

// Placement is what a page stores of the servers that carry its group. The zero value is that of a first load.
type Placement struct {
	isKnown bool
	// site is that of the origin. Its server is the first of servers.
	site    string
	servers []browser.Server
}

// placementState is the part of the pool that web/src/core/connection/placement.ts has.
type placementState struct {
	// isLocating lasts from a load without a placement until the first placement or hello.
	isLocating bool
	// answeredAt is when a gateway last served the page, or the search for one last advanced.
	answeredAt client.Time
	// moveAt is when the page replaces a gateway whose rank is above 0. It is zero if there is none.
	moveAt client.Time
}

func (p *pool) applyPlacement(sender *connection, servers []browser.Server) {
	stored := p.page.config.Placement
	if stored.site == "" || sender.server.URL == p.servers[0].URL {
		stored.site = sender.server.Site
	}
	if index := slices.IndexFunc(servers, func(server browser.Server) bool { return server.Site == stored.site }); index > 0 {
		servers = slices.Concat(servers[index:index+1], servers[:index], servers[index+1:])
	}
	stored.isKnown, stored.servers = true, servers
	if p.isLocating {
		p.isLocating, p.answeredAt = false, p.page.invokedAt
	}
}

func (p *pool) isPlaced(server browser.Server) bool {
	return slices.ContainsFunc(p.page.config.Placement.servers, func(placed browser.Server) bool { return placed.URL == server.URL })
}

func (p *pool) isOutsidePlacement(c *connection) bool {
	return len(p.page.config.Placement.servers) > 0 && !p.isPlaced(c.server)
}

func (p *pool) isUserWaiting() bool {
	return p.page.alarm.State == client.AlarmNotSent || slices.ContainsFunc(p.page.groups, func(g *group) bool { return g.press.isOpen() })
}

func (p *pool) isPlacementOverdue(now client.Time) bool {
	return now.Sub(p.answeredAt) > placementTimeout || p.isUserWaiting()
}

func (c *connection) hasAnswered() bool { return c.roundTripTime > 0 && !c.isClosed() }

// awaitsPlacement reports whether a further dial would probably reach a server that the page does not need.
func (p *pool) awaitsPlacement(now client.Time) bool {
	return p.isLocating && !p.isUserWaiting() && slices.ContainsFunc(p.connections, func(c *connection) bool {
		return c.heldDelegation != nil || now.Sub(p.dialedAt[c.server.URL]) < locateDialDelay
	})
}

// settleHeldConnections sends the hello of each connection that has sent "locate", or closes it, when that is due.
func (p *pool) settleHeldConnections(now client.Time) {
	hasGateway := slices.ContainsFunc(p.connections, (*connection).hasAnswered)
	if hasGateway {
		p.answeredAt = now
	}
	for _, c := range p.connections {
		switch {
		case c.heldDelegation == nil:
		case !p.isLocating && !p.isOutsidePlacement(c), !hasGateway && p.isPlacementOverdue(now):
			c.sendHello(c.heldDelegation)
		case hasGateway:
			c.close()
		}
	}
}

// needsOrigin reports whether the page should not wait any longer for the servers of its stored placement.
func (p *pool) needsOrigin(now client.Time) bool {
	return len(p.page.config.Placement.servers) > 0 && !p.isPlaced(p.servers[0]) && !p.wasDialedRecently(p.servers[0], now) &&
		!slices.ContainsFunc(p.connections, (*connection).hasAnswered) && p.isPlacementOverdue(now)
}

// listPreferredServers returns those to which the page returns, so that a site which has failed gets its share again.
func (p *pool) listPreferredServers() []browser.Server {
	servers := p.page.config.Placement.servers
	return servers[:min(len(servers), connectionCount)]
}

// rankConnection returns 0 for a preferred server, 1 for another of the placement, and 2 for any other.
func (p *pool) rankConnection(c *connection) int {
	isUsed := func(server browser.Server) bool { return server.URL == c.server.URL }
	switch {
	case p.isOutsidePlacement(c):
		return 2
	case slices.IndexFunc(p.page.config.Placement.servers, isUsed) >= connectionCount:
		return 1
	}
	return 0
}

// findMisplaced returns the worst of gateways that has a rank above 0, and without which they and addedSites still
// have a second site.
func (p *pool) findMisplaced(gateways []*connection, addedSites ...string) (worst *connection) {
	countSites := func(excluded *connection) int {
		sites := slices.Clone(addedSites)
		for _, c := range gateways {
			if c != excluded {
				sites = append(sites, c.server.Site)
			}
		}
		slices.Sort(sites)
		return min(len(slices.Compact(sites)), connectionCount)
	}
	worstRank := 1
	for _, c := range gateways {
		if rank := p.rankConnection(c); rank >= worstRank && countSites(c) == countSites(nil) {
			worst, worstRank = c, rank
		}
	}
	return worst
}

func (p *pool) listGateways() []*connection {
	return p.listConnections(func(c *connection) bool { return c.isUsable() && !c.isLeaving() })
}

// dialPlacedServer adds a third gateway if one of the two has had a rank above 0 for long enough.
func (p *pool) dialPlacedServer(now client.Time) {
	if !slices.ContainsFunc(p.connections, func(c *connection) bool { return p.rankConnection(c) > 0 }) {
		p.moveAt = 0
		return
	}
	if p.moveAt != 0 && now >= p.moveAt {
		if len(p.connections) > connectionCount || slices.ContainsFunc(p.connections, p.carriesPress) {
			return
		}
		for _, server := range p.listPreferredServers() {
			isUsed := slices.ContainsFunc(p.connections, func(c *connection) bool { return c.server.URL == server.URL })
			if !isUsed && !p.wasDialedRecently(server, now) && p.findMisplaced(p.connections, server.Site) != nil {
				p.openConnection(server, true, now)
				return
			}
		}
	}
	if now >= p.moveAt {
		p.moveAt = now.Add(minMoveDelay + rand.N(moveDelaySpread))
	}
}

// retireMisplacedConnection reports whether it has chosen the surplus connection.
func (p *pool) retireMisplacedConnection() bool {
	misplaced := p.findMisplaced(p.listGateways())
	if misplaced != nil && !p.carriesPress(misplaced) {
		misplaced.isMisplaced = true
	}
	return misplaced != nil
}
