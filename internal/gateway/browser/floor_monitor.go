package browser

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"ringtalk/internal/base/wire"
)

const (
	// A busy floor is read more often, so that its release shows promptly.
	idleFloorInterval = time.Second
	busyFloorInterval = 250 * time.Millisecond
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
	fetchFloor FloorFetcher
	mutex      sync.Mutex
	watches    map[string]*floorWatch
}

type floorWatch struct {
	pages map[*page]bool
	// latest is nil until the first read has ended.
	latest *FloorState
	stop   context.CancelFunc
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
			if delete(watch.pages, p); len(watch.pages) == 0 {
				watch.stop()
				delete(m.watches, group)
			}
		}
	}
}

func (m *floorMonitor) addWatch(p *page, group string) {
	watch := m.watches[group]
	if watch == nil {
		ctx, stop := context.WithCancel(context.Background())
		watch = &floorWatch{pages: map[*page]bool{}, stop: stop}
		m.watches[group] = watch
		go m.pollFloor(ctx, group, watch)
	}
	if !watch.pages[p] && watch.latest != nil {
		p.sendFloor(*watch.latest)
	}
	watch.pages[p] = true
}

func (m *floorMonitor) pollFloor(ctx context.Context, group string, watch *floorWatch) {
	for ctx.Err() == nil {
		answers := make(chan *wire.FloorDescription, 1)
		m.fetchFloor(group, func(description *wire.FloorDescription) { answers <- description })
		var description *wire.FloorDescription
		select {
		case description = <-answers:
		case <-time.After(floorAnswerTimeout):
		}
		m.publishState(watch, describeFloor(group, description))
		if description.GetHolder() != nil {
			time.Sleep(busyFloorInterval)
		} else {
			time.Sleep(idleFloorInterval)
		}
	}
}

func (m *floorMonitor) publishState(watch *floorWatch, state FloorState) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if reflect.DeepEqual(watch.latest, &state) {
		return
	}
	watch.latest = &state
	for p := range watch.pages {
		p.sendFloor(state)
	}
}

func (p *page) sendFloor(state FloorState) {
	p.sendMessage(gatewayMessage{"type": "floor", "floor": state})
}

// floorSubscription watches those of a page's requested floors whose group it is a member of. It
// is safe for concurrent use.
type floorSubscription struct {
	page  *page
	mutex sync.Mutex
	// A group is permitted if the profile lists it or, since a profile needs a majority, if it is joined.
	requestedGroups, profileGroups, joinedGroups []string
	watchedGroups                                []string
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

func (s *floorSubscription) close() { s.update(func() { s.requestedGroups = nil }) }

func (s *floorSubscription) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	groups := slices.DeleteFunc(slices.Clone(s.requestedGroups), func(group string) bool {
		return !slices.Contains(s.joinedGroups, group) && !slices.Contains(s.profileGroups, group)
	})
	s.page.gateway.floors.replaceWatches(s.page, s.watchedGroups, groups)
	s.watchedGroups = groups
}
