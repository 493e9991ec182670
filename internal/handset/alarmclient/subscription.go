package alarmclient

import (
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// A console watches a server in each site, so that it sees the alarms of a site that is cut off from
	// the others, and at least minServerCount, so that a failure of two delays no alarm.
	minServerCount = 3
	// alternatesInterval is how soon a console notices a site that it does not watch.
	alternatesInterval = 5 * time.Second
	// The subscriptions are refreshed every refreshInterval, and every connectInterval until one is current.
	refreshInterval = time.Second
	connectInterval = 200 * time.Millisecond
	// A server that is silent for staleTimeout no longer counts as current, and is replaced.
	staleTimeout = 3 * time.Second
)

// watchedServer is one of a console's subscriptions.
type watchedServer struct {
	id      wire.ID
	site    string
	session *transport.Session
	// answeredAt is the time of the latest status, or of the start of the subscription.
	answeredAt clock.Time
	status     *wire.AlarmWatchStatus
}

func (c *Console) findServer(id wire.ID) *watchedServer {
	if index := slices.IndexFunc(c.servers, func(server *watchedServer) bool { return server.id == id }); index >= 0 {
		return c.servers[index]
	}
	return nil
}

func (c *Console) addServer(id wire.ID, address netip.AddrPort, site string) {
	if c.findServer(id) == nil {
		c.servers = append(c.servers, &watchedServer{
			id: id, site: site, session: c.pool.Acquire(id, address), answeredAt: c.env.Scheduler.Now(),
		})
	}
}

func (c *Console) refreshSubscriptions() {
	c.replaceServers()
	for _, server := range c.servers {
		c.sendWatch(c.pool.GetSession(server.id))
	}
	c.searchUnlessAnswered()
	c.updateStatus()
	if c.status == WatchConnecting || c.searchCount > 0 {
		c.timer.ResetAfter(c.env.ComputeBackoff(connectInterval, refreshInterval, c.searchCount-1))
	} else {
		c.timer.ResetAfter(refreshInterval)
	}
}

// countStayingServers omits the servers that are being drained. They are watched until they stop.
func (c *Console) countStayingServers() (total int, bySite map[string]int) {
	bySite = map[string]int{}
	for _, server := range c.servers {
		if !server.status.GetIsLeaving() {
			total++
			bySite[server.site]++
		}
	}
	return total, bySite
}

// replaceServers drops the silent servers and the surplus ones, and adds those that are missing.
func (c *Console) replaceServers() {
	isEveryCurrent := !slices.ContainsFunc(c.servers, func(server *watchedServer) bool {
		return !server.status.GetIsCurrent()
	})
	for _, server := range slices.Clone(c.servers) {
		total, bySite := c.countStayingServers()
		isSurplus := isEveryCurrent && total > minServerCount && bySite[server.site] > 1
		if isSurplus || c.env.Scheduler.Since(server.answeredAt) > staleTimeout {
			c.pool.Release(server.session)
			c.servers = slices.DeleteFunc(c.servers, func(other *watchedServer) bool { return other == server })
		}
	}
	c.alternates = slices.DeleteFunc(c.alternates, func(alternate *wire.AlarmServer) bool {
		total, bySite := c.countStayingServers()
		address, err := netip.ParseAddrPort(alternate.Address)
		isMissing := total < minServerCount || bySite[alternate.Site] == 0
		if isMissing && err == nil {
			c.addServer(wire.ParseID(alternate.Id), address, alternate.Site)
		}
		return isMissing
	})
}

// searchUnlessAnswered tries any other server while none has answered the previous refresh.
func (c *Console) searchUnlessAnswered() {
	if slices.ContainsFunc(c.servers, func(server *watchedServer) bool {
		return server.status != nil && c.env.Scheduler.Since(server.answeredAt) < refreshInterval*3/2
	}) {
		return
	}
	if entry := c.pool.PickEntry(c.searchCount); entry != nil {
		c.sendWatch(entry)
	}
	c.searchCount++
}

func (c *Console) sendWatch(session *transport.Session) {
	total, _ := c.countStayingServers()
	needsAlternates := total < minServerCount || c.env.Scheduler.Now() >= c.alternatesDueAt
	session.SendProto(wire.KindAlarmWatch, &wire.AlarmWatch{NeedsAlternates: needsAlternates})
}

func (c *Console) updateStatus() {
	status := WatchConnecting
	for _, server := range c.servers {
		if server.status.GetIsCurrent() {
			status = WatchCurrent
		} else if server.status.GetIsRefused() && status == WatchConnecting {
			status = WatchRefused
		}
	}
	if status != c.status {
		c.status = status
		c.notifyChange()
	}
}

func (c *Console) handleStatus(session *transport.Session, status *wire.AlarmWatchStatus) {
	if c.searchCount > 0 && c.timer.IsArmed() {
		c.addServer(session.Peer().ID, session.RemoteAddress(), status.Site)
	}
	server := c.findServer(session.Peer().ID)
	if server == nil {
		return
	}
	server.status, server.answeredAt, c.searchCount = status, c.env.Scheduler.Now(), 0
	// A server that is cut off knows of fewer sites than the others.
	isBetter := c.env.Scheduler.Now() >= c.alternatesDueAt || len(status.Alternates) >= len(c.alternates)
	if len(status.Alternates) > 0 && isBetter {
		c.alternates, c.alternatesDueAt = status.Alternates, c.env.Scheduler.Now().Add(alternatesInterval)
	}
	c.updateStatus()
}
