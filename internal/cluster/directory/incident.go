package directory

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

// incidentNameCount is how many names an incident can take: its own, then NAME~2, NAME~3 and so on.
// A group is stored in the range of its name, so another name avoids a range without a majority.
const incidentNameCount = 16

// IncidentSpec names an incident and selects its members: the union of the three lists.
type IncidentSpec struct {
	Name string `json:"name"`
	// Groups selects the current members of these groups.
	Groups []string `json:"groups,omitempty"`
	// Tags selects the handsets that have one of these tags and are not revoked.
	Tags     []string `json:"tags,omitempty"`
	Handsets []string `json:"handsets,omitempty"`
	// MustBeNew refuses the name even if it is the caller who has an incident open under it.
	MustBeNew bool `json:"must_be_new,omitempty"`
	// Retention of nil selects the longest of the groups, and never shortens that of an open incident.
	Retention *Retention `json:"retention,omitempty"`
	// MayShortenRetention permits a Retention below that. It is set for an operator.
	MayShortenRetention bool `json:"-"`
}

// IncidentChange is the outcome of opening an incident or adding to it.
type IncidentChange struct {
	// Name differs from the requested one if the range of that had no majority.
	Name string `json:"name"`
	// WasOpen means that the handsets were added to an open incident.
	WasOpen bool `json:"was_open,omitempty"`
	// Warning says what ranges without a majority kept from the selection.
	Warning string `json:"warning,omitempty"`
	// Excluded lists the selected handsets that were not added, because they had been removed by name.
	Excluded []string `json:"excluded,omitempty"`
	// IsRetentionChanged means that the change set the retention of an open incident.
	IsRetentionChanged bool `json:"-"`
}

// IncidentInfo describes an incident and which of its members have been reached.
type IncidentInfo struct {
	IncidentChange
	OpenedAt    time.Time `json:"opened_at"`
	OpenedBy    string    `json:"opened_by"`
	MemberCount int       `json:"member_count"`
	Retention   Retention `json:"retention"`
	// ReachedCount counts the members that are subscribed to the incident's audio.
	ReachedCount int `json:"reached_count"`
	// NotReached lists the other members, sorted. They are told when they connect.
	NotReached []string `json:"not_reached"`
	// IsClosed means that another request closed the incident after the change. Only IncidentChange is then set.
	IsClosed bool `json:"is_closed,omitempty"`
}

// incidentLocation is what the ranges say about the names of an incident.
type incidentLocation struct {
	// open is the incident, or nil.
	open *GroupInfo
	// freeName is the first name that is known to be unused, or empty.
	freeName string
	// err is the reason why the requested name itself is not the answer, or nil.
	err error
}

// OpenIncident creates the incident group with the selected handsets, in one log entry. If actor has
// already opened it, it adds them. The name of another actor's incident is a conflict.
func (s *Service) OpenIncident(actor string, spec IncidentSpec, done func(IncidentChange, error)) {
	s.changeIncident(actor, spec, done, func(location incidentLocation) error {
		switch open := location.open; {
		case open != nil && (spec.MustBeNew || open.CreatedBy != actor):
			return newError(CodeConflict, "incident %q is already open, by %s since %s; choose another name, or add to it",
				open.Name, open.CreatedBy, open.CreatedAt.Format(time.RFC3339))
		case open == nil && (location.freeName == "" || IsRefusal(location.err)):
			return location.err
		}
		return nil
	})
}

// ExtendIncident adds the selected handsets to an open incident.
func (s *Service) ExtendIncident(actor string, spec IncidentSpec, done func(IncidentChange, error)) {
	s.changeIncident(actor, spec, done, func(location incidentLocation) error {
		return location.requireOpen(spec.Name)
	})
}

func (l incidentLocation) requireOpen(name string) error {
	if l.open != nil {
		return nil
	}
	return cmp.Or[error](l.err, newError(CodeNotFound, "incident %q is not open", name))
}

func (s *Service) changeIncident(
	actor string, spec IncidentSpec, done func(IncidentChange, error), checkLocation func(incidentLocation) error,
) {
	if err := spec.Validate(); err != nil {
		done(IncidentChange{}, err)
		return
	}
	var location incidentLocation
	selection := newIncidentSelection(s, spec)
	locate := func(finish func()) {
		s.locateIncident(spec.Name, func(found incidentLocation) {
			location = found
			finish()
		})
	}
	rpc.RunAll([]func(func()){locate, selection.selectMembers}, func() {
		if err := cmp.Or(checkLocation(location), selection.getError()); err != nil {
			done(IncidentChange{}, err)
			return
		}
		change := GroupChange{Mode: ModeCreate, Name: location.freeName, IsIncident: true, IsDerived: true}
		result := IncidentChange{
			Name: location.freeName, WasOpen: location.open != nil, Warning: selection.getWarning(),
		}
		if location.open != nil {
			result.Name, result.Excluded = location.open.Name, selection.listExcluded(location.open.ExcludedMembers)
			change.Mode, change.Name = ModeUpdate, location.open.Name
			selection.keepPermissions(location.open.Members)
		}
		var err error
		if change.Retention, err = selection.chooseRetention(location.open); err != nil {
			done(IncidentChange{}, err)
			return
		}
		result.IsRetentionChanged = result.WasOpen && change.Retention != nil
		change.Members, change.selections = selection.listMembers(), selection.sources
		change.isInherited, change.sources = selection.isInherited, selection.requested
		change.restrictions = selection.listRestrictions()
		s.ChangeGroups(actor, []GroupChange{change}, func(outcomes []Outcome) { done(result, FindError(outcomes)) })
	})
}

// locateIncident reads the requested name and, unless that is taken, its substitutes.
func (s *Service) locateIncident(name string, done func(incidentLocation)) {
	s.fetchGroupsByName([]string{name}, func(groups map[string]GroupInfo, errs map[string]error) {
		location := incidentLocation{err: errs[name]}
		switch group, exists := groups[name]; {
		case exists && group.IsIncident:
			done(incidentLocation{open: &group})
		case exists:
			done(incidentLocation{err: newStandingGroupError(name)})
		default:
			if location.err == nil {
				location.freeName = name
			}
			s.locateSubstitute(name, location, done)
		}
	})
}

func (s *Service) locateSubstitute(name string, location incidentLocation, done func(incidentLocation)) {
	names := listSubstituteNames(name)
	s.fetchGroupsByName(names, func(groups map[string]GroupInfo, errs map[string]error) {
		for _, substitute := range names {
			if group, exists := groups[substitute]; group.IsIncident && location.open == nil {
				location.open = &group
			} else if !exists && errs[substitute] == nil {
				location.freeName = cmp.Or(location.freeName, substitute)
			}
		}
		done(location)
	})
}

// CloseIncident deletes an incident group. It refuses to delete a standing group. Only the actor who
// opened an incident under a substitute name can close it by the requested one.
func (s *Service) CloseIncident(actor, name string, done func(error)) {
	s.locateIncident(name, func(location incidentLocation) {
		if err := location.requireOpen(name); err != nil {
			done(err)
		} else if open := location.open; open.Name != name && open.CreatedBy != actor {
			done(newError(CodeNotFound, "incident %q is not open, but %q is", name, open.Name))
		} else {
			change := GroupChange{Mode: ModeDelete, Name: open.Name, IsIncident: true}
			s.ChangeGroups(actor, []GroupChange{change}, func(outcomes []Outcome) { done(FindError(outcomes)) })
		}
	})
}

// FetchIncident reads an incident and asks the servers which members are listening to it.
func (s *Service) FetchIncident(name string, done func(IncidentInfo, error)) {
	s.locateIncident(name, func(location incidentLocation) {
		if err := location.requireOpen(name); err != nil {
			done(IncidentInfo{}, err)
			return
		}
		group := location.open
		s.FetchListeners(group.Name, func(listeners Presence) {
			names := convertAll(group.Members, func(member MemberSpec) string { return member.Name })
			notReached := slices.DeleteFunc(names, listeners.Contains)
			done(IncidentInfo{
				IncidentChange: IncidentChange{Name: group.Name}, OpenedAt: group.CreatedAt, OpenedBy: group.CreatedBy,
				MemberCount:  group.MemberCount,
				ReachedCount: group.MemberCount - len(notReached), NotReached: notReached,
				Retention: group.Retention,
			}, nil)
		})
	})
}

// IncidentList has the open incidents, sorted by name and without their members.
type IncidentList struct {
	Incidents []GroupInfo `json:"incidents"`
	// UnansweredRangeCount counts the ranges whose incidents are missing.
	UnansweredRangeCount int `json:"unanswered_range_count"`
}

// ListIncidents reads the open incidents of the ranges that have a majority.
func (s *Service) ListIncidents(done func(IncidentList)) {
	query := newGroupQuery(&wire.DirectoryQuery_Groups{SelectsIncidents: true})
	list := IncidentList{Incidents: []GroupInfo{}}
	s.fetchAllRanges(query, func(answer *wire.DirectoryAnswer) {
		list.Incidents = append(list.Incidents, convertAll(answer.Groups, describeGroup)...)
	}, func(errs rangeErrors) {
		list.UnansweredRangeCount = len(errs)
		slices.SortFunc(list.Incidents, func(a, b GroupInfo) int { return cmp.Compare(a.Name, b.Name) })
		done(list)
	})
}
