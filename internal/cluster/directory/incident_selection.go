package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

// incidentSelection finds the members of an incident and their permissions. A member of selected groups
// gets the most that any of those permits. A crew handset that is selected only by tag or name gets the
// most that any of its standing groups permits, so that no selection lifts a restriction.
type incidentSelection struct {
	service *Service
	spec    IncidentSpec
	members map[string]MemberSpec
	// sources has the groups and tags of the members that are not selected by name.
	sources map[string]*wire.MemberSelection
	// isInherited has the members that were added by name to a selected incident, and that spec does not name.
	isInherited map[string]bool
	// restrictions has for each member of the selected groups the most that the restriction in any of them permits.
	restrictions map[string]restriction
	// requested has the tags and the standing groups of spec.
	requested *wire.MemberSelection
	// retentions has those of the selected groups. A tag and a group that cannot be read count as the default.
	retentions []Retention
	// individuals has the records of the handsets that are selected by tag or name.
	individuals map[string]*wire.HandsetRecord
	// refusal is the first definite error. warnings describe what could not be read.
	refusal  error
	warnings []string
}

func newIncidentSelection(service *Service, spec IncidentSpec) *incidentSelection {
	return &incidentSelection{
		service: service, spec: spec, members: map[string]MemberSpec{}, individuals: map[string]*wire.HandsetRecord{},
		sources: map[string]*wire.MemberSelection{}, isInherited: map[string]bool{},
		requested: &wire.MemberSelection{Tags: spec.Tags}, restrictions: map[string]restriction{},
	}
}

func (s *incidentSelection) selectMembers(done func()) {
	rpc.RunAll([]func(func()){s.selectGroups, s.selectTags, s.selectNames}, func() {
		for name := range s.isInherited {
			delete(s.sources, name)
		}
		for _, name := range s.spec.Handsets {
			delete(s.sources, name)
			delete(s.isInherited, name)
		}
		s.addIndividuals(done)
	})
}

func (s *incidentSelection) addSources(handset string, added *wire.MemberSelection) {
	s.sources[handset] = mergeSelections(s.sources[handset], added, 0)
}

func newGroupSelection(group string, version uint64) *wire.MemberSelection {
	return &wire.MemberSelection{Groups: []*wire.MemberSelection_Group{{Name: group, Version: version}}}
}

// selectGroup adds the members of group. Those of another incident keep what brought them into that, so that they
// stay when it closes.
func (s *incidentSelection) selectGroup(group GroupInfo) {
	s.retentions = append(s.retentions, group.Retention)
	source := newGroupSelection(group.Name, group.Version)
	for _, member := range group.Members {
		s.grantPermissions(member)
		s.inheritRestriction(member.Name, cmp.Or(group.restrictions[member.Name], noRestriction))
		switch inherited := group.selections[member.Name]; {
		case !group.IsIncident:
			s.addSources(member.Name, source)
		case inherited != nil:
			s.addSources(member.Name, inherited)
		default:
			s.isInherited[member.Name] = true
		}
	}
}

func (s *incidentSelection) inheritRestriction(handset string, limit restriction) {
	known, isKnown := s.restrictions[handset]
	unlimited := MemberSpec{MaxPriority: DefaultMaxPriority}
	if !isKnown || permitsMore(limit.limitMember(unlimited), known.limitMember(unlimited)) {
		s.restrictions[handset] = limit
	}
}

// listRestrictions returns the inherited restrictions that the selected permissions do not exceed.
func (s *incidentSelection) listRestrictions() map[string]restriction {
	maps.DeleteFunc(s.restrictions, func(name string, limit restriction) bool {
		return limit == noRestriction || permitsMore(s.members[name], limit.limitMember(s.members[name]))
	})
	return s.restrictions
}

func (s *incidentSelection) refuse(code ErrorCode, format string, arguments ...any) {
	s.refusal = cmp.Or[error](s.refusal, newError(code, format, arguments...))
}

func (s *incidentSelection) addWarning(format string, arguments ...any) {
	s.warnings = append(s.warnings, fmt.Sprintf(format, arguments...))
}

// grantPermissions adds a member, or raises its permissions to those given.
func (s *incidentSelection) grantPermissions(granted MemberSpec) {
	if known, isKnown := s.members[granted.Name]; !isKnown || permitsMore(granted, known) {
		s.members[granted.Name] = granted
	}
}

func permitsMore(granted, known MemberSpec) bool {
	// The priority of a receive-only membership permits nothing.
	isHigher := known.ReceiveOnly == granted.ReceiveOnly && granted.MaxPriority > known.MaxPriority
	return isHigher || known.ReceiveOnly && !granted.ReceiveOnly
}

// listStandingGroups includes the groups that await a restore, so that their loss changes no incident.
func listStandingGroups(record *wire.HandsetRecord) []*wire.Assignment {
	return slices.DeleteFunc(slices.Clone(record.GetAssignments()), func(a *wire.Assignment) bool {
		return a.IncidentOpenedAtMs != 0 || a.RemovedAtMs != 0 && !a.IsGroupLost
	})
}

// grantAssignment stands in for a group that cannot be read. A handset's record does not have its
// maximum priority, so it gets the lowest.
func (s *incidentSelection) grantAssignment(handset string, assignment *wire.Assignment) {
	s.grantPermissions(MemberSpec{Name: handset, ReceiveOnly: assignment.ReceiveOnly, MaxPriority: 1})
}

func (s *incidentSelection) selectGroups(done func()) {
	s.service.fetchGroupsByName(s.spec.Groups, func(groups map[string]GroupInfo, errs map[string]error) {
		for _, name := range s.spec.Groups {
			if !groups[name].IsIncident {
				s.requested.Groups = append(s.requested.Groups, &wire.MemberSelection_Group{Name: name})
			}
			group, exists := groups[name]
			if !exists && errs[name] == nil {
				s.refuse(CodeNotFound, "group %q does not exist", name)
			}
			s.selectGroup(group)
		}
		if len(errs) == 0 {
			done()
			return
		}
		s.addWarning("the members of %s were taken from their handsets' records, with normal priority only",
			formatNames("group", slices.Sorted(maps.Keys(errs))))
		s.service.searchHandsets(nil, func(record *wire.HandsetRecord) {
			for _, assignment := range listMemberships(record) {
				if errs[assignment.Group] != nil {
					s.grantAssignment(record.Name, assignment)
					s.addSources(record.Name,
						cmp.Or(assignment.Selection, newGroupSelection(assignment.Group, assignment.Version)))
				}
			}
		}, func(rangeErrors) { done() })
	})
}

// selectTags refuses a tag that no handset has, since that is probably misspelled.
func (s *incidentSelection) selectTags(done func()) {
	if len(s.spec.Tags) == 0 {
		done()
		return
	}
	s.retentions = append(s.retentions, RetentionDefault)
	isUnselected := func(tag string) bool { return !slices.Contains(s.spec.Tags, tag) }
	unusedTags := slices.Clone(s.spec.Tags)
	s.service.searchHandsets(s.spec.Tags, func(record *wire.HandsetRecord) {
		unusedTags = slices.DeleteFunc(unusedTags, func(tag string) bool { return slices.Contains(record.Tags, tag) })
		if !isLockedOut(record) {
			s.individuals[record.Name] = record
			s.addSources(record.Name, &wire.MemberSelection{Tags: slices.DeleteFunc(record.Tags, isUnselected)})
		}
	}, func(errs rangeErrors) {
		if len(errs) > 0 {
			s.addWarning("the search for tags was incomplete")
		} else if len(unusedTags) > 0 {
			s.refuse(CodeNotFound, "no handset has the tag %q", unusedTags[0])
		}
		done()
	})
}

func (s *incidentSelection) selectNames(done func()) {
	names := s.spec.Handsets
	s.service.fetchHandsetsByName(names, false, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		var unknown []string
		for _, name := range names {
			switch record := records[name]; {
			case isLockedOut(record):
				s.refuse(CodeInvalid, "handset %q is revoked", name)
			case record != nil:
				s.individuals[name] = record
			case errs[name] == nil:
				unknown = append(unknown, name)
			}
		}
		if len(errs) > 0 {
			s.addWarning("%s could not be read", formatNames("handset", slices.Sorted(maps.Keys(errs))))
		}
		s.selectConnected(unknown, done)
	})
}

// selectConnected accepts a name without a record if it is connected with a certificate that the CA
// issued directly.
func (s *incidentSelection) selectConnected(names []string, done func()) {
	if len(names) == 0 {
		done()
		return
	}
	s.service.FetchPresence("", func(presence Presence) {
		for _, name := range names {
			s.individuals[name] = &wire.HandsetRecord{Name: name}
		}
		if missing := slices.DeleteFunc(names, presence.Contains); len(missing) > 0 {
			s.refuse(CodeNotFound, "%s does not exist", formatNames("handset", missing))
		}
		done()
	})
}

// addIndividuals adds the handsets that no selected group has.
func (s *incidentSelection) addIndividuals(done func()) {
	assignments, groupNames := map[string][]*wire.Assignment{}, []string{}
	for name, record := range s.individuals {
		standing := listStandingGroups(record)
		// A dispatcher can change its own permissions anyway.
		role, _ := identity.ParseRole(record.Role)
		if _, isSelected := s.members[name]; isSelected {
			continue
		} else if len(standing) == 0 || role >= identity.RoleDispatcher {
			s.grantPermissions(MemberSpec{Name: name, MaxPriority: DefaultMaxPriority})
			continue
		}
		assignments[name] = standing
		groupNames = append(groupNames, convertAll(standing, (*wire.Assignment).GetGroup)...)
	}
	s.service.fetchGroupsByName(groupNames, func(groups map[string]GroupInfo, errs map[string]error) {
		for name, standing := range assignments {
			for _, assignment := range standing {
				members := groups[assignment.Group].Members
				if index, isMember := slices.BinarySearchFunc(members, name, compareMemberName); isMember {
					s.grantPermissions(members[index])
				} else {
					s.grantAssignment(name, assignment)
				}
			}
		}
		if len(errs) > 0 {
			s.addWarning("%s could not be read, and gave normal priority only",
				formatNames("group", slices.Sorted(maps.Keys(errs))))
		}
		done()
	})
}

func compareMemberName(member MemberSpec, name string) int { return strings.Compare(member.Name, name) }

// keepPermissions keeps what the incident's earlier groups give a selected handset. If that exceeds what its groups
// and tags now give together, its record reports a lapse.
func (s *incidentSelection) keepPermissions(current []MemberSpec) {
	for _, member := range current {
		if _, isSelected := s.members[member.Name]; isSelected {
			s.grantPermissions(member)
			delete(s.restrictions, member.Name)
		}
	}
}

// listExcluded returns those of excluded that a group, an incident or a tag selects.
func (s *incidentSelection) listExcluded(excluded []string) []string {
	return slices.DeleteFunc(excluded, func(name string) bool { return s.sources[name] == nil && !s.isInherited[name] })
}

// chooseRetention returns the incident's retention, or nil to keep that of open, which is nil for a new one.
func (s *incidentSelection) chooseRetention(open *GroupInfo) (*Retention, error) {
	retentions := s.retentions
	if open != nil {
		retentions = slices.Insert(retentions, 0, open.Retention)
	} else if len(retentions) == 0 {
		retentions = []Retention{RetentionDefault}
	}
	resolve := s.service.ResolveRetention
	longest := slices.MaxFunc(retentions, func(a, b Retention) int { return cmp.Compare(resolve(a), resolve(b)) })
	switch requested := s.spec.Retention; {
	case requested == nil && (open == nil || longest != open.Retention):
		return &longest, nil
	case requested != nil && !s.spec.MayShortenRetention && resolve(*requested) < resolve(longest):
		return nil, NewShorteningError(s.spec.Name, resolve(longest))
	default:
		return requested, nil
	}
}

func (s *incidentSelection) listMembers() []MemberSpec {
	return slices.SortedFunc(maps.Values(s.members), func(a, b MemberSpec) int { return compareMemberName(a, b.Name) })
}

func (s *incidentSelection) getError() error {
	switch {
	case s.refusal != nil || len(s.members) > 0:
		return s.refusal
	case len(s.warnings) > 0:
		return fmt.Errorf("incident %q selects no handset: %s", s.spec.Name, s.getWarning())
	default:
		return newError(CodeInvalid, "incident %q selects no handset", s.spec.Name)
	}
}

func (s *incidentSelection) getWarning() string {
	if len(s.warnings) == 0 {
		return ""
	}
	return "some ranges have no majority, so " + strings.Join(s.warnings, "; ") + ". Add the same selection again later"
}

// formatNames returns the first name, and the number of the others.
func formatNames(kind string, names []string) string {
	if len(names) == 1 {
		return fmt.Sprintf("%s %q", kind, names[0])
	}
	return fmt.Sprintf("%s %q (and %d more)", kind, names[0], len(names)-1)
}
