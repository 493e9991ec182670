package directory

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// IncidentSpec names an incident and selects its members: the union of the three lists.
type IncidentSpec struct {
	Name string `json:"name"`
	// Groups selects the current members of these groups.
	Groups []string `json:"groups,omitempty"`
	// Tags selects the handsets that have one of these tags and are not revoked.
	Tags     []string `json:"tags,omitempty"`
	Handsets []string `json:"handsets,omitempty"`
}

// IncidentInfo describes an incident and which of its members have been reached.
type IncidentInfo struct {
	Name        string    `json:"name"`
	OpenedAt    time.Time `json:"opened_at"`
	OpenedBy    string    `json:"opened_by"`
	MemberCount int       `json:"member_count"`
	// ReachedCount counts the members that are connected and have acknowledged the incident.
	ReachedCount int `json:"reached_count"`
	// NotReached lists the other members, sorted. They are told when they connect.
	NotReached []string `json:"not_reached"`
}

// OpenIncident creates the incident group with the selected handsets, in one log entry. If the
// incident is already open, it adds them.
//
// If some ranges cannot be searched for tags, the incident still opens with the handsets that were
// found, and the error says so.
func (s *Service) OpenIncident(actor string, spec IncidentSpec, done func(error)) {
	if err := spec.Validate(); err != nil {
		done(err)
		return
	}
	s.selectGroupMembers(spec.Groups, func(groupMembers []string, err error) {
		if err != nil {
			done(err)
			return
		}
		s.selectTaggedHandsets(spec.Tags, func(tagged []string, searchErr error) {
			names := sortUnique(slices.Concat(spec.Handsets, groupMembers, tagged))
			if IsRefusal(searchErr) || len(names) == 0 {
				done(cmp.Or[error](searchErr, newError(CodeInvalid, "incident %q selects no handset", spec.Name)))
				return
			}
			if searchErr != nil {
				searchErr = fmt.Errorf("incident %q is open with %d handsets, but the search for tags was incomplete; "+
					"open it again to add the rest: %w", spec.Name, len(names), searchErr)
			}
			change := GroupChange{Name: spec.Name, IsIncident: true, Members: NewMembers(names...)}
			s.ChangeGroups(actor, []GroupChange{change}, func(outcomes []Outcome) { done(cmp.Or(FindError(outcomes), searchErr)) })
		})
	})
}

// CloseIncident deletes an incident group. It refuses to delete a standing group.
func (s *Service) CloseIncident(actor, name string, done func(error)) {
	change := GroupChange{Mode: ModeDelete, Name: name, IsIncident: true}
	s.ChangeGroups(actor, []GroupChange{change}, func(outcomes []Outcome) { done(FindError(outcomes)) })
}

// FetchIncident reads an incident and asks the servers which members they have reached.
func (s *Service) FetchIncident(name string, done func(IncidentInfo, error)) {
	s.FetchGroup(name, func(group GroupInfo, err error) {
		if err == nil && !group.IsIncident {
			err = newStandingGroupError(name)
		}
		if err != nil {
			done(IncidentInfo{}, err)
			return
		}
		s.FetchPresence(name, func(presence Presence) {
			names := convertAll(group.Members, func(member MemberSpec) string { return member.Name })
			notReached := slices.DeleteFunc(names, presence.Contains)
			done(IncidentInfo{
				Name: name, OpenedAt: group.CreatedAt, OpenedBy: group.CreatedBy,
				MemberCount: group.MemberCount, ReachedCount: group.MemberCount - len(notReached), NotReached: notReached,
			}, nil)
		})
	})
}

func (s *Service) selectGroupMembers(groups []string, done func(names []string, err error)) {
	var names []string
	var firstErr error
	visitConcurrently(groups, func(name string, finishGroup func()) {
		s.FetchGroup(name, func(group GroupInfo, err error) {
			firstErr = cmp.Or(firstErr, err)
			for _, member := range group.Members {
				names = append(names, member.Name)
			}
			finishGroup()
		})
	}, func() { done(names, firstErr) })
}

// selectTaggedHandsets refuses a tag that no handset has, since that is probably misspelled.
func (s *Service) selectTaggedHandsets(tags []string, done func(names []string, err error)) {
	if len(tags) == 0 {
		done(nil, nil)
		return
	}
	s.ListHandsets(tags, func(handsets []HandsetInfo, err error) {
		var names []string
		unusedTags := slices.Clone(tags)
		for _, handset := range handsets {
			unusedTags = slices.DeleteFunc(unusedTags, func(tag string) bool { return slices.Contains(handset.Tags, tag) })
			if handset.State != StateRevoked {
				names = append(names, handset.Name)
			}
		}
		if err == nil && len(unusedTags) > 0 {
			err = newError(CodeNotFound, "no handset has the tag %q", unusedTags[0])
		}
		done(names, err)
	})
}
