package browser

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"ringtalk/internal/base/wire"
)

const (
	// A floor that only crews watch is confirmed every quietFloorInterval, and read busyFloorInterval after a sign of a
	// change that the frames do not show. A read costs a round of the range's replicas, so a free floor is confirmed by
	// the reports that the server's subscriptions carry, if they are recent enough.
	quietFloorInterval = 8 * time.Second
	// idleFloorInterval applies to consoles and to an unavailable floor.
	idleFloorInterval = time.Second
	// A held floor is read more often, so that its release shows promptly, unless its burst shows that.
	busyFloorInterval = 250 * time.Millisecond
	floorTickInterval = 125 * time.Millisecond
	// floorAnswerTimeout is how long a controller may be silent before its floor counts as
	// unavailable. It exceeds an election, and is below the time in which a press is refused.
	floorAnswerTimeout = 1500 * time.Millisecond
	// maxWatchedFloors equals the number of groups that a handset can receive.
	maxWatchedFloors = 256
)

// FloorState is what a page is told about a group's floor. Received frames cannot tell it whether
// the group has a majority, or whether a silent talker holds the floor.
type FloorState struct {
	Group string `json:"group"`
	// IsAvailable is false if no controller answered. The other fields are then unknown.
	IsAvailable bool           `json:"isAvailable"`
	Token       uint64         `json:"token,string"`
	Holder      *floorRequest  `json:"holder,omitempty"`
	Queue       []floorRequest `json:"queue,omitempty"`
}

type floorRequest struct {
	Handset  string `json:"handset"`
	Priority uint32 `json:"priority"`
}

func describeFloor(group string, description *wire.FloorDescription) FloorState {
	state := FloorState{Group: group, IsAvailable: description != nil, Token: description.GetToken()}
	if holder := description.GetHolder(); holder != nil {
		state.Holder = &floorRequest{holder.Handset, holder.Priority}
	}
	for _, entry := range description.GetQueue() {
		state.Queue = append(state.Queue, floorRequest{entry.Handset, entry.Priority})
	}
	return state
}

// floorMonitor reads each watched floor once for all pages, and sends them its changes. It is safe
// for concurrent use.
type floorMonitor struct {
	config  *Config
	mutex   sync.Mutex
	watches map[string]*floorWatch

	// signalMutex is separate because event loops must not wait while a floor is sent to thousands of pages.
	signalMutex sync.Mutex
	// signals has the latest argument of signalChange for each group since the previous tick.
	signals map[string]bool
	// hasServerChanged is set by NotifyServerChange until the next tick.
	hasServerChanged atomic.Bool
}

type floorWatch struct {
	pages        map[*page]bool
	consoleCount int
	// isPlaying says that the pages are receiving a burst. Otherwise the floor may have changed at signaledAt.
	isPlaying  bool
	signaledAt time.Time
	// message is the encoding of latest, or nil until the first read has ended.
	latest  FloorState
	message []byte
	// answers gets the result of the read that began at readAt. It is nil between reads.
	answers chan floorAnswer
	readAt  time.Time
	// reportedAt is when latest was last true. It is zero if the replicas' reports did not confirm that when it was due.
	reportedAt time.Time
	// phase follows the group's position in the ring, so that reads of one range share their datagrams.
	phase time.Duration
}

// replaceWatches makes p watch groups instead of previousGroups.
func (m *floorMonitor) replaceWatches(p *page, previousGroups, groups []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, group := range groups {
		m.addWatch(p, group)
	}
	for _, group := range previousGroups {
		if watch := m.watches[group]; watch != nil && !slices.Contains(groups, group) {
			if p.isConsole && watch.pages[p] {
				watch.consoleCount--
			}
			if delete(watch.pages, p); len(watch.pages) == 0 {
				delete(m.watches, group)
			}
		}
	}
}

func (m *floorMonitor) addWatch(p *page, group string) {
	watch := m.watches[group]
	if watch == nil {
		position := time.Duration(wire.GroupID(group).Bytes()[0])
		watch = &floorWatch{pages: map[*page]bool{}, phase: quietFloorInterval * position / 256}
		m.watches[group] = watch
	}
	if watch.pages[p] {
		return
	}
	if watch.isPlaying && watch.latest.IsAvailable && watch.latest.Holder == nil {
		// Only the burst has told the other pages that the floor is held, and p may get no frame of it.
		if watch.latest, watch.message = (FloorState{}), nil; watch.answers == nil {
			watch.readAt = time.Time{}
		}
	}
	if watch.message != nil {
		p.socket.Send(websocket.MessageText, watch.message)
	}
	if p.isConsole {
		watch.consoleCount++
	}
	watch.pages[p] = true
}

// signalChange says that a burst has started in group or, unless isPlaying, that its floor may have changed.
func (m *floorMonitor) signalChange(group string, isPlaying bool) {
	m.signalMutex.Lock()
	defer m.signalMutex.Unlock()
	m.signals[group] = isPlaying
}

// NotifyServerChange says that a server has failed, joined or left, so that groups may have lost their majority.
func (g *Gateway) NotifyServerChange() { g.floors.hasServerChanged.Store(true) }

// signalLostMajorities signals only those floors. Reading all would load the servers when they can least afford it.
func (m *floorMonitor) signalLostMajorities() {
	m.mutex.Lock()
	groups := slices.Collect(maps.Keys(m.watches))
	m.mutex.Unlock()
	_ = m.config.CallNode(func() { // After an error the periodic reads time out.
		for _, group := range slices.DeleteFunc(groups, m.config.Node.ReachesMajority) {
			m.signalChange(group, false)
		}
	})
}

func (m *floorMonitor) takeSignals() (signals map[string]bool) {
	m.signalMutex.Lock()
	defer m.signalMutex.Unlock()
	signals, m.signals = m.signals, map[string]bool{}
	return signals
}

// pollFloors publishes the reads that have ended, and starts those that are due.
func (m *floorMonitor) pollFloors() {
	if m.hasServerChanged.Swap(false) {
		m.signalLostMajorities()
	}
	reads := m.advanceWatches(time.Now())
	if len(reads) == 0 {
		return
	}
	// After an error the reads time out.
	_ = m.config.CallNode(func() {
		for _, read := range reads {
			read.start(m.config.Node, time.Now())
		}
	})
}

// floorRead is one read that is due.
type floorRead struct {
	group string
	// isRoutine says that the floor was free at token, and that nothing suggests a change.
	isRoutine bool
	token     uint64
	answers   chan<- floorAnswer
}

// floorAnswer is the result of a floorRead.
type floorAnswer struct {
	state FloorState
	// reportedAt is the new value of floorWatch.reportedAt.
	reportedAt time.Time
}

func (r floorRead) start(node Node, now time.Time) {
	reportedAt := now
	if r.isRoutine {
		if age, isReported := node.GetFreeFloorAge(r.group, r.token); isReported && age < quietFloorInterval-floorTickInterval {
			r.answers <- floorAnswer{FloorState{Group: r.group, IsAvailable: true, Token: r.token}, now.Add(-age)}
			return
		}
		reportedAt = time.Time{}
	}
	node.FetchFloor(r.group, func(description *wire.FloorDescription, err error) {
		if err != nil {
			description = nil
		}
		r.answers <- floorAnswer{describeFloor(r.group, description), reportedAt}
	})
}

// advanceWatches returns the reads that are due.
func (m *floorMonitor) advanceWatches(now time.Time) (reads []floorRead) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	signals := m.takeSignals()
	for group, watch := range m.watches {
		if isPlaying, isSignaled := signals[group]; isSignaled {
			watch.isPlaying, watch.signaledAt = isPlaying, now
		}
		switch {
		case len(watch.answers) > 0:
			watch.finishRead(<-watch.answers)
		case watch.answers != nil && now.Sub(watch.readAt) >= floorAnswerTimeout:
			watch.finishRead(floorAnswer{state: describeFloor(group, nil)})
		}
		if watch.answers == nil && (watch.isSignalDue(now) || watch.isIntervalOver(now)) {
			isRoutine := watch.isQuiet() && !watch.isSignalDue(now)
			watch.answers, watch.readAt = make(chan floorAnswer, 1), now
			reads = append(reads, floorRead{group, isRoutine, watch.latest.Token, watch.answers})
		}
	}
	return reads
}

func (w *floorWatch) isSignalDue(now time.Time) bool {
	dueAt := w.signaledAt.Add(busyFloorInterval - floorTickInterval/2) // Both times are ticks, which jitter.
	return !w.isPlaying && w.readAt.Before(dueAt) && now.After(dueAt)
}

// isQuiet reports whether the floor was free, and only crews watch it.
func (w *floorWatch) isQuiet() bool {
	return w.consoleCount == 0 && w.latest.IsAvailable && w.latest.Holder == nil && len(w.latest.Queue) == 0
}

func (w *floorWatch) isIntervalOver(now time.Time) bool {
	interval := quietFloorInterval
	switch {
	case w.isQuiet() && !w.reportedAt.IsZero():
		return now.Sub(w.reportedAt) >= quietFloorInterval-floorTickInterval
	case w.latest.Holder != nil && (!w.isPlaying || w.consoleCount > 0):
		interval = busyFloorInterval
	case w.consoleCount > 0 || !w.latest.IsAvailable:
		interval = idleFloorInterval
	}
	return !now.Add(w.phase).Truncate(interval).Equal(w.readAt.Add(w.phase).Truncate(interval))
}

func (w *floorWatch) finishRead(answer floorAnswer) {
	state := answer.state
	if w.answers, w.reportedAt = nil, answer.reportedAt; reflect.DeepEqual(w.latest, state) {
		return
	}
	w.latest = state
	w.message, _ = json.Marshal(gatewayMessage{"type": "floor", "floor": state}) // Its fields always encode.
	for p := range w.pages {
		p.socket.Send(websocket.MessageText, w.message)
	}
}

// floorSubscription watches those of a page's requested floors whose group it is a member of. It
// is safe for concurrent use.
type floorSubscription struct {
	page  *page
	mutex sync.Mutex
	// A group is permitted if the profile lists it or, since a profile needs a majority, if it is joined.
	requestedGroups, profileGroups, joinedGroups []string
	watchedGroups                                []string
	// isRefused says that the servers refuse the page's credentials, which outdates the permitted groups.
	isRefused bool
}

func (s *floorSubscription) request(groups []string) error {
	if len(groups) > maxWatchedFloors {
		return fmt.Errorf("a watch has %d groups; the limit is %d", len(groups), maxWatchedFloors)
	}
	s.update(func() { s.requestedGroups = groups })
	return nil
}

func (s *floorSubscription) setProfileGroups(groups []string) {
	s.update(func() { s.profileGroups = groups })
}

func (s *floorSubscription) setJoined(group string, isJoined bool) {
	s.update(func() {
		s.joinedGroups = slices.DeleteFunc(s.joinedGroups, func(name string) bool { return name == group })
		if isJoined {
			s.joinedGroups = append(s.joinedGroups, group)
		}
	})
}

func (s *floorSubscription) setRefused(isRefused bool) { s.update(func() { s.isRefused = isRefused }) }

func (s *floorSubscription) close() { s.update(func() { s.requestedGroups = nil }) }

func (s *floorSubscription) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	groups := slices.DeleteFunc(slices.Clone(s.requestedGroups), func(group string) bool {
		return s.isRefused || !slices.Contains(s.joinedGroups, group) && !slices.Contains(s.profileGroups, group)
	})
	s.page.gateway.floors.replaceWatches(s.page, s.watchedGroups, groups)
	s.watchedGroups = groups
}
