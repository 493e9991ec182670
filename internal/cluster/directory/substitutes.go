package directory

import (
	"fmt"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

// standingSubstituteTimeout bounds how long the search of a standing group waits for the ranges of other names.
const standingSubstituteTimeout = 200 * time.Millisecond

// Substitutes has the open and closed incidents that took NAME~2 or a later number in place of a name.
type Substitutes struct {
	// IsNameUnknown means that no group has had the name itself.
	IsNameUnknown bool
	// IsNameStanding means that a standing group has it now.
	IsNameStanding bool
	Incidents      []Substitute
	// Unreadable has the substitute names whose ranges did not answer.
	Unreadable []string
}

// Substitute is one element of Substitutes.Incidents.
type Substitute struct {
	Name      string
	Retention time.Duration
	IsOpen    bool
}

func listSubstituteNames(name string) (names []string) {
	for number := 2; number <= incidentNameCount; number++ {
		if substitute := fmt.Sprintf("%s~%d", name, number); ValidateName("incident", substitute) == nil {
			names = append(names, substitute)
		}
	}
	return names
}

// FetchSubstitutes reads the substitutes of name for a search.
func (s *Service) FetchSubstitutes(name string, done func(Substitutes)) {
	fetchIncidents := func(own RecordingAccess, _ error) {
		isStanding := own.IsOpen && !own.IsIncident
		cancel := s.FetchSubstitutesByName([]string{name}, func(byName map[string]Substitutes) {
			found := byName[name]
			found.IsNameUnknown, found.IsNameStanding = own.IsUnknownGroup, isStanding
			done(found)
		})
		if isStanding {
			s.env.Scheduler.AfterFunc(standingSubstituteTimeout, cancel)
		}
	}
	if local := s.GetGroup(wire.GroupID(name)); local != nil && !local.IsIncident {
		fetchIncidents(RecordingAccess{IsOpen: true}, nil)
		return
	}
	s.FetchAccessHistory(wire.GroupID(name), nil, fetchIncidents)
}

// FetchSubstitutesByName sets only Incidents and Unreadable. cancel calls done at once, unless it has been called.
func (s *Service) FetchSubstitutesByName(names []string, done func(map[string]Substitutes)) (cancel func()) {
	names = sortUnique(names)
	answers, hasFailed, isDone := map[string]*Substitute{}, map[wire.RangeID]bool{}, false
	reportResult := func() {
		if !isDone {
			isDone = true
			done(groupSubstitutes(names, answers))
		}
	}
	var pending []string
	for _, name := range names {
		pending = append(pending, listSubstituteNames(name)...)
	}
	var readNext func(finish func())
	readNext = func(finish func()) {
		// A range that has failed is not asked again, so it costs one timeout.
		for len(pending) > 0 && hasFailed[s.findRange(wire.GroupID(pending[0]))] {
			pending = pending[1:]
		}
		if len(pending) == 0 || isDone {
			finish()
			return
		}
		name, id := pending[0], wire.GroupID(pending[0])
		pending = pending[1:]
		s.FetchAccessHistory(id, nil, func(access RecordingAccess, err error) {
			if err != nil {
				hasFailed[s.findRange(id)] = true
			} else if answers[name] = nil; access.IsIncident {
				answers[name] = &Substitute{name, access.GetRetention(math.MaxUint64), access.IsOpen}
			}
			readNext(finish)
		})
	}
	rpc.RunAll(slices.Repeat([]func(func()){readNext}, min(len(pending), maxRangeReads)), reportResult)
	return reportResult
}

// groupSubstitutes takes an answer for each substitute name that was read, which is nil if that is no incident.
func groupSubstitutes(names []string, answers map[string]*Substitute) map[string]Substitutes {
	byName := map[string]Substitutes{}
	for _, name := range names {
		var found Substitutes
		for _, substitute := range listSubstituteNames(name) {
			if incident, isRead := answers[substitute]; !isRead {
				found.Unreadable = append(found.Unreadable, substitute)
			} else if incident != nil {
				found.Incidents = append(found.Incidents, *incident)
			}
		}
		byName[name] = found
	}
	return byName
}
