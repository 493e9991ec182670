package incident

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/rpc"
)

// selector finds the members of an incident and their permissions. A member of selected groups
// gets the most that any of those permits. A crew handset that is selected only by tag or name gets the
// most that any of its standing groups permits, so that no selection lifts a restriction.
type selector struct {
	manager *Manager
	spec    directory.IncidentSpec
	members map[string]directory.MemberSpec
	// sources has the groups and tags of the members that are not selected by name.
	sources map[string]*wire.MemberSelection
	// IsInherited has the members that were added by name to a selected incident, and that spec does not name.
	isInherited map[string]bool
	// isSelectedByName has those of them that follow their standing groups there.
	isSelectedByName map[string]bool
	// restrictions has for each member of the selected groups the most that the restriction in any of them permits.
	restrictions map[string]directory.Restriction
	// requested has the tags and the standing groups of spec.
	requested *wire.MemberSelection
	// retentions has those of the selected groups. A tag and a group that cannot be read count as the default.
	retentions []directory.Retention
	// individuals has the records of the handsets that are selected by tag or name.
	individuals map[string]*wire.HandsetRecord
	// refusal is the first definite error. warnings describe what could not be read.
	refusal  error
	warnings []string
}

func newSelector(manager *Manager, spec directory.IncidentSpec) *selector {
	return &selector{
		manager:          manager,
		spec:             spec,
		members:          map[string]directory.MemberSpec{},
		individuals:      map[string]*wire.HandsetRecord{},
		sources:          map[string]*wire.MemberSelection{},
		isInherited:      map[string]bool{},
		isSelectedByName: map[string]bool{},
		requested:        &wire.MemberSelection{Tags: spec.Tags},
		restrictions:     map[string]directory.Restriction{},
	}
}

func (s *selector) selectMembers(done func()) {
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

func (s *selector) addSources(handset string, added *wire.MemberSelection) {
	s.sources[handset] = state.MergeSelections(s.sources[handset], added, 0)
}

// selectGroup adds the members of group. Those of another incident keep what brought them into that, so that they
// stay when it closes.
func (s *selector) selectGroup(group directory.GroupInfo) {
	s.retentions = append(s.retentions, group.Retention)
	source := state.NewGroupSelection(group.Name, group.Version)
	for _, member := range group.Members {
		s.grantPermissions(member)
		s.inheritRestriction(member.Name, cmp.Or(group.Restrictions[member.Name], directory.NoRestriction))
		switch inherited := group.Selections[member.Name]; {
		case !group.IsIncident:
			s.addSources(member.Name, source)
		case inherited != nil:
			s.addSources(member.Name, inherited)
		default:
			followsEverywhere := group.IsSelectedByName[member.Name] && (!s.isInherited[member.Name] || s.isSelectedByName[member.Name])
			s.isInherited[member.Name], s.isSelectedByName[member.Name] = true, followsEverywhere
		}
	}
}

func (s *selector) inheritRestriction(handset string, limit directory.Restriction) {
	known, isKnown := s.restrictions[handset]
	unlimited := directory.MemberSpec{MaxPriority: directory.DefaultMaxPriority}
	if !isKnown || directory.PermitsMore(limit.LimitMember(unlimited), known.LimitMember(unlimited)) {
		s.restrictions[handset] = limit
	}
}

// listRestrictions returns the inherited restrictions that the selected permissions do not exceed.
func (s *selector) listRestrictions() map[string]directory.Restriction {
	maps.DeleteFunc(s.restrictions, func(name string, limit directory.Restriction) bool {
		return limit == directory.NoRestriction || directory.PermitsMore(s.members[name], limit.LimitMember(s.members[name]))
	})
	return s.restrictions
}

func (s *selector) refuse(code apierror.Code, format string, arguments ...any) {
	s.refusal = cmp.Or[error](s.refusal, apierror.New(code, format, arguments...))
}

func (s *selector) addWarning(format string, arguments ...any) {
	s.warnings = append(s.warnings, fmt.Sprintf(format, arguments...))
}

// grantPermissions adds a member, or raises its permissions to those given.
func (s *selector) grantPermissions(granted directory.MemberSpec) {
	if known, isKnown := s.members[granted.Name]; !isKnown || directory.PermitsMore(granted, known) {
		s.members[granted.Name] = granted
	}
}

// grantAssignment stands in for a group that cannot be read. A handset's record does not have its
// maximum priority, so it gets the lowest.
func (s *selector) grantAssignment(handset string, assignment *wire.Assignment) {
	s.grantPermissions(directory.MemberSpec{Name: handset, ReceiveOnly: assignment.ReceiveOnly, MaxPriority: 1})
}

func (s *selector) selectGroups(done func()) {
	s.manager.FetchGroupsByName(s.spec.Groups, func(groups map[string]directory.GroupInfo, errs map[string]error) {
		for _, name := range s.spec.Groups {
			if !groups[name].IsIncident {
				s.requested.Groups = append(s.requested.Groups, &wire.MemberSelection_Group{Name: name})
			}
			group, exists := groups[name]
			if !exists && errs[name] == nil {
				s.refuse(apierror.CodeNotFound, "group %q does not exist", name)
			}
			s.selectGroup(group)
		}
		if len(errs) == 0 {
			done()
			return
		}
		s.addWarning("the members of %s were taken from their handsets' records, with normal priority only",
			directory.FormatNames("group", slices.Sorted(maps.Keys(errs))))
		s.manager.SearchHandsets(nil, func(record *wire.HandsetRecord) {
			for _, assignment := range directory.ListMemberships(record) {
				if errs[assignment.Group] != nil {
					s.grantAssignment(record.Name, assignment)
					s.addSources(record.Name,
						cmp.Or(assignment.Selection, state.NewGroupSelection(assignment.Group, assignment.Version)))
				}
			}
		}, func(shard.RangeErrors) { done() })
	})
}

// selectTags refuses a tag that no handset has, since that is probably misspelled.
func (s *selector) selectTags(done func()) {
	if len(s.spec.Tags) == 0 {
		done()
		return
	}
	s.retentions = append(s.retentions, directory.RetentionDefault)
	isUnselected := func(tag string) bool { return !slices.Contains(s.spec.Tags, tag) }
	unusedTags := slices.Clone(s.spec.Tags)
	s.manager.SearchHandsets(s.spec.Tags, func(record *wire.HandsetRecord) {
		unusedTags = slices.DeleteFunc(unusedTags, func(tag string) bool { return slices.Contains(record.Tags, tag) })
		if !directory.IsLockedOut(record) {
			s.individuals[record.Name] = record
			s.addSources(record.Name, &wire.MemberSelection{Tags: slices.DeleteFunc(record.Tags, isUnselected)})
		}
	}, func(errs shard.RangeErrors) {
		if len(errs) > 0 {
			s.addWarning("the search for tags was incomplete")
		} else if len(unusedTags) > 0 {
			s.refuse(apierror.CodeNotFound, "no handset has the tag %q", unusedTags[0])
		}
		done()
	})
}

func (s *selector) selectNames(done func()) {
	names := s.spec.Handsets
	s.manager.FetchHandsetsByName(names, false, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		var unknown []string
		for _, name := range names {
			switch record := records[name]; {
			case directory.IsLockedOut(record):
				s.refuse(apierror.CodeInvalid, "handset %q is revoked", name)
			case record != nil:
				s.individuals[name] = record
			case errs[name] == nil:
				unknown = append(unknown, name)
			}
		}
		if len(errs) > 0 {
			s.addWarning("%s could not be read", directory.FormatNames("handset", slices.Sorted(maps.Keys(errs))))
		}
		s.selectConnected(unknown, done)
	})
}

// selectConnected accepts a name without a record if it is connected with a certificate that the CA
// issued directly.
func (s *selector) selectConnected(names []string, done func()) {
	if len(names) == 0 {
		done()
		return
	}
	s.manager.service.FetchPresence("", func(presence directory.Presence) {
		for _, name := range names {
			s.individuals[name] = &wire.HandsetRecord{Name: name}
		}
		if missing := slices.DeleteFunc(names, presence.Contains); len(missing) > 0 {
			s.refuse(apierror.CodeNotFound, "%s does not exist", directory.FormatNames("handset", missing))
		}
		done()
	})
}

// addIndividuals adds the handsets that no selected group has.
func (s *selector) addIndividuals(done func()) {
	assignments, groupNames := map[string][]*wire.Assignment{}, []string{}
	for name, record := range s.individuals {
		standing := directory.ListStandingGroups(record)
		// A dispatcher can change its own permissions anyway.
		role, _ := identity.ParseRole(record.Role)
		if _, isSelected := s.members[name]; isSelected {
			continue
		} else if len(standing) == 0 || role >= identity.RoleDispatcher {
			s.grantPermissions(directory.MemberSpec{Name: name, MaxPriority: directory.DefaultMaxPriority})
			continue
		}
		assignments[name] = standing
		groupNames = append(groupNames, sliceutil.ConvertAll(standing, (*wire.Assignment).GetGroup)...)
	}
	s.manager.FetchGroupsByName(groupNames, func(groups map[string]directory.GroupInfo, errs map[string]error) {
		for name, standing := range assignments {
			for _, assignment := range standing {
				members := groups[assignment.Group].Members
				if index, isMember := slices.BinarySearchFunc(members, name, directory.CompareMemberName); isMember {
					s.grantPermissions(members[index])
				} else {
					s.grantAssignment(name, assignment)
				}
			}
		}
		if len(errs) > 0 {
			s.addWarning("%s could not be read, and gave normal priority only",
				directory.FormatNames("group", slices.Sorted(maps.Keys(errs))))
		}
		done()
	})
}

// keepPermissions keeps what the incident's earlier groups give a selected handset. If that exceeds what its groups
// and tags now give together, its record reports a lapse.
func (s *selector) keepPermissions(current []directory.MemberSpec) {
	for _, member := range current {
		if _, isSelected := s.members[member.Name]; isSelected {
			s.grantPermissions(member)
			delete(s.restrictions, member.Name)
		}
	}
}

// listExcluded returns those of excluded that a group, an incident or a tag selects.
func (s *selector) listExcluded(excluded []string) []string {
	return slices.DeleteFunc(excluded, func(name string) bool { return s.sources[name] == nil && !s.isInherited[name] })
}

// chooseRetention returns the incident's retention, or nil to keep that of open, which is nil for a new one.
func (s *selector) chooseRetention(open *directory.GroupInfo) (*directory.Retention, error) {
	retentions := s.retentions
	if open != nil {
		retentions = slices.Insert(retentions, 0, open.Retention)
	} else if len(retentions) == 0 {
		retentions = []directory.Retention{directory.RetentionDefault}
	}
	resolve := s.manager.service.ResolveRetention
	longest := slices.MaxFunc(
		retentions,
		func(a, b directory.Retention) int { return cmp.Compare(resolve(a), resolve(b)) },
	)
	switch requested := s.spec.Retention; {
	case requested == nil && (open == nil || longest != open.Retention):
		return &longest, nil
	case requested != nil && !s.spec.MayShortenRetention && resolve(*requested) < resolve(longest):
		return nil, directory.NewShorteningError(s.spec.Name, resolve(longest))
	default:
		return requested, nil
	}
}

func (s *selector) listMembers() []directory.MemberSpec {
	return slices.SortedFunc(
		maps.Values(s.members),
		func(a, b directory.MemberSpec) int { return directory.CompareMemberName(a, b.Name) },
	)
}

func (s *selector) getError() error {
	switch {
	case s.refusal != nil || len(s.members) > 0:
		return s.refusal
	case len(s.warnings) > 0:
		return fmt.Errorf("incident %q selects no handset: %s", s.spec.Name, s.getWarning())
	default:
		return apierror.New(apierror.CodeInvalid, "incident %q selects no handset", s.spec.Name)
	}
}

func (s *selector) getWarning() string {
	if len(s.warnings) == 0 {
		return ""
	}
	return "some ranges have no majority, so " + strings.Join(s.warnings, "; ") + ". Add the same selection again later"
}
