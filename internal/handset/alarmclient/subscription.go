package alarmclient

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// A console watches every hub, so that no failure of fewer delays an alarm. It refreshes a server in each site, and at
	// least minServerCount, every refreshInterval, and the others, its standbys, every standbyInterval.
	minServerCount = 3
	// alternatesInterval is how soon a console notices a site that it does not watch.
	alternatesInterval = 5 * time.Second
	// The subscriptions are refreshed every refreshInterval, and every connectInterval until one is current.
	refreshInterval = time.Second
	connectInterval = 200 * time.Millisecond
	// The backoff starts after promptSearchCount attempts, which an alarm's deadline of 1 s has room for.
	promptSearchCount = 5
	// A server that is silent for staleTimeout no longer counts as current, and is replaced.
	staleTimeout    = 3 * time.Second
	standbyInterval = 5 * time.Second
	// A hub is watched for hubLifetime after a server last named it, since it may only be cut off or restarting.
	hubLifetime        = time.Minute
	maxWatchedHubCount = 16
	// Each subscription costs a copy of all recent alarms, and in a large ring every server names other ones. So a server
	// keeps its position in a full list for minWatchDuration, unless it has not answered within refreshInterval.
	minWatchDuration = 10 * time.Second
)

// watchedServer is one of a console's subscriptions.
type watchedServer struct {
	id      wire.ID
	site    string
	session *transport.Session
	// answeredAt is the time of the latest status, or of the start of the subscription.
	answeredAt clock.Time
	status     *wire.AlarmWatchStatus
	isStandby  bool
	// refreshedAt is when the latest watch was sent. A status may be unsolicited, and then has renewed nothing.
	refreshedAt clock.Time
	// unansweredSince is when the first watch after the latest status was sent, or zero.
	unansweredSince clock.Time
}

// knownHub is an element of AlarmWatchStatus.alternates or unreachable_servers.
type knownHub struct {
	*wire.AlarmServer
	addedAt, listedAt clock.Time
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
		if !server.isStandby || c.env.Scheduler.Since(server.refreshedAt) > standbyInterval-refreshInterval/2 {
			server.refreshedAt = c.env.Scheduler.Now()
			server.unansweredSince = cmp.Or(server.unansweredSince, c.env.Scheduler.Now())
			c.sendWatch(c.pool.GetSession(server.id))
		}
	}
	c.searchUnlessAnswered()
	c.updateStatus()
	c.sendDueChecks()
	if c.status == WatchConnecting || c.searchCount > 0 {
		c.timer.ResetAfter(c.env.ComputeBackoff(connectInterval, refreshInterval, c.searchCount-promptSearchCount))
	} else {
		c.timer.ResetAfter(refreshInterval)
	}
}

// replaceServers drops the silent servers and the surplus ones, adds the hubs, and selects the standbys.
func (c *Console) replaceServers() {
	now := c.env.Scheduler.Now()
	isExpired := func(hub knownHub) bool { return now.Sub(hub.listedAt) > hubLifetime }
	c.hubs, c.unreachableServers = slices.DeleteFunc(c.hubs, isExpired), slices.DeleteFunc(c.unreachableServers, isExpired)
	c.sampledServers = slices.DeleteFunc(c.sampledServers, isExpired)
	hubs := slices.Concat(c.hubs, c.unreachableServers, c.sampledServers)
	primaryCount, hasPrimary := 0, map[string]bool{}
	for _, server := range slices.Clone(c.servers) {
		// A server that is being drained is watched until it stops.
		isUsable := server.status.GetIsCurrent() && !server.status.IsLeaving && server.unansweredSince == 0
		server.isStandby = isUsable && primaryCount >= minServerCount && hasPrimary[server.site]
		if isUsable && !server.isStandby {
			primaryCount, hasPrimary[server.site] = primaryCount+1, true
		}
		isStale := server.unansweredSince != 0 && now.Sub(server.unansweredSince) > staleTimeout-refreshInterval
		if isStale || server.isStandby && findHub(hubs, server.id) < 0 {
			c.pool.Release(server.session)
			c.servers = slices.DeleteFunc(c.servers, func(other *watchedServer) bool { return other == server })
		}
	}
	for _, hub := range hubs {
		if address, err := netip.ParseAddrPort(hub.Address); err == nil {
			c.addServer(wire.ParseID(hub.Id), address, hub.Site)
		}
	}
}

func findHub(hubs []knownHub, id wire.ID) (index int) {
	return slices.IndexFunc(hubs, func(hub knownHub) bool { return wire.ParseID(hub.Id) == id })
}

// addHubs keeps those that other servers have named, because one that is cut off knows of fewer.
func (c *Console) addHubs(hubs []knownHub, alternates []*wire.AlarmServer, maxCount int) []knownHub {
	now := c.env.Scheduler.Now()
	for _, alternate := range alternates {
		c.alternatesDueAt = now.Add(alternatesInterval)
		index, addedAt := findHub(hubs, wire.ParseID(alternate.Id)), now
		switch {
		case index >= 0:
			addedAt = hubs[index].addedAt
		case len(hubs) < maxCount: // Lists that displace each other would otherwise cause a refresh each.
			c.timer.ResetIfEarlier(now)
		default:
			if index = slices.IndexFunc(hubs, c.isReplaceable); index < 0 {
				continue
			}
		}
		if index >= 0 {
			hubs = slices.Delete(hubs, index, index+1)
		}
		hubs = append(hubs, knownHub{alternate, addedAt, now})
	}
	return hubs
}

func (c *Console) isReplaceable(hub knownHub) bool {
	server, age := c.findServer(wire.ParseID(hub.Id)), c.env.Scheduler.Since(hub.addedAt)
	return age >= minWatchDuration || age > refreshInterval && (server == nil || server.status == nil)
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
	watch := &wire.AlarmWatch{NeedsAlternates: c.env.Scheduler.Now() >= c.alternatesDueAt}
	for _, server := range c.servers {
		watch.IsStandby = watch.IsStandby || server.session == session && server.isStandby
		// Its replacement is needed at once.
		isOverdue := server.unansweredSince != 0 && c.env.Scheduler.Since(server.unansweredSince) > connectInterval
		watch.NeedsAlternates = watch.NeedsAlternates || isOverdue || server.status.GetIsLeaving()
	}
	session.SendProto(wire.KindAlarmWatch, watch)
}

func (c *Console) updateStatus() {
	status := WatchConnecting
	for _, server := range c.servers {
		if server.status.GetIsCurrent() && c.env.Scheduler.Since(server.answeredAt) <= staleTimeout {
			status = WatchCurrent
		} else if server.status.GetIsRefused() && status == WatchConnecting {
			status = WatchRefused
		}
	}
	if status != c.status {
		c.status = status
		c.notifyChange()
	}
	// A server dates an action by its arrival, so one that outlasted a refusal would count as made with access.
	if c.isRefused() {
		for _, action := range c.actions {
			if isChange(action.AlarmAction) {
				c.removeAction(action)
			}
		}
	}
}

// isRefused reports whether a server refuses the console's role or certificate, and no other is current.
func (c *Console) isRefused() bool {
	return c.status == WatchRefused || c.status == WatchConnecting && c.isCertificateRejected
}

func (c *Console) handleRejection(session *transport.Session, err error) {
	isInvalid := errors.Is(err, identity.ErrRevoked) || errors.Is(err, identity.ErrExpired)
	if !isInvalid || !errors.Is(err, transport.ErrRejectedByPeer) || !c.timer.IsArmed() {
		return
	}
	if server := c.findServer(session.Peer().ID); server != nil {
		server.status = nil
	}
	c.isCertificateRejected = true
	c.updateStatus()
}

func (c *Console) handleStatus(session *transport.Session, status *wire.AlarmWatchStatus) {
	if c.searchCount > 0 && c.timer.IsArmed() {
		c.addServer(session.Peer().ID, session.RemoteAddress(), status.Site)
	}
	server := c.findServer(session.Peer().ID)
	if server == nil {
		return
	}
	c.isCertificateRejected = false
	server.status, server.answeredAt, c.searchCount = status, c.env.Scheduler.Now(), 0
	if server.unansweredSince = 0; c.timer.IsArmed() {
		c.hubs = c.addHubs(c.hubs, status.Alternates, maxWatchedHubCount)
		unreachable := &c.unreachableServers
		if status.IsSample {
			unreachable = &c.sampledServers
		}
		*unreachable = c.addHubs(*unreachable, status.UnreachableServers, alarm.MaxUnreachableServerCount)
	}
	c.updateStatus()
}
