package alarmclient

import (
	"maps"
	"slices"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/handset/sessionpool"
	"ringtalk/internal/network/transport"
)

// WatchStatus says whether a console's list of alarms can be trusted.
type WatchStatus string

// The values of WatchStatus. client.WatchStatus documents them.
const (
	WatchConnecting WatchStatus = "connecting"
	WatchCurrent    WatchStatus = "current"
	WatchRefused    WatchStatus = "refused"
)

// Console keeps a dispatcher's copy of all alarms. It removes no alarm that is unresolved, so a server that
// lacks one cannot hide it.
type Console struct {
	env       machine.Environment
	pool      *sessionpool.Pool
	exchanges *exchange.Table
	onChange  func()
	// OnRefusal, unless it is nil, gets the alarm of each change that a server has refused, and the text of a note.
	OnRefusal func(refused alarm.Info, note string)
	runID     uint64
	timer     *clock.Timer

	servers []*watchedServer
	// These are watched alike, and have the most recently named one last. A sample displaces no unreachableServers.
	hubs, unreachableServers, sampledServers []knownHub
	// alternatesDueAt is when to ask for the hubs again.
	alternatesDueAt clock.Time
	// searchCount counts the attempts to find a server, while none answers.
	searchCount int
	status      WatchStatus
	// isCertificateRejected means that a server has rejected the certificate since the latest status from any.
	isCertificateRejected bool

	records map[alarm.Key]*wire.AlarmRecord
	// checkTimes has the time of the next check of each alarm that needs one.
	checkTimes map[alarm.Key]clock.Time
	// remainingCheckCounts says how often an acknowledged alarm is still checked.
	remainingCheckCounts map[alarm.Key]int
	// changed has the alarms that TakeChanges has not returned. isNotified means that onChange has run since.
	changed    map[alarm.Key]struct{}
	isNotified bool

	// actions has those whose effect no server has reported yet.
	actions map[actionKey]*pendingAction
	// nextActionAt is the earliest first attempt of a further action.
	nextActionAt clock.Time
}

// NewConsole starts to watch. onChange runs once after each call of TakeChanges, when there is news.
func NewConsole(
	env machine.Environment, endpoint *transport.Endpoint, pool *sessionpool.Pool, exchanges *exchange.Table,
	onChange func(),
) *Console {
	c := &Console{
		env: env, pool: pool, onChange: onChange, runID: env.Random.Uint64() | 1, status: WatchConnecting,
		records: map[alarm.Key]*wire.AlarmRecord{}, changed: map[alarm.Key]struct{}{},
		exchanges: exchanges, actions: map[actionKey]*pendingAction{}, checkTimes: map[alarm.Key]clock.Time{},
		remainingCheckCounts: map[alarm.Key]int{},
	}
	c.timer = env.Scheduler.AfterFunc(0, c.refreshSubscriptions)
	transport.HandleProto(endpoint, wire.KindAlarmUpdate, transport.FromServers, c.handleUpdate)
	transport.HandleProto(endpoint, wire.KindAlarmWatchStatus, transport.FromServers, c.handleStatus)
	transport.HandleProto(endpoint, wire.KindAlarmAction, transport.FromServers, c.handleRefusedAction)
	endpoint.OnRejected(c.handleRejection)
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
	c.removeResolved()
	return alarms, c.status
}

// removeResolved bounds the resolved alarms. The newer half stays, so that a delayed update
// cannot open one again.
func (c *Console) removeResolved() {
	const maxResolvedCount = 16384
	if len(c.records) <= maxResolvedCount {
		return
	}
	var times []int64
	for _, record := range c.records {
		if alarm.IsResolved(record) {
			times = append(times, alarm.GetResolutionTime(record))
		}
	}
	if slices.Sort(times); len(times) > maxResolvedCount {
		maps.DeleteFunc(c.records, func(_ alarm.Key, record *wire.AlarmRecord) bool {
			return alarm.IsResolved(record) && alarm.GetResolutionTime(record) <= times[len(times)/2]
		})
	}
}

// Close ends the subscriptions.
func (c *Console) Close() {
	c.timer.Stop()
	for _, action := range c.actions {
		action.exchange.Stop()
	}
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
		wasAcknowledged := known != nil && !alarm.IsOpen(known)
		c.scheduleCheck(record, wasAcknowledged && alarm.IsResolved(known) == alarm.IsResolved(c.records[key]))
		c.observeConfirmation(session.Peer().ID, record)
		if known == nil || !alarm.Describe(known).Equal(alarm.Describe(c.records[key])) {
			c.changed[key] = struct{}{}
			c.notifyChange()
		}
	}
}
