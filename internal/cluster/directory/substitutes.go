package directory

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

// Substitutes has the open and closed incidents that took NAME~2 or a later number in place of a name.
type Substitutes struct {
	// IsNameUnknown means that no group has had the name itself.
	IsNameUnknown bool
	Incidents     []Substitute
	// Unreadable has the substitute names whose ranges did not answer.
	Unreadable []string
}

// Substitute is one element of Substitutes.Incidents.
type Substitute struct {
	Name      string
	Retention time.Duration
	// IsCurrent says that it is open, and no group of the name itself is.
	IsCurrent bool
}

func listSubstituteNames(name string) (names []string) {
	for number := 2; number <= incidentNameCount; number++ {
		if substitute := fmt.Sprintf("%s~%d", name, number); ValidateName("incident", substitute) == nil {
			names = append(names, substitute)
		}
	}
	return names
}

// FetchSubstitutes reads the substitutes of name. A standing group has none.
func (s *Service) FetchSubstitutes(name string, done func(Substitutes)) {
	if local := s.GetGroup(wire.GroupID(name)); local != nil && !local.IsIncident {
		done(Substitutes{})
		return
	}
	s.FetchAccessHistory(wire.GroupID(name), nil, func(own RecordingAccess, err error) {
		found := Substitutes{IsNameUnknown: own.IsUnknownGroup}
		if err == nil && own.IsOpen && !own.IsIncident {
			done(found)
			return
		}
		rpc.VisitAll(listSubstituteNames(name), func(substitute string, finish func()) {
			s.FetchAccessHistory(wire.GroupID(substitute), nil, func(access RecordingAccess, err error) {
				if err != nil {
					found.Unreadable = append(found.Unreadable, substitute)
				} else if access.IsIncident {
					found.Incidents = append(found.Incidents, Substitute{
						substitute, access.GetRetention(math.MaxUint64), access.IsOpen && !own.IsOpen,
					})
				}
				finish()
			})
		}, func() {
			slices.Sort(found.Unreadable)
			slices.SortFunc(found.Incidents, func(a, b Substitute) int { return strings.Compare(a.Name, b.Name) })
			done(found)
		})
	})
}
