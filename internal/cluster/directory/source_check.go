package directory

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

// If an outage keeps awaitLapses from finishing, the proposer reads the groups and tags of the named members itself,
// and its command carries their lapses. If it cannot read those either, the change applies but is not confirmed.

// sourceCheckTimeout bounds checkSources, so that no other range can block a change of an incident's member.
const sourceCheckTimeout = 1500 * time.Millisecond

// sourceView is what the ranges have answered about some handsets.
type sourceView struct {
	rangeCount int
	// isAnswered has the ranges whose groups are all in standingGroups.
	isAnswered     map[wire.RangeID]bool
	standingGroups map[string][]*wire.Assignment
	records        map[string]*wire.HandsetRecord
}

// checkSources passes to done a check for each handset of namesByGroup that may follow the groups and tags of an incident.
func (s *Service) checkSources(groups []string, namesByGroup map[string][]string, done func([]*wire.SourceCheck)) {
	view := sourceView{
		rangeCount: s.overlay.RangeCount(), isAnswered: map[wire.RangeID]bool{},
		standingGroups: map[string][]*wire.Assignment{}, records: map[string]*wire.HandsetRecord{},
	}
	var handsets []string
	for _, group := range groups {
		handsets = append(handsets, namesByGroup[group]...)
	}
	handsets = sortUnique(handsets)
	// incidents lacks the groups whose range has not answered.
	incidents := map[string]*Group{}
	timeout := s.env.Scheduler.AfterFunc(sourceCheckTimeout, func() {
		var checks []*wire.SourceCheck
		for _, name := range groups {
			for _, handset := range sortUnique(namesByGroup[name]) {
				if incident := incidents[name]; incident == nil {
					checks = append(checks, &wire.SourceCheck{Incident: name, Handset: handset})
				} else if incident.selections[wire.HandsetID(handset)] != nil {
					checks = append(checks, view.buildCheck(incident, handset))
				}
			}
		}
		done(checks)
	})
	query := newGroupQuery(&wire.DirectoryQuery_Groups{WithMembers: true, Members: handsets, WithPermissions: true})
	fetchGroups := func(rangeID wire.RangeID, finish func()) {
		s.fetchUnlessMajorityIsDown(rangeID, query, func(answer *wire.DirectoryAnswer, err error) {
			if err == nil && !answer.MayLackChanges {
				view.addGroups(rangeID, answer.Groups)
			}
			finish()
		})
	}
	// The incidents are read first: a selection that is unchanged at the commit is then no newer than view.
	s.fetchSelections(groups, query, incidents, func() {
		rpc.RunAll([]func(func()){
			func(finish func()) { rpc.VisitWithLimit(maxRangeReads, s.listRanges(), fetchGroups, finish) },
			func(finish func()) {
				s.fetchHandsetsByName(handsets, true, func(records map[string]*wire.HandsetRecord, _ map[string]error) {
					view.records = records
					finish()
				})
			},
		}, func() {
			if timeout.IsArmed() {
				timeout.ResetAfter(0)
			}
		})
	})
}

// fetchSelections adds to fetched each of groups whose range answers query.
func (s *Service) fetchSelections(groups []string, query *wire.DirectoryQuery, fetched map[string]*Group, done func()) {
	records := map[string]*wire.GroupRecord{}
	for _, name := range groups {
		records[name] = &wire.GroupRecord{Name: name}
	}
	s.fetchByName(groups, wire.GroupID, func([]string) *wire.DirectoryQuery { return query }, func(answer *wire.DirectoryAnswer) {
		for _, record := range answer.Groups {
			records[record.Name] = record
		}
	}, func(errs map[string]error) {
		for _, name := range groups {
			if errs[name] == nil {
				fetched[name] = decodeGroup(records[name])
			}
		}
		done()
	})
}

func (v *sourceView) addGroups(rangeID wire.RangeID, groups []*wire.GroupRecord) {
	v.isAnswered[rangeID] = true
	for _, group := range slices.DeleteFunc(groups, (*wire.GroupRecord).GetIsIncident) {
		for _, member := range group.Members {
			v.standingGroups[member.Name] = append(v.standingGroups[member.Name], &wire.Assignment{
				Group: group.Name, Version: group.Version, ReceiveOnly: member.ReceiveOnly, MaxPriority: member.MaxPriority,
			})
		}
	}
}

// buildCheck requires that handset has a selection in incident.
func (v *sourceView) buildCheck(incident *Group, handset string) *wire.SourceCheck {
	id, record := wire.HandsetID(handset), v.records[handset]
	check := &wire.SourceCheck{Incident: incident.Name, Handset: handset, Base: incident.selections[id]}
	lapse := &wire.SelectionLapse{
		Incident: incident.Name, Handset: handset, SelectionVersion: check.Base.Version,
		StandingGroups: v.standingGroups[handset], Tags: check.Base.Tags,
	}
	slices.SortFunc(lapse.StandingGroups, func(a, b *wire.Assignment) int { return strings.Compare(a.Group, b.Group) })
	// An undefined record with a selection by tag has lost its tags in a rollback.
	areTagsKnown := record != nil && v.isAnswered[id.Range(v.rangeCount)] && (record.IsDefined || len(lapse.Tags) == 0)
	if areTagsKnown {
		lapse.Tags, lapse.Role = record.Tags, record.Role
	}
	selection := incident.selectSources(lapse)
	areSourcesKnown := !slices.ContainsFunc(incident.sources.GetGroups(), func(group *wire.MemberSelection_Group) bool {
		return !v.isAnswered[wire.GroupID(group.Name).Range(v.rangeCount)]
	})
	// isLowerBound means that the ranges without an answer can only raise the permissions that lapse gives.
	isExact, isLowerBound := areSourcesKnown, len(selection.Groups) > 0
	if len(selection.Groups) == 0 && len(incident.sources.GetTags()) > 0 {
		isExact = areSourcesKnown && areTagsKnown
		if isExact && len(selection.Tags) > 0 && !hasDispatcherRole(lapse) {
			isExact, isLowerBound = len(v.isAnswered) == v.rangeCount, len(lapse.StandingGroups) > 0
		}
	}
	granted := incident.getGrantedPermissions(handset)
	if isExact {
		check.Lapse = lapse
	} else if !isLowerBound || permitsMore(describeMember(granted), derivePermissions(lapse, selection, decodeMember(granted))) {
		check.Base = nil
	}
	return check
}

type incidentMember struct{ incident, handset string }

// applySourceChecks runs before the changes of a command. It returns the checks whose members a lapse in transit may lower.
func (t *transaction) applySourceChecks(checks []*wire.SourceCheck) (failed []*wire.SourceCheck) {
	defer func(actor string) { t.actor = actor }(t.actor)
	t.isUnchecked = map[incidentMember]bool{}
	for _, check := range checks {
		isCurrent := check.Base != nil && proto.Equal(check.Base, t.findSelection(check))
		if isCurrent && check.Lapse != nil {
			t.advanceVersion()
			isCurrent = t.applyLapse(check.Lapse) == nil
		}
		if !isCurrent {
			failed = append(failed, check)
			t.isUnchecked[incidentMember{check.Incident, check.Handset}] = true
		}
	}
	return failed
}

// findSelection returns nil unless the handset of check follows the groups and tags of its incident.
func (s *state) findSelection(check *wire.SourceCheck) *wire.MemberSelection {
	if incident := s.groups[wire.GroupID(check.Incident)]; incident != nil {
		return incident.selections[wire.HandsetID(check.Handset)]
	}
	return nil
}

// SourceCheckError is the error of a change of Incident that has applied, but that a lapse in transit may undo for Handsets.
type SourceCheckError struct {
	Incident string
	Handsets []string
}

func (e *SourceCheckError) Error() string {
	return fmt.Sprintf("the change of incident %q is in effect, but the groups or tags of %s could not be read, "+
		"so an earlier change of those may still lower or remove it; repeat the change when every range has a majority",
		e.Incident, formatNames("member", e.Handsets))
}

// reportFailedChecks sets the error of each applied change that concerns the incident of one of checks.
func (p *batchPart) reportFailedChecks(checks []*wire.SourceCheck) {
	handsetsByIncident := map[string][]string{}
	for _, check := range checks {
		handsetsByIncident[check.Incident] = append(handsetsByIncident[check.Incident], check.Handset)
	}
	for index, change := range p.changes {
		incident := change.GetGroup().GetGroup().GetName()
		if handsets := handsetsByIncident[incident]; len(handsets) > 0 && p.outcomes[index].Err == nil {
			p.outcomes[index].Err = &SourceCheckError{Incident: incident, Handsets: handsets}
		}
	}
}
