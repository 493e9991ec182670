package browser

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"ringtalk/client"
	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const (
	// Rounds are at least minAlarmInterval apart, so that a surge takes few messages. Each round checks the
	// consoles' roles and repeats failed actions, so they are at most maxAlarmInterval apart.
	minAlarmInterval = 20 * time.Millisecond
	maxAlarmInterval = time.Second
	// maxAlarmsPerRound bounds the time for which a round occupies the server's event loop.
	maxAlarmsPerRound = 1024
	maxPendingActions = 65536
)

// alarmBoard serves all consoles of a gateway from the server's own list of alarms, and encodes each change once.
// It is safe for concurrent use.
type alarmBoard struct {
	config *Config
	// wakeUps has an element if a round is due.
	wakeUps chan struct{}

	mutex     sync.Mutex
	consoles  map[*session]*console
	actions   map[alarmAction]actionOrigin
	isRunning bool
}

// console is a page that watches the alarms. Its fields other than dispatcher belong to alarmBoard.run.
type console struct {
	session *session
	// dispatcher is nil unless the latest round has found that the page may watch.
	dispatcher atomic.Pointer[identity.Identity]
	// sentIndex is that of the latest change that the page has.
	sentIndex uint64
	isCurrent bool
	// While the page reads a large update, it has the state wasCurrent and gets previews of the changes after previewIndex.
	isReading, wasCurrent bool
	previewIndex          uint64
	// unreachableServers are those that the page was last told to watch itself.
	unreachableServers []Server
	isSample           bool
	// queriedAlarms has the acknowledged alarms that the page has asked for in this round.
	queriedAlarms []alarm.Info
}

func (c *console) getStartIndex() uint64 {
	if c.isReading {
		return c.previewIndex
	}
	return c.sentIndex
}

type alarmAction struct {
	key      alarm.Key
	sequence uint64
	// acknowledger is nil if the action only marks the alarm as shown.
	acknowledger *session
	// querier is set if the action only asks whether the alarm is acknowledged, which a page does with sequence zero.
	querier *console
}

type actionOrigin struct {
	dispatcher identity.Identity
	madeAt     time.Time
}

// alarmUpdate has the changes after one index.
type alarmUpdate struct {
	alarms    []alarm.Info
	lastIndex uint64
	encoded   *encodedMessage
}

func (b *alarmBoard) requestRound() {
	select {
	case b.wakeUps <- struct{}{}:
	default:
	}
}

func (b *alarmBoard) addConsole(s *session) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.consoles[s] == nil {
		b.consoles[s] = &console{session: s}
		b.requestRound()
	}
	if !b.isRunning {
		b.isRunning = true
		go b.run()
	}
}

func (b *alarmBoard) removeConsole(s *session) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.consoles, s)
}

// addAction ignores a page that does not watch yet. A page repeats an acknowledgement when it is sent the alarm.
func (b *alarmBoard) addAction(s *session, message pageMessage) {
	b.mutex.Lock()
	watcher := b.consoles[s]
	b.mutex.Unlock()
	if watcher == nil {
		return
	}
	if dispatcher := watcher.dispatcher.Load(); dispatcher != nil {
		action := alarmAction{key: alarm.Key{Handset: message.Alarm.Handset, ID: message.Alarm.ID}, sequence: message.Alarm.Sequence}
		if message.Type == "acknowledge_alarm" {
			action.acknowledger = s
		} else if action.sequence == 0 {
			action.querier = watcher
		}
		age := time.Duration(max(message.Age, 0)) * time.Millisecond
		b.queueAction(action, actionOrigin{*dispatcher, time.Now().Add(-age)})
		b.requestRound()
	}
}

func (b *alarmBoard) queueAction(action alarmAction, origin actionOrigin) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.actions) < maxPendingActions {
		b.actions[action] = origin
	}
}

// takeWork returns the consoles and some of the actions. If there is neither, run must end.
func (b *alarmBoard) takeWork() ([]*console, map[alarmAction]actionOrigin) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	actions := map[alarmAction]actionOrigin{}
	for action, origin := range b.actions {
		if len(actions) == maxAlarmsPerRound {
			b.requestRound()
			break
		}
		actions[action] = origin
		delete(b.actions, action)
	}
	b.isRunning = len(b.consoles)+len(actions) > 0
	return slices.Collect(maps.Values(b.consoles)), actions
}

func (b *alarmBoard) run() {
	config := b.config
	var stopWatching func()
	if config.CallNode(func() { stopWatching = config.Alarms.WatchChanges(b.requestRound) }) != nil {
		return
	}
	for consoles, actions := b.takeWork(); len(consoles)+len(actions) > 0; consoles, actions = b.takeWork() {
		if b.runRound(consoles, actions) != nil {
			return
		}
		time.Sleep(minAlarmInterval)
		select {
		case <-b.wakeUps:
		case <-time.After(maxAlarmInterval):
		}
	}
	_ = config.CallNode(stopWatching) // An error means that the server has stopped.
}

func (b *alarmBoard) runRound(consoles []*console, actions map[alarmAction]actionOrigin) error {
	config, updates := b.config, map[uint64]*alarmUpdate{}
	for _, watcher := range consoles {
		watcher.isReading = watcher.session.hasUnreadAlarmUpdate()
	}
	unreachableServers, isSample := []Server{}, false
	err := config.CallNode(func() {
		var members []overlay.Member
		members, isSample = config.Alarms.ListUnreachableServers()
		for _, member := range members {
			if member.URL != "" {
				unreachableServers = append(unreachableServers, Server{Name: member.Name, Site: member.Site, URL: member.URL})
			}
		}
		for action, origin := range actions {
			b.applyAction(action, origin)
		}
		for _, watcher := range consoles {
			if index := watcher.getStartIndex(); watcher.authorize(config.Node) && updates[index] == nil {
				alarms, lastIndex := config.Alarms.ListChanges(index, maxAlarmsPerRound)
				updates[index] = &alarmUpdate{alarms: alarms, lastIndex: lastIndex}
			}
		}
	})
	for _, watcher := range consoles {
		watcher.sendQueriedAlarms()
		watcher.sendUnreachableServers(unreachableServers, isSample)
		switch update, isAuthorized := updates[watcher.getStartIndex()], watcher.dispatcher.Load() != nil; {
		case watcher.isReading:
			if isAuthorized && update != nil {
				watcher.sendPreview(update)
			}
		case isAuthorized && update != nil:
			watcher.sendUpdate(update)
			if !update.isLast() {
				b.requestRound()
			}
		case watcher.isCurrent:
			watcher.isCurrent = false
			watcher.session.page.sendMessage(gatewayMessage{
				"type": "alarms", "alarms": []client.Alarm{}, "isCurrent": false,
			})
		}
	}
	return err
}

// applyAction runs on the server's event loop.
func (b *alarmBoard) applyAction(action alarmAction, origin actionOrigin) {
	config, dispatcher := b.config, origin.dispatcher
	switch {
	case !config.Node.IsDispatcher(dispatcher):
	case action.querier != nil:
		if record := config.Alarms.FindRecord(action.key); record != nil && !alarm.IsOpen(record) {
			action.querier.queriedAlarms = append(action.querier.queriedAlarms, alarm.Describe(record))
		}
	case !config.Alarms.HasPress(action.key, action.sequence):
	case action.acknowledger == nil:
		config.Alarms.MarkShown(action.key, action.sequence)
	case config.Alarms.IsReadmittedSince(dispatcher, time.Since(origin.madeAt)):
		refused := client.Alarm{Handset: action.key.Handset, ID: action.key.ID, Sequence: action.sequence}
		action.acknowledger.page.sendMessage(gatewayMessage{"type": "acknowledgement_refused", "alarm": refused})
	default:
		acknowledgement := &wire.AlarmAction{
			Handset: action.key.Handset, Id: action.key.ID, Sequence: action.sequence,
			IsAcknowledgement: true, NeedsResolution: true,
		}
		config.Alarms.ApplyAction(dispatcher, acknowledgement, func(_ alarm.Info, err error) {
			if err != nil {
				time.AfterFunc(maxAlarmInterval, func() { b.queueAction(action, origin) })
			}
		})
	}
}

// authorize runs on the server's event loop, and reports whether the page may watch.
func (c *console) authorize(node Node) bool {
	dispatcher := c.session.verifiedIdentity.Load()
	if dispatcher != nil && (time.Now().After(dispatcher.ExpiresAt) || !node.IsDispatcher(*dispatcher)) {
		dispatcher = nil
	}
	c.dispatcher.Store(dispatcher)
	return dispatcher != nil
}

func (c *console) sendUnreachableServers(servers []Server, isSample bool) {
	if c.dispatcher.Load() != nil && (!slices.Equal(servers, c.unreachableServers) || isSample != c.isSample) {
		c.unreachableServers, c.isSample = servers, isSample
		c.session.page.sendMessage(gatewayMessage{"type": "unreachable_servers", "servers": servers, "isSample": isSample})
	}
}

func (c *console) sendQueriedAlarms() {
	if len(c.queriedAlarms) == 0 {
		return
	}
	if encoded, err := encodeAlarms(c.queriedAlarms, c.isCurrent && (c.wasCurrent || !c.isReading)); err == nil {
		c.session.page.socket.Send(websocket.MessageText, encoded.content)
	}
	c.queriedAlarms = nil
}

func (u *alarmUpdate) isLast() bool { return len(u.alarms) < maxAlarmsPerRound }

func (u *alarmUpdate) listOpenAlarms() []alarm.Info {
	return slices.DeleteFunc(slices.Clone(u.alarms), func(info alarm.Info) bool { return info.State == alarm.StateAcknowledged })
}

// sendPreview lets a few open alarms overtake the large update. The next update repeats them, in case that one has older versions.
func (c *console) sendPreview(update *alarmUpdate) {
	c.previewIndex = update.lastIndex
	open := update.listOpenAlarms()
	encoded, err := encodeAlarms(open, c.wasCurrent)
	if err == nil && len(open) > 0 && !encoded.isLarge() {
		c.session.sendAlarmUpdate(encoded)
	}
}

func encodeAlarms(infos []alarm.Info, isCurrent bool) (*encodedMessage, error) {
	alarms := make([]watchedAlarm, 0, len(infos))
	for _, info := range infos {
		alarms = append(alarms, describeAlarm(info))
	}
	return encodeCompressibleMessage(gatewayMessage{"type": "alarms", "alarms": alarms, "isCurrent": isCurrent})
}

func (c *console) sendUpdate(update *alarmUpdate) {
	c.wasCurrent, c.previewIndex = c.isCurrent, update.lastIndex
	if c.sentIndex, c.isCurrent = update.lastIndex, update.isLast(); c.wasCurrent && len(update.alarms) == 0 {
		return
	}
	if update.encoded == nil {
		var err error
		if update.encoded, err = encodeAlarms(update.alarms, c.isCurrent); err != nil {
			c.session.page.disconnect(err)
			return
		}
	}
	if update.encoded.isLarge() {
		c.sendFirstOpenAlarm(update)
	}
	c.session.sendAlarmUpdate(update.encoded)
}

// sendFirstOpenAlarm makes the console sound without waiting for all of update, which can take seconds on a slow link.
// It selects the oldest, because a page pins the alarms that it receives last.
func (c *console) sendFirstOpenAlarm(update *alarmUpdate) {
	if open := update.listOpenAlarms(); len(open) > 0 {
		oldest := slices.MinFunc(open, func(a, b alarm.Info) int { return a.ReceivedAt.Compare(b.ReceivedAt) })
		c.sendPreview(&alarmUpdate{alarms: []alarm.Info{oldest}, lastIndex: update.lastIndex})
	}
}

// watchedAlarm is an alarm in a console's list.
type watchedAlarm struct {
	client.Alarm
	Notes []alarm.Note `json:"notes,omitempty"`
}

func describeAlarm(info alarm.Info) watchedAlarm {
	return watchedAlarm{Notes: info.Notes, Alarm: client.Alarm{
		Handset: info.Handset, ID: info.ID, Sequence: info.Sequence, PressCount: info.PressCount, Group: info.Group,
		RaisedAt: info.RaisedAt, ReceivedAt: info.ReceivedAt, Location: (*client.Location)(info.Location),
		State:       client.AlarmState(info.State),
		IsWithdrawn: info.IsWithdrawn, IsWithdrawalStored: info.IsWithdrawalStored,
		AcknowledgedBy: info.AcknowledgedBy, AcknowledgedAt: info.AcknowledgedAt,
		NeedsResolution: info.NeedsResolution, ResolvedBy: info.ResolvedBy, ResolvedAt: info.ResolvedAt,
		IsUnconfirmed: info.IsUnconfirmed,
	}}
}
