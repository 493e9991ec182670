package client

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/handset/talkgroup"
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
	Fallback() Fallback
	ListActiveCalls() []Call
	OwnAlarms() []Alarm
	ReportUnheard(group string, token uint64, reason Reason)
}

// scannedGroup is a joined group.
type scannedGroup struct {
	// isExplicit marks a group that was passed to Handset.Join. Neither selection nor scan affects it.
	isExplicit   bool
	hasOpenPress bool
	// burst is the EventBurstStarted of the burst in progress, or nil.
	burst *Event
	// activeAt is when that burst started or last had a frame, plus the handset's outages since then.
	activeAt time.Time
}

// scanner applies a Selection. It belongs to the loop's goroutine.
type scanner struct {
	subscriber subscriber
	onEvent    func(Event)
	onFrame    func(Frame)
	getTime    func() time.Time
	// resumeCall makes the private call of a group active. It ignores any other group.
	resumeCall func(group string)
	// watchGroups makes the fallback cover groups that are not joined.
	watchGroups func(groups []string)
	// activeAt is the latest activeAt of any group.
	activeAt time.Time

	selection Selection
	fallback  Fallback
	// priorityOrder caches selection.listGroups().
	priorityOrder []string
	// unjoinedGroups has the groups of priorityOrder whose Join failed, and refusedGroups those that an event has named.
	unjoinedGroups []string
	refusedGroups  map[string]bool
	// latestProfile and talkGroups cache subscriber.Profile and its ListTalkGroups.
	latestProfile Profile
	talkGroups    map[string]bool
	// hasProfile is false until the first profile, before which no incident counts as closed.
	hasProfile bool
	// defersIncidents makes only setSelection follow a new incident.
	defersIncidents bool
	// certificateRole applies if the profile has no role.
	certificateRole string
	groups          map[string]*scannedGroup
	calls           []Call
	talk            talkTracker
}

func newScanner(onEvent func(Event), onFrame func(Frame)) *scanner {
	return &scanner{
		onEvent: onEvent, onFrame: onFrame, getTime: time.Now, certificateRole: identity.RoleCrew.String(),
		groups: map[string]*scannedGroup{}, talk: talkTracker{startedAt: time.Now()},
	}
}

func (s *scanner) setSelection(selection Selection) error {
	// An application that omits Assigned overrides the home group. A gateway's user has not seen that yet.
	if !s.defersIncidents && reflect.ValueOf(selection.Assigned).IsZero() {
		selection.Assigned = s.selection.Assigned
	}
	return s.applySelection(selection, true, selection.Selected != s.selection.Selected)
}

// refreshSelection applies a change of the profile, the fallback, the calls or the talk group.
func (s *scanner) refreshSelection() {
	_ = s.applySelection(s.selection, !s.defersIncidents, false) // EventJoinRefused reports ErrTooManyGroups.
}

// applySelection takes in isUserChoice whether the user has changed selection.Selected.
func (s *scanner) applySelection(selection Selection, followsNewIncidents, isUserChoice bool) error {
	if err := selection.validate(); err != nil {
		return err
	}
	selection = selection.clone()
	chosen := selection.Selected
	if selection.Fallback, selection.Calls = s.fallback, s.calls; selection.IgnoresAssignment {
		selection.Calls = nil
	}
	if s.hasProfile {
		profile := s.latestProfile
		if !followsNewIncidents {
			isNew := func(open Membership) bool { return !selection.hasIncident(open.Name) }
			profile.Incidents = slices.DeleteFunc(slices.Clone(profile.Incidents), isNew)
		}
		selection.followProfile(profile, cmp.Or(profile.Role, s.certificateRole) != identity.RoleCrew.String())
	}
	s.updateTalkGroup(&selection, isUserChoice && selection.Selected == chosen)
	if !reflect.DeepEqual(selection, s.selection) {
		s.selection, s.priorityOrder, s.unjoinedGroups = selection, selection.listGroups(), selection.listGroups()
		s.onEvent(Event{Type: EventSelectionChanged, Group: selection.Selected})
		s.leaveUnusedGroups()
	}
	return s.joinSelectedGroups()
}

// joinSelectedGroups reports each group that has no room once, until it is joined or the selection drops it.
func (s *scanner) joinSelectedGroups() (failure error) {
	var refused map[string]bool
	var events []Event
	s.unjoinedGroups = slices.DeleteFunc(s.unjoinedGroups, func(name string) bool {
		err := s.joinGroup(name, false)
		if err == nil {
			return true
		}
		if refused == nil {
			refused = map[string]bool{}
		}
		if refused[name] = true; failure == nil || !errors.Is(failure, err) {
			failure = errors.Join(failure, err)
		}
		if !s.refusedGroups[name] && errors.Is(err, ErrTooManyGroups) {
			events = append(events, Event{Type: EventJoinRefused, Group: name, Reason: ReasonOverloaded, Err: err})
		}
		return false
	})
	s.refusedGroups = refused
	for _, event := range events {
		s.onEvent(event)
	}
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
		if !isOpen {
			s.endPress(name)
		}
		s.leaveUnusedGroups()
		_ = s.joinSelectedGroups() // setSelection has reported the error.
	}
}

func (s *scanner) handleEvent(event Event) {
	if event.Type == EventFallbackChanged {
		s.fallback = s.subscriber.Fallback()
		s.refreshSelection()
	}
	if event.Type == EventCallsChanged {
		s.followCalls()
	}
	s.onEvent(event)
	s.trackTalkEvent(event)
	if event.Type == EventProfileChanged {
		s.followProfile()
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

// followProfile moves an emergency that has preceded the first profile to the group that the profile gives it.
func (s *scanner) followProfile() {
	profile, isFirst := s.subscriber.Profile(), !s.hasProfile
	talkGroups := profile.ListTalkGroups()
	s.hasProfile, s.latestProfile, s.talkGroups = true, profile, make(map[string]bool, len(talkGroups))
	for _, group := range talkGroups {
		s.talkGroups[group] = true
	}
	s.watchGroups(slices.Insert(talkGroups, 0, profile.Assigned.EmergencyGroup))
	if isFirst && s.talk.hasEmergency {
		s.refreshSelection()
		group := s.findEmergencyGroup()
		s.talk.MoveEmergency(group)
		s.selectEmergencyGroup(group)
	}
	s.removeUnusableGroups()
	s.refreshSelection()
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
		if !s.talk.isReported {
			s.noteOutput(talkgroup.Burst{Group: frame.Group, Token: frame.Token})
		}
		s.onFrame(frame)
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
