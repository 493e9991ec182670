package handset

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/registration"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// EventFallbackChanged reports a new result of Handset.Fallback or Handset.ListUnavailableGroups.
const EventFallbackChanged EventType = "fallback_changed"

const (
	// The first promptQueryCount queries are promptQueryInterval apart, because the servers of a site notice a cut at
	// different times. No decision precedes decisiveQueryCount of them, which a server of another site may answer.
	promptQueryCount    = 10
	promptQueryInterval = 250 * time.Millisecond
	decisiveQueryCount  = 2
	queryInterval       = time.Second
	// answerLifetime outlasts two lost queries. An offer lasts longer, because silence is no reason to return.
	answerLifetime = 3*queryInterval + queryInterval/2
	offerLifetime  = 10 * queryInterval
	// fallbackHangTime is how long a handset that has returned still hears the fallback group, in which the others
	// may not have finished.
	fallbackHangTime = 10 * time.Second
	// maxCandidateCount bounds the groups of a query that are not joined.
	maxCandidateCount = 64
)

// Fallback says whether a site's fallback group replaces the handset's own groups. The zero value is normal service.
type Fallback struct {
	// Group is the fallback group that the handset should hear, or empty.
	Group string
	// IsActive means that every server that the handset reaches is cut off.
	IsActive bool
	// AvailableGroups are the joined groups, and those of SetFallbackCandidates, that have a majority nevertheless.
	AvailableGroups []string
}

// fallbackAnswer is the latest answer of one server.
type fallbackAnswer struct {
	*wire.FallbackAnswer
	receivedAt clock.Time
	roundTrip  time.Duration
}

// fallbackMonitor queries the handset's servers from the first notice of a cut until none offers a group.
type fallbackMonitor struct {
	handset *Handset
	timer   *clock.Timer
	state   Fallback
	// queryCount is zero while the monitor is idle.
	queryCount                    int
	queriedAt                     clock.Time
	answers                       map[wire.ID]fallbackAnswer
	candidates, unavailableGroups []string
	// askedAt has the groups of the latest query, with the time from which every query has had them. That is zero for
	// those of the first.
	askedAt map[string]clock.Time
	// heardUntil is when state.Group is dropped.
	heardUntil clock.Time
	// activeAt is the latest time at which state.IsActive was set.
	activeAt clock.Time
	// wasReceiveOnly is the argument of SetSavedReceiveOnly.
	wasReceiveOnly bool
}

// Fallback returns the current state. The caller must not modify it, and joins its Group itself.
func (h *Handset) Fallback() Fallback { return h.fallback.state }

// ListUnavailableGroups returns the groups that are known to have no majority during an active fallback. A group about which
// the servers have not answered yet is neither here nor in Fallback.AvailableGroups. The caller must not modify the result.
func (h *Handset) ListUnavailableGroups() []string { return h.fallback.unavailableGroups }

// SetFallbackCandidates names the groups that the user may talk in without having joined them, the likeliest first.
func (h *Handset) SetFallbackCandidates(groups []string) {
	h.fallback.candidates = slices.Clone(groups[:min(len(groups), maxCandidateCount)])
}

// SetSavedReceiveOnly says whether an earlier run's profile was receive-only in all of its groups. That applies until a
// profile arrives.
func (h *Handset) SetSavedReceiveOnly(isReceiveOnly bool) { h.fallback.wasReceiveOnly = isReceiveOnly }

// statesReceiveOnly returns wire.FloorRequest.IsReceiveOnly for group.
func (h *Handset) statesReceiveOnly(group wire.ID) bool {
	if !group.IsFallbackGroup() {
		return false
	} else if h.profile.Version == 0 {
		return h.fallback.wasReceiveOnly
	}
	memberships := slices.Concat(h.profile.Groups, h.profile.Incidents)
	return len(memberships) > 0 && !slices.ContainsFunc(memberships, func(m registration.Membership) bool { return !m.ReceiveOnly })
}

func (h *Handset) startFallbackMonitor() {
	m := &h.fallback
	m.handset, m.timer = h, h.env.Scheduler.NewTimer(m.sendQueries)
	h.endpoint.Handle(wire.KindFallbackNotice, transport.FromServers, func(*transport.Session, []byte) {
		if m.queryCount == 0 {
			m.answers = map[wire.ID]fallbackAnswer{}
			m.sendQueries()
		}
	})
	transport.HandleProto(h.endpoint, wire.KindFallbackAnswer, transport.FromServers, m.handleAnswer)
}

func (m *fallbackMonitor) sendQueries() {
	h := m.handset
	if h.isClosed {
		return
	}
	if m.updateState(); m.queryCount >= promptQueryCount && m.state.Group == "" && m.selectOffer() == "" {
		m.queryCount, m.answers = 0, nil
		return
	}
	denier, now := m.findRecentDenier(), h.env.Scheduler.Now()
	query := m.buildQuery(now)
	m.queriedAt = now
	for _, session := range h.pool.ListLiveSessions() {
		if !denier.IsZero() && session.Peer().ID != denier && m.reuseAnswer(now, session.Peer().ID) {
			continue
		}
		// All streams of a Feed pass through its server, so what the others reach does not matter.
		isRelevant := h.feed.Feed == nil || session.Peer().ID == h.feed.server
		if isRelevant {
			session.SendProto(wire.KindFallbackQuery, query)
		}
	}
	if m.queryCount++; m.queryCount < promptQueryCount {
		m.timer.ResetAfter(promptQueryInterval)
	} else {
		m.timer.ResetAfter(queryInterval)
	}
}

// buildQuery also updates m.askedAt.
func (m *fallbackMonitor) buildQuery(now clock.Time) *wire.FallbackQuery {
	query, previous := &wire.FallbackQuery{}, m.askedAt
	m.askedAt = map[string]clock.Time{}
	addGroup := func(name string) {
		if _, isAdded := m.askedAt[name]; isAdded || name == "" {
			return
		}
		askedAt, wasAsked := previous[name]
		if m.queryCount == 0 {
			askedAt = 0
		} else if !wasAsked {
			askedAt = now
		}
		m.askedAt[name], query.Groups = askedAt, append(query.Groups, wire.GroupID(name).Bytes())
	}
	for _, joined := range m.handset.calls {
		addGroup(joined.name)
	}
	for _, name := range m.candidates {
		addGroup(name)
	}
	return query
}

// findRecentDenier returns a server that has answered the latest queries and is not cut off, or zero. No other answer can
// start a fallback until that changes. Most handsets have such a server, and their queries would double the traffic.
func (m *fallbackMonitor) findRecentDenier() wire.ID {
	for _, server := range wire.SortedIDs(m.answers) {
		if answer := m.answers[server]; !answer.IsCutOff && answer.receivedAt > m.queriedAt {
			return server
		}
	}
	return wire.ID{}
}

// reuseAnswer reports whether the previous answer of server can replace a query, and renews it if it is a denial.
func (m *fallbackMonitor) reuseAnswer(now clock.Time, server wire.ID) bool {
	answer, hasAnswered := m.answers[server]
	if hasAnswered && !answer.IsCutOff {
		answer.receivedAt = now
		m.answers[server] = answer
		return true
	}
	return hasAnswered && m.queryCount < promptQueryCount
}

func (m *fallbackMonitor) handleAnswer(session *transport.Session, answer *wire.FallbackAnswer) {
	if _, isFallback := wire.ParseFallbackGroup(answer.FallbackGroup); !isFallback {
		answer.FallbackGroup = ""
	}
	if m.queryCount > 0 && !m.handset.isClosed {
		m.answers[session.Peer().ID] = fallbackAnswer{answer, m.handset.env.Scheduler.Now(), session.RoundTripTime()}
		m.updateState()
	}
}

// selectOffer prefers the configured site, then that of the current group, then that of the nearest server. In a site, it
// prefers the lowest range, and so the site's group to a server's.
func (m *fallbackMonitor) selectOffer() string {
	var offers []fallbackAnswer
	for _, server := range wire.SortedIDs(m.answers) {
		if m.answers[server].FallbackGroup != "" {
			offers = append(offers, m.answers[server])
		}
	}
	if len(offers) == 0 {
		return ""
	}
	rankOffer := func(offer fallbackAnswer) int {
		return slices.Index([]bool{offer.Site == m.handset.config.Site, offer.FallbackGroup == m.state.Group, true}, true)
	}
	preferred := slices.MinFunc(offers, func(a, b fallbackAnswer) int {
		return cmp.Or(cmp.Compare(rankOffer(a), rankOffer(b)), cmp.Compare(a.roundTrip, b.roundTrip))
	})
	// A server that is separated from the others of its site offers its own group. All crews must choose the same one.
	offers = slices.DeleteFunc(offers, func(offer fallbackAnswer) bool { return offer.Site != preferred.Site })
	return slices.MinFunc(offers, func(a, b fallbackAnswer) int {
		return cmp.Compare(wire.GetPinnedRange(a.FallbackGroup), wire.GetPinnedRange(b.FallbackGroup))
	}).FallbackGroup
}

func (m *fallbackMonitor) updateState() {
	h, now := m.handset, m.handset.env.Scheduler.Now()
	maps.DeleteFunc(m.answers, func(server wire.ID, answer fallbackAnswer) bool {
		// A server without a session cannot take its denial back.
		age := now.Sub(answer.receivedAt)
		return age >= offerLifetime || answer.FallbackGroup == "" && (age >= answerLifetime || h.pool.GetSession(server) == nil)
	})
	if m.queryCount <= decisiveQueryCount {
		return
	}
	offered := m.selectOffer()
	next := Fallback{Group: m.state.Group, IsActive: offered != ""}
	for _, answer := range m.answers {
		next.IsActive = next.IsActive && answer.IsCutOff
	}
	var unavailable []string
	switch {
	case next.IsActive:
		next.Group, m.heardUntil, m.activeAt = offered, now.Add(fallbackHangTime), now
		next.AvailableGroups, unavailable = m.classifyGroups()
	case offered != "" && h.isDispatcher(): // It may reach the other sites, while its crews do not.
		next.Group, m.heardUntil = offered, now.Add(fallbackHangTime)
	case now >= m.heardUntil && !m.hasBurst():
		next.Group = ""
	}
	if next.Group != m.state.Group || next.IsActive != m.state.IsActive ||
		!slices.Equal(next.AvailableGroups, m.state.AvailableGroups) ||
		!slices.Equal(unavailable, m.unavailableGroups) {
		m.state, m.unavailableGroups = next, unavailable
		h.emitEvent(Event{Type: EventFallbackChanged})
	}
}

// isRecentlyActive reports whether group replaces the handset's own groups, or did so at a press that may still last.
func (m *fallbackMonitor) isRecentlyActive(group string) bool {
	return group == m.state.Group && m.activeAt != 0 && m.handset.env.Scheduler.Since(m.activeAt) < fallbackHangTime
}

// classifyGroups omits a group about which no offer can have been asked. An answer names only the available groups and
// not its query, so it covers a later group only once the answers to the earlier queries are overdue.
func (m *fallbackMonitor) classifyGroups() (available, unavailable []string) {
	isAvailable, coveredUntil := map[wire.ID]bool{}, clock.Time(0)
	for _, answer := range m.answers {
		for _, group := range answer.AvailableGroups {
			isAvailable[wire.ParseID(group)] = true
		}
		if answer.FallbackGroup != "" {
			coveredUntil = max(coveredUntil, answer.receivedAt.Add(-queryInterval/2-2*answer.roundTrip))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.askedAt)) {
		switch group := wire.GroupID(name); {
		case group.IsFallbackGroup():
		case isAvailable[group]:
			available = append(available, name)
		case m.askedAt[name] <= coveredUntil:
			unavailable = append(unavailable, name)
		}
	}
	return available, unavailable
}

// pickEntry prefers the servers that offer group, since those beyond the cut do not reach it.
func (h *Handset) pickEntry(c *call, attempt int) *transport.Session {
	if h.fallback.queryCount == 0 {
		return h.pool.PickFurtherEntry(attempt, c.subscription.HasParent)
	}
	offering := slices.DeleteFunc(h.pool.ListLiveSessions(), func(session *transport.Session) bool {
		return h.fallback.answers[session.Peer().ID].GetFallbackGroup() != c.name
	})
	if len(offering) == 0 {
		return h.pool.PickEntry(attempt)
	}
	return offering[attempt%len(offering)]
}

// hasBurst reports whether the handset is hearing a burst in the fallback group.
func (m *fallbackMonitor) hasBurst() bool {
	c, err := m.handset.findJoinedCall(m.state.Group)
	return err == nil && c.hasBurst()
}

func (c *call) hasBurst() bool {
	return c.cursor.isPlaying || c.getTime().Sub(c.buffer.LastArrival()) < subscription.BurstTimeout
}

func (h *Handset) isDispatcher() bool {
	return cmp.Or(h.profile.Role, h.Credentials().Role.String()) != identity.RoleCrew.String()
}
