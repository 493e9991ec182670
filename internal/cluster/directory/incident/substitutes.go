package incident

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/rpc"
)

// standingSubstituteTimeout bounds how long the search of a standing group waits for the ranges of other names.
const standingSubstituteTimeout = 200 * time.Millisecond

// ListSubstituteNames returns the names that an incident takes if the range of name has no majority.
func ListSubstituteNames(name string) (names []string) {
	for number := 2; number <= incidentNameCount; number++ {
		substitute := fmt.Sprintf("%s~%d", name, number)
		if len(substitute) > identity.MaxNameLength && len(name) <= identity.MaxNameLength {
			// The digest separates the names that differ only in the part that is cut off.
			suffix := fmt.Sprintf("-%.8x~%d", wire.GroupID(name).Bytes(), number)
			substitute = strings.ToValidUTF8(name[:identity.MaxNameLength-len(suffix)], "") + suffix
		}
		if directory.ValidateName("incident", substitute) == nil {
			names = append(names, substitute)
		}
	}
	return names
}

// FetchSubstitutes reads the substitutes of name for a search.
func (m *Manager) FetchSubstitutes(name string, done func(directory.Substitutes)) {
	fetchIncidents := func(own directory.RecordingAccess, _ error) {
		isStanding := own.IsOpen && !own.IsIncident
		cancel := m.FetchSubstitutesByName([]string{name}, func(byName map[string]directory.Substitutes) {
			found := byName[name]
			found.IsNameUnknown = own.IsUnknownGroup
			done(found)
		})
		if isStanding {
			m.Env.Scheduler.AfterFunc(standingSubstituteTimeout, cancel)
		}
	}
	if local := m.service.GetGroup(wire.GroupID(name)); local != nil && !local.IsIncident {
		fetchIncidents(directory.RecordingAccess{IsOpen: true}, nil)
		return
	}
	m.service.FetchAccessHistory(wire.GroupID(name), nil, fetchIncidents)
}

// FetchSubstitutesByName sets only Incidents and Unreadable. cancel calls done at once, unless it has been called.
func (m *Manager) FetchSubstitutesByName(names []string, done func(map[string]directory.Substitutes)) (cancel func()) {
	names = sliceutil.SortUnique(names)
	answers, hasFailed, isDone := map[string]*directory.Substitute{}, map[wire.RangeID]bool{}, false
	reportResult := func() {
		if !isDone {
			isDone = true
			done(groupSubstitutes(names, answers))
		}
	}
	var pending []string
	for _, name := range names {
		pending = append(pending, ListSubstituteNames(name)...)
	}
	var readNext func(finish func())
	readNext = func(finish func()) {
		// A range that has failed is not asked again, so it costs one timeout.
		for len(pending) > 0 && hasFailed[m.FindRange(wire.GroupID(pending[0]))] {
			pending = pending[1:]
		}
		if len(pending) == 0 || isDone {
			finish()
			return
		}
		name, id := pending[0], wire.GroupID(pending[0])
		pending = pending[1:]
		m.service.FetchAccessHistory(id, nil, func(access directory.RecordingAccess, err error) {
			if err != nil {
				hasFailed[m.FindRange(id)] = true
			} else if answers[name] = nil; access.IsIncident {
				answers[name] = &directory.Substitute{
					Name:      name,
					Retention: access.GetRetention(math.MaxUint64),
					IsOpen:    access.IsOpen,
				}
			}
			readNext(finish)
		})
	}
	rpc.RunAll(slices.Repeat([]func(func()){readNext}, min(len(pending), shard.MaxRangeReads)), reportResult)
	return reportResult
}

// groupSubstitutes takes an answer for each substitute name that was read, which is nil if that is no incident.
func groupSubstitutes(names []string, answers map[string]*directory.Substitute) map[string]directory.Substitutes {
	byName := map[string]directory.Substitutes{}
	for _, name := range names {
		var found directory.Substitutes
		for _, substitute := range ListSubstituteNames(name) {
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
