package alarmclient

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor/alarm"
	"ringtalk/internal/handset/sessionpool"
	"ringtalk/internal/network/transport"
)

const (
	// watchedServerCount servers push every alarm, so that a failure of two delays none.
	watchedServerCount = 3
	// The subscriptions are refreshed every refreshInterval, and every connectInterval until one is current.
	refreshInterval = time.Second
	connectInterval = 200 * time.Millisecond
	// A server that is silent for staleTimeout no longer counts as current, and is replaced.
	staleTimeout = 3 * time.Second
)

// WatchStatus says whether a console's list of alarms can be trusted.
type WatchStatus string

// The values of WatchStatus. client.WatchStatus documents them.
const (
	WatchConnecting WatchStatus = "connecting"
	WatchCurrent    WatchStatus = "current"
	WatchRefused    WatchStatus = "refused"
)

// watchedServer is one of a console's subscriptions.
type watchedServer struct {
	id      wire.ID
	session *transport.Session
	// answeredAt is the time of the latest status, or of the start of the subscription.
	answeredAt clock.Time
	status     *wire.AlarmWatchStatus
}

// Console keeps a dispatcher's copy of all alarms. It removes no alarm that is open, so a server that
// lacks one cannot hide it.
type Console struct {
	env      machine.Environment
	pool     *sessionpool.Pool
	onChange func()
	runID    uint64
	timer    *clock.Timer

	servers []*watchedServer
	// alternates are the untried servers of the latest answer that had any.
	alternates []*wire.AlarmServer
	// searchCount counts the attempts to find a server, while none answers.
	searchCount int
	status      WatchStatus

	records map[alarm.Key]*wire.AlarmRecord
	// changed has the alarms that TakeChanges has not returned. isNotified means that onChange has run since.
	changed    map[alarm.Key]struct{}
	isNotified bool
	actions    actionQueue
}

// NewConsole starts to watch. onChange runs once after each call of TakeChanges, when there is news.
func NewConsole(env machine.Environment, endpoint *transport.Endpoint, pool *sessionpool.Pool, onChange func()) *Console {
	c := &Console{
		env: env, pool: pool, onChange: onChange, runID: env.Random.Uint64() | 1, status: WatchConnecting,
		records: map[alarm.Key]*wire.AlarmRecord{}, changed: map[alarm.Key]struct{}{},
	}
	c.timer = env.Scheduler.AfterFunc(0, c.refreshSubscriptions)
	c.actions = actionQueue{byKey: map[actionKey]*pendingAction{}, timer: env.Scheduler.NewTimer(c.sendActions)}
	transport.HandleProto(endpoint, wire.KindAlarmUpdate, transport.FromServers, c.handleUpdate)
	transport.HandleProto(endpoint, wire.KindAlarmWatchStatus, transport.FromServers, c.handleStatus)
	endpoint.OnEstablished(func(session *transport.Session) {
		if c.timer.IsArmed() && (c.searchCount > 0 || c.findServer(session.Peer().ID) != nil) {
			c.sendWatch(session)
		}
	})
	return c
}

// TakeChanges returns the alarms that changed since the previous call, oldest first, and the status.
func (c *Console) TakeChanges() (alarms []alarm.Info, status WatchStatus) {
	for key := range c.changed {
		alarms = append(alarms, alarm.Describe(c.records[key]))
	}
	slices.SortFunc(alarms, alarm.CompareByAge)
	c.changed, c.isNotified = map[alarm.Key]struct{}{}, false
	c.removeAcknowledged()
	return alarms, c.status
}

// removeAcknowledged bounds the acknowledged alarms. The newer half stays, so that a delayed update
// cannot open one again.
func (c *Console) removeAcknowledged() {
	const maxAcknowledgedCount = 16384
	if len(c.records) <= maxAcknowledgedCount {
		return
	}
	var times []int64
	for _, record := range c.records {
		if !alarm.IsOpen(record) {
			times = append(times, alarm.GetAcknowledgementTime(record))
		}
	}
	if slices.Sort(times); len(times) > maxAcknowledgedCount {
		maps.DeleteFunc(c.records, func(_ alarm.Key, record *wire.AlarmRecord) bool {
			return !alarm.IsOpen(record) && alarm.GetAcknowledgementTime(record) <= times[len(times)/2]
		})
	}
}

// Close ends the subscriptions.
func (c *Console) Close() {
	c.timer.Stop()
	c.actions.timer.Stop()
	for _, server := range c.servers {
		c.pool.Release(server.session)
	}
	c.servers = nil
}

func (c *Console) notifyChange() {
	if !c.isNotified {
		c.isNotified = true
		c.onChange()
	}
}

func (c *Console) findServer(id wire.ID) *watchedServer {
	if index := slices.IndexFunc(c.servers, func(server *watchedServer) bool { return server.id == id }); index >= 0 {
		return c.servers[index]
	}
	return nil
}

func (c *Console) addServer(id wire.ID, address netip.AddrPort) {
	if c.findServer(id) == nil {
		c.servers = append(c.servers, &watchedServer{id: id, session: c.pool.Acquire(id, address), answeredAt: c.env.Scheduler.Now()})
	}
}

func (c *Console) refreshSubscriptions() {
	c.replaceStaleServers()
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
func (c *Console) countStayingServers() (count int) {
	for _, server := range c.servers {
		if !server.status.GetIsLeaving() {
			count++
		}
	}
	return count
}

func (c *Console) replaceStaleServers() {
	c.servers = slices.DeleteFunc(c.servers, func(server *watchedServer) bool {
		isStale := c.env.Scheduler.Since(server.answeredAt) > staleTimeout
		if isStale {
			c.pool.Release(server.session)
		}
		return isStale
	})
	for ; len(c.alternates) > 0 && c.countStayingServers() < watchedServerCount; c.alternates = c.alternates[1:] {
		if address, err := netip.ParseAddrPort(c.alternates[0].Address); err == nil {
			c.addServer(wire.ParseID(c.alternates[0].Id), address)
		}
	}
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
	session.SendProto(wire.KindAlarmWatch, &wire.AlarmWatch{NeedsAlternates: c.countStayingServers() < watchedServerCount})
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
		c.addServer(session.Peer().ID, session.RemoteAddress())
	}
	server := c.findServer(session.Peer().ID)
	if server == nil {
		return
	}
	server.status, server.answeredAt, c.searchCount = status, c.env.Scheduler.Now(), 0
	if len(c.alternates) == 0 {
		c.alternates = status.Alternates
	}
	c.updateStatus()
}

func (c *Console) handleUpdate(session *transport.Session, update *wire.AlarmUpdate) {
	if update.UpdateId != 0 {
		session.SendProto(wire.KindAlarmReceipt, &wire.AlarmReceipt{RunId: c.runID, UpdateId: update.UpdateId})
	}
	for _, record := range update.Records {
		if alarm.Validate(record) != nil {
			continue
		}
		key := alarm.GetKey(record)
		known := c.records[key]
		c.records[key], _ = alarm.Merge(known, record)
		if known == nil || !alarm.Describe(known).Equal(alarm.Describe(c.records[key])) {
			c.changed[key] = struct{}{}
			c.notifyChange()
		}
	}
}
