package directoryservice

import (
	"time"

	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/rpc"
)

// If an outage keeps awaitLapses from finishing, the proposer reads the groups and tags of the named members itself,
// and its command carries their lapses. If it cannot read those either, the change applies but is not confirmed.

// sourceCheckTimeout bounds checkSources, so that no other range can block a change of an incident's member.
const sourceCheckTimeout = 1500 * time.Millisecond

// checkSources passes to done a check for each handset of namesByGroup that may follow the groups and tags of an incident.
func (s *Service) checkSources(groups []string, namesByGroup map[string][]string, done func([]*wire.SourceCheck)) {
	view := state.SourceView{
		RangeCount: s.Overlay.RangeCount(), IsAnswered: map[wire.RangeID]bool{},
		StandingGroups: map[string][]*wire.Assignment{}, Records: map[string]*wire.HandsetRecord{},
	}
	var handsets []string
	for _, group := range groups {
		handsets = append(handsets, namesByGroup[group]...)
	}
	handsets = sliceutil.SortUnique(handsets)
	// incidents lacks the groups whose range has not answered.
	incidents := map[string]*state.Group{}
	timeout := s.Env.Scheduler.AfterFunc(sourceCheckTimeout, func() {
		var checks []*wire.SourceCheck
		for _, name := range groups {
			for _, handset := range sliceutil.SortUnique(namesByGroup[name]) {
				if incident := incidents[name]; incident == nil {
					checks = append(checks, &wire.SourceCheck{Incident: name, Handset: handset})
				} else if incident.Selections[wire.HandsetID(handset)] != nil {
					checks = append(checks, view.BuildCheck(incident, handset))
				}
			}
		}
		done(checks)
	})
	query := state.NewGroupQuery(&wire.DirectoryQuery_Groups{WithMembers: true, Members: handsets, WithPermissions: true})
	fetchGroups := func(rangeID wire.RangeID, finish func()) {
		s.FetchUnlessMajorityIsDown(rangeID, query, func(answer *wire.DirectoryAnswer, err error) {
			if err == nil && !answer.MayLackChanges {
				view.AddGroups(rangeID, answer.Groups)
			}
			finish()
		})
	}
	// The incidents are read first: a selection that is unchanged at the commit is then no newer than view.
	s.fetchSelections(groups, query, incidents, func() {
		rpc.RunAll([]func(func()){
			func(finish func()) { rpc.VisitWithLimit(shard.MaxRangeReads, s.ListRanges(), fetchGroups, finish) },
			func(finish func()) {
				s.FetchHandsetsByName(handsets, true, func(records map[string]*wire.HandsetRecord, _ map[string]error) {
					view.Records = records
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
func (s *Service) fetchSelections(
	groups []string,
	query *wire.DirectoryQuery,
	fetched map[string]*state.Group,
	done func(),
) {
	records := map[string]*wire.GroupRecord{}
	for _, name := range groups {
		records[name] = &wire.GroupRecord{Name: name}
	}
	s.FetchByName(
		groups,
		wire.GroupID,
		func([]string) *wire.DirectoryQuery { return query },
		func(answer *wire.DirectoryAnswer) {
			for _, record := range answer.Groups {
				records[record.Name] = record
			}
		},
		func(errs map[string]error) {
			for _, name := range groups {
				if errs[name] == nil {
					fetched[name] = state.DecodeGroup(records[name])
				}
			}
			done()
		},
	)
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
			p.outcomes[index].Err = &directory.SourceCheckError{Incident: incident, Handsets: handsets}
		}
	}
}
