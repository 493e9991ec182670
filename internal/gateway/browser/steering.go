package browser

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ringtalk/client"
)

// A gateway takes the stream of each group of its pages, and watches that group's replicas. In a large ring it shares
// little among its pages, so it asks them to move to servers that carry their selected group anyway. That is the
// request of a busy gateway with another list of servers, so a page leaves only once the others serve it.

const (
	// In a ring of at most maxUnsteeredServerCount, the pages of a typical group cover most servers wherever they
	// connect, so a move would save less than its handshakes cost. journal/browser-gateway.md has the figures.
	maxUnsteeredServerCount = 16
	// A gateway moves one page per steeringInterval. A move costs as much CPU time as it saves in about ten minutes.
	steeringInterval = time.Second
	// steeringDelay lets a mass connection end, and spares a user who only passes through a group.
	steeringDelay = 20 * time.Second
	// The standby of a page that moves becomes its primary, and is then asked too. In that order, the new primary is in
	// the site of the old one.
	standbySteeringDelay = 2 * steeringDelay
	// A page that has just moved here may have been refused by those servers, or have left them for their load.
	movedSteeringDelay = 10 * time.Minute
)

// steeringState says when a page may be asked to move. It is safe for concurrent use.
type steeringState struct {
	mutex sync.Mutex
	group string
	dueAt time.Time
	// targets precede the other servers in the page's list.
	targets []Server
}

// noteSelection takes the page's selection, which may be unchanged.
func (s *steeringState) noteSelection(now time.Time, selection client.Selection, hasMoved bool) {
	group := selection.Selected
	if group == "" && len(selection.Scanned) > 0 {
		group = selection.Scanned[0]
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case group == s.group:
	case s.group == "" && hasMoved:
		s.group, s.dueAt = group, now.Add(movedSteeringDelay)
	default:
		s.group, s.dueAt = group, now.Add(steeringDelay)
	}
}

// takeDueGroup returns the selected group, at most once per movedSteeringDelay, and otherwise "".
func (s *steeringState) takeDueGroup(now time.Time, isStandby bool) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Before(s.dueAt) || isStandby && now.Before(s.dueAt.Add(standbySteeringDelay)) {
		return ""
	}
	s.dueAt = now.Add(movedSteeringDelay)
	return s.group
}

// setTargets keeps one of candidates in each site, and puts that of site first.
func (s *steeringState) setTargets(candidates []Server, site string) {
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	var targets []Server
	for _, candidate := range candidates {
		switch {
		case slices.ContainsFunc(targets, func(target Server) bool { return target.Site == candidate.Site }):
		case candidate.Site == site:
			targets = slices.Insert(targets, 0, candidate)
		default:
			targets = append(targets, candidate)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.targets = targets
}

func (s *steeringState) getTargets() []Server {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.targets
}

func (s *session) isStandby() bool {
	s.user.mutex.Lock()
	defer s.user.mutex.Unlock()
	return s.user.isStandby
}

// steerPages does nothing under load, to which the handshakes would add.
func (g *Gateway) steerPages(now time.Time) {
	if len(*g.servers.Load()) <= maxUnsteeredServerCount || g.getLoad() >= moderateLoad || g.load.isCongested.Load() {
		return
	}
	for _, s := range g.listSessions() {
		if s.page.isConsole || s.isAskedToMove.Load() {
			continue
		}
		var candidates []Server
		if group := s.page.steering.takeDueGroup(now, s.isStandby()); group != "" {
			_ = g.config.CallNode(func() { candidates = g.config.Node.ListBetterGateways(group) }) // Or there are none.
		}
		if len(candidates) > 0 {
			s.page.steering.setTargets(candidates, g.config.Site)
			s.queueServers()
			s.reportBusy(true)
			return
		}
	}
}
