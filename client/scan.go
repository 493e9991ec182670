package client

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/media/subscription"
)

// The events that only a Handset reports, and an InlineHandset does not.
const (
	EventSelectionChanged EventType = "selection_changed" // The Selection changed; Group is now selected.
	EventLeft             EventType = "left"              // Group was left: the Selection no longer has it, or has no room for it.
)

// scanHangTime is how long after its latest frame a burst mutes other groups. It outlasts the pause of a repair. A burst
// whose end is lost stays in progress for much longer.
const scanHangTime = 500 * time.Millisecond

// minScanOutage exceeds the interval between two batches. A longer silence of all bursts is an outage of this handset.
const minScanOutage = 200 * time.Millisecond

// subscriber is the part of a handset that a scanner controls.
type subscriber interface {
	Join(group string) error
	Leave(group string)
	Profile() Profile
	ReportUnheard(group string, token uint64, reason Reason)
}

// scannedGroup is a joined group.
type scannedGroup struct {
	// isExplicit marks a group that was passed to Handset.Join. Neither selection nor scan affects it.
	isExplicit   bool
	hasOpenPress bool
	// burst is the EventBurstStarted of the burst in progress, or nil.
	burst *Event
	// heardOrderToken is that of the latest order whose frames have started the wait for a read-back.
	heardOrderToken uint64
	// activeAt is when that burst started or last had a frame, plus the handset's outages since then.
	activeAt time.Time
}

// scanner applies a Selection. It belongs to the loop's goroutine.
type scanner struct {
	subscriber  subscriber
	onEvent     func(Event)
	onFrame     func(Frame)
	getTime     func() time.Time
	getFallback func() Fallback
	// activeAt is the latest activeAt of any group.
	activeAt time.Time

	selection Selection
	fallback  Fallback
	// priorityOrder caches selection.listGroups().
	priorityOrder []string
	// unjoinedGroups has the groups of priorityOrder whose Join failed.
	unjoinedGroups []string
	// hasProfile is false until the first profile, before which no incident counts as closed.
	hasProfile bool
	// defersIncidents makes only setSelection follow a new incident.
	defersIncidents bool
	// certificateRole applies if the profile has no role.
	certificateRole string
	groups          map[string]*scannedGroup
	readBack        readBack
	calls           callState
	latestOrder     OrderAnswer
}

func newScanner(onEvent func(Event), onFrame func(Frame)) *scanner {
	return &scanner{
		onEvent: onEvent, onFrame: onFrame, getTime: time.Now, certificateRole: identity.RoleCrew.String(),
		groups: map[string]*scannedGroup{},
	}
}

func (s *scanner) setSelection(selection Selection) error {
	// An application that omits Assigned overrides the home group. A gateway's user has not seen that yet.
	if !s.defersIncidents && reflect.ValueOf(selection.Assigned).IsZero() {
		selection.Assigned = s.selection.Assigned
	}
	err := s.applySelection(selection, true)
	if errors.Is(err, ErrTooManyGroups) {
		s.reportUnjoinedGroups(err)
	}
	return err
}

func (s *scanner) reportUnjoinedGroups(err error) {
	for _, name := range s.unjoinedGroups {
		s.onEvent(Event{Type: EventJoinRefused, Group: name, Reason: ReasonOverloaded, Err: err})
	}
}

func (s *scanner) applySelection(selection Selection, followsNewIncidents bool) error {
	if err := selection.validate(); err != nil {
		return err
	}
	selection = selection.clone()
	selection.ReadBackGroup, selection.Fallback = s.readBack.group, s.fallback
	s.calls.applyTo(&selection)
	if s.hasProfile {
		profile := s.subscriber.Profile()
		if !followsNewIncidents {
			isNew := func(open Membership) bool { return !selection.hasIncident(open.Name) }
			profile.Incidents = slices.DeleteFunc(slices.Clone(profile.Incidents), isNew)
		}
		selection.followProfile(profile, cmp.Or(profile.Role, s.certificateRole) != identity.RoleCrew.String())
	}
	if !reflect.DeepEqual(selection, s.selection) {
		s.selection, s.priorityOrder, s.unjoinedGroups = selection, selection.listGroups(), selection.listGroups()
		s.onEvent(Event{Type: EventSelectionChanged, Group: selection.Selected})
		s.leaveUnusedGroups()
	}
	return s.joinSelectedGroups()
}

func (s *scanner) joinSelectedGroups() (failure error) {
	s.unjoinedGroups = slices.DeleteFunc(s.unjoinedGroups, func(name string) bool {
		err := s.joinGroup(name, false)
		failure = errors.Join(failure, err)
		return err == nil
	})
	return failure
}

// DeferIncidents makes the handset join a new incident only at the next SetSelection. A gateway calls that once its
// user has answered, so that a user without coverage does not count as reached.
func (h *Handset) DeferIncidents() { h.runOnLoop(func() { h.scanner.defersIncidents = true }) }

func (s *scanner) joinGroup(name string, isExplicit bool) error {
	if err := s.subscriber.Join(name); err != nil {
		return err
	}
	if s.groups[name] == nil {
		s.groups[name] = &scannedGroup{}
	}
	s.groups[name].isExplicit = s.groups[name].isExplicit || isExplicit
	return nil
}

// leaveGroup leaves name even if the selection has it; the next change of selection joins it again.
func (s *scanner) leaveGroup(name string) {
	delete(s.groups, name)
	s.subscriber.Leave(name)
}

// handleLeave applies Handset.Leave, which may make room for a group of the selection.
func (s *scanner) handleLeave(name string) {
	s.leaveGroup(name)
	s.unjoinedGroups = slices.DeleteFunc(s.unjoinedGroups, func(unjoined string) bool { return unjoined == name })
	_ = s.joinSelectedGroups() // setSelection has reported the error.
}

// leaveUnusedGroups also leaves the groups beyond the handset's limit, which would keep out those of higher priority.
func (s *scanner) leaveUnusedGroups() {
	usedGroups := s.priorityOrder[:min(len(s.priorityOrder), subscription.MaxGroupsPerHandset)]
	for name, group := range s.groups {
		if !group.isExplicit && !group.hasOpenPress && !slices.Contains(usedGroups, name) {
			s.leaveGroup(name)
			s.onEvent(Event{Type: EventLeft, Group: name})
		}
	}
}

// setPressOpen keeps a group joined during a press, so that a new incident does not end the burst.
func (s *scanner) setPressOpen(name string, isOpen bool) {
	if group := s.groups[name]; group != nil {
		group.hasOpenPress = isOpen
		s.notePressChange(name)
		s.leaveUnusedGroups()
		_ = s.joinSelectedGroups() // setSelection has reported the error.
	}
}

func (s *scanner) handleEvent(event Event) {
	if event.Type == EventFallbackChanged {
		s.followFallback()
	}
	if event.Type == EventCallsChanged {
		s.followCalls()
	}
	s.onEvent(event)
	s.followOrder(event)
	if event.Type == EventProfileChanged {
		s.hasProfile = true
		if err := s.applySelection(s.selection, !s.defersIncidents); err != nil {
			s.reportUnjoinedGroups(err)
		}
	}
	group := s.groups[event.Group]
	if group == nil {
		return
	}
	if event.Type == EventBurstStarted {
		group.burst, group.activeAt = &event, s.getTime()
		s.activeAt = group.activeAt
	} else if event.Type == EventBurstEnded && group.burst != nil && group.burst.Token == event.Token {
		group.burst = nil
	}
}

func (s *scanner) handleFrame(frame Frame) {
	now := s.getTime()
	if outage := now.Sub(s.activeAt); outage > minScanOutage {
		for _, group := range s.groups {
			group.activeAt = group.activeAt.Add(outage)
		}
	}
	s.activeAt = now
	if group := s.groups[frame.Group]; group != nil {
		group.activeAt = now
	}
	if s.isAudible(frame.Group) {
		s.noteHeardCall(frame)
		s.onFrame(frame)
		s.noteHeardFrame(frame)
	} else {
		s.subscriber.ReportUnheard(frame.Group, frame.Token, ReasonOtherGroup)
	}
}

// isAudible depends only on the bursts in progress, not on which started first, so that two
// handsets with the same Selection make the same choice.
func (s *scanner) isAudible(name string) bool {
	if group := s.groups[name]; s.selection.MixesAudio || (group != nil && group.isExplicit) {
		return true
	}
	winner, winnerRank := "", rankSilent
	for _, candidate := range s.priorityOrder {
		if rank := s.rankGroup(candidate, candidate == name); rank > winnerRank {
			winner, winnerRank = candidate, rank
		}
	}
	return winner == name
}

// scanRank orders the bursts in progress. Within one rank, scanner.priorityOrder does.
type scanRank int

const (
	rankSilent scanRank = iota
	rankOrdinary
	rankCall
	rankOrder
	rankBroadcast
	rankEmergency
)

// rankGroup ranks the burst of a group. hasFrame means that one of its frames is being delivered.
func (s *scanner) rankGroup(name string, hasFrame bool) scanRank {
	group := s.groups[name]
	hasBurst := group != nil && group.burst != nil && s.getTime().Sub(group.activeAt) < scanHangTime
	switch {
	case !hasBurst && !hasFrame:
		return rankSilent
	case hasBurst && group.burst.Priority == PriorityEmergency:
		return rankEmergency
	case slices.Contains(s.selection.Assigned.BroadcastGroups, name):
		return rankBroadcast
	case hasBurst && group.burst.IsOrder:
		return rankOrder
	case s.isCall(name):
		return rankCall
	}
	return rankOrdinary
}
