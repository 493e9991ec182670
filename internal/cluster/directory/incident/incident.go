// Package incident opens, extends, finds and closes incidents, and selects their members from groups and tags.
package incident

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/cluster/rpc"
)

// incidentNameCount is how many names an incident can take: its own, then NAME~2, NAME~3 and so on.
// A group is stored in the range of its name, so another name avoids a range without a majority.
const incidentNameCount = 16

// Service is what a Manager needs of the directory's service.
type Service interface {
	ChangeGroups(actor string, changes []directory.GroupChange, done func([]directory.Outcome))
	FetchAccessHistory(group wire.ID, handsets []wire.ID, done func(directory.RecordingAccess, error))
	FetchMemberPresence(group directory.GroupInfo, done func(presence.Report))
	FetchPresence(group string, done func(directory.Presence))
	GetGroup(groupID wire.ID) *state.Group
	ResolveRetention(retention directory.Retention) time.Duration
}

// Manager opens, extends, finds and closes incidents.
type Manager struct {
	*shard.Client
	service Service
}

// NewManager returns a Manager that reads through client, and makes its changes through service.
func NewManager(client *shard.Client, service Service) *Manager {
	return &Manager{Client: client, service: service}
}

// incidentLocation is what the ranges say about the names of an incident.
type incidentLocation struct {
	// open is the incident, or nil.
	open *directory.GroupInfo
	// freeName is the first name that is known to be unused, or empty.
	freeName string
	// err is the reason why the requested name itself is not the answer, or nil.
	err error
}

// OpenIncident creates the incident group with the selected handsets, in one log entry. If actor has
// already opened it, it adds them. The name of another actor's incident is a conflict.
func (m *Manager) OpenIncident(actor string, spec directory.IncidentSpec, done func(directory.IncidentChange, error)) {
	m.changeIncident(actor, spec, done, func(location incidentLocation) error {
		switch open := location.open; {
		case open != nil && (spec.MustBeNew || open.CreatedBy != actor):
			return apierror.New(
				apierror.CodeConflict,
				"incident %q is already open, by %s since %s; choose another name, or add to it",
				open.Name,
				open.CreatedBy,
				open.CreatedAt.Format(time.RFC3339),
			)
		case open == nil && (location.freeName == "" || apierror.IsRefusal(location.err)):
			return location.err
		}
		return nil
	})
}

// ExtendIncident adds the selected handsets to an open incident.
func (m *Manager) ExtendIncident(
	actor string,
	spec directory.IncidentSpec,
	done func(directory.IncidentChange, error),
) {
	m.changeIncident(actor, spec, done, func(location incidentLocation) error {
		return location.requireOpen(spec.Name)
	})
}

func (l incidentLocation) requireOpen(name string) error {
	if l.open != nil {
		return nil
	}
	return cmp.Or[error](l.err, apierror.New(apierror.CodeNotFound, "incident %q is not open", name))
}

func (m *Manager) changeIncident(
	actor string,
	spec directory.IncidentSpec,
	done func(directory.IncidentChange, error),
	checkLocation func(incidentLocation) error,
) {
	if err := spec.Validate(); err != nil {
		done(directory.IncidentChange{}, err)
		return
	}
	var location incidentLocation
	selection := newSelector(m, spec)
	locate := func(finish func()) {
		m.locateIncident(spec.Name, func(found incidentLocation) {
			location = found
			finish()
		})
	}
	rpc.RunAll([]func(func()){locate, selection.selectMembers}, func() {
		if err := cmp.Or(checkLocation(location), selection.getError()); err != nil {
			done(directory.IncidentChange{}, err)
			return
		}
		change := directory.GroupChange{
			Mode:       directory.ModeCreate,
			Name:       location.freeName,
			IsIncident: true,
			IsDerived:  true,
		}
		result := directory.IncidentChange{
			Name: location.freeName, WasOpen: location.open != nil, Warning: selection.getWarning(),
		}
		if location.open != nil {
			result.Name, result.Excluded = location.open.Name, selection.listExcluded(location.open.ExcludedMembers)
			change.Mode, change.Name = directory.ModeUpdate, location.open.Name
			selection.keepPermissions(location.open.Members)
		}
		var err error
		if change.Retention, err = selection.chooseRetention(location.open); err != nil {
			done(directory.IncidentChange{}, err)
			return
		}
		result.IsRetentionChanged = result.WasOpen && change.Retention != nil
		change.Members, change.Selections = selection.listMembers(), selection.sources
		change.IsInherited, change.Sources = selection.isInherited, selection.requested
		change.Restrictions, change.IsSelectedByName = selection.listRestrictions(), selection.isSelectedByName
		m.service.ChangeGroups(
			actor,
			[]directory.GroupChange{change},
			func(outcomes []directory.Outcome) { done(result, directory.FindError(outcomes)) },
		)
	})
}

// ResolveIncidentName passes to done the name under which the incident name is open, or would now be opened.
func (m *Manager) ResolveIncidentName(name string, done func(string)) {
	m.locateIncident(name, func(location incidentLocation) {
		if location.open != nil {
			done(location.open.Name)
		} else {
			done(cmp.Or(location.freeName, name))
		}
	})
}

// locateIncident reads the requested name and, unless that is the incident, its substitutes.
func (m *Manager) locateIncident(name string, done func(incidentLocation)) {
	m.FetchGroupsByName([]string{name}, func(groups map[string]directory.GroupInfo, errs map[string]error) {
		location := incidentLocation{err: errs[name]}
		switch group, exists := groups[name]; {
		case exists && group.IsIncident:
			done(incidentLocation{open: &group})
		case exists:
			// The group may have been created while the incident was open under a substitute.
			m.locateSubstitute(name, incidentLocation{}, func(substitute incidentLocation) {
				if substitute.open == nil {
					substitute = incidentLocation{err: directory.NewStandingGroupError(name)}
				}
				done(substitute)
			})
		default:
			if location.err == nil {
				location.freeName = name
			}
			m.locateSubstitute(name, location, done)
		}
	})
}

func (m *Manager) locateSubstitute(name string, location incidentLocation, done func(incidentLocation)) {
	names := ListSubstituteNames(name)
	m.FetchGroupsByName(names, func(groups map[string]directory.GroupInfo, errs map[string]error) {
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
func (m *Manager) CloseIncident(actor, name string, done func(error)) {
	m.locateIncident(name, func(location incidentLocation) {
		if err := location.requireOpen(name); err != nil {
			done(err)
		} else if open := location.open; open.Name != name && open.CreatedBy != actor {
			done(apierror.New(apierror.CodeNotFound, "incident %q is not open, but %q is", name, open.Name))
		} else {
			change := directory.GroupChange{Mode: directory.ModeDelete, Name: open.Name, IsIncident: true}
			m.service.ChangeGroups(
				actor,
				[]directory.GroupChange{change},
				func(outcomes []directory.Outcome) { done(directory.FindError(outcomes)) },
			)
		}
	})
}

// FetchIncident reads an incident and asks the servers which members are listening to it.
func (m *Manager) FetchIncident(name string, done func(directory.IncidentInfo, error)) {
	m.locateIncident(name, func(location incidentLocation) {
		if err := location.requireOpen(name); err != nil {
			done(directory.IncidentInfo{}, err)
			return
		}
		group := location.open
		m.service.FetchMemberPresence(*group, func(report presence.Report) {
			notReached := report.SelectNames(func(state presence.State) bool { return state != presence.Listening })
			done(directory.IncidentInfo{
				IncidentChange: directory.IncidentChange{Name: group.Name}, OpenedAt: group.CreatedAt, OpenedBy: group.CreatedBy,
				MemberCount:  group.MemberCount,
				ReachedCount: group.MemberCount - len(notReached), NotReached: notReached,
				Retention: group.Retention, Report: report,
			}, nil)
		})
	})
}

// ListIncidents reads the open incidents of the ranges that have a majority.
func (m *Manager) ListIncidents(done func(directory.IncidentList)) {
	query := state.NewGroupQuery(&wire.DirectoryQuery_Groups{SelectsIncidents: true})
	list := directory.IncidentList{Incidents: []directory.GroupInfo{}}
	m.SearchAllRanges(query, func(answer *wire.DirectoryAnswer) {
		list.Incidents = append(list.Incidents, sliceutil.ConvertAll(answer.Groups, directory.DescribeGroup)...)
	}, func(errs shard.RangeErrors) {
		list.UnansweredRangeCount = len(errs)
		slices.SortFunc(list.Incidents, func(a, b directory.GroupInfo) int { return cmp.Compare(a.Name, b.Name) })
		done(list)
	})
}
