package roster

import (
	"context"
	"maps"
	"slices"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

// Snapshot is the directory's content, indexed by name.
type Snapshot struct {
	handsets map[string]directory.HandsetInfo
	groups   map[string]directory.GroupInfo
	// memberships maps a handset, and then a standing group, to the group's own entry for it.
	memberships map[string]map[string]directory.MemberSpec
	// isInIncident has the members of the open incidents.
	isInIncident map[string]bool
}

// FetchSnapshot reads all handsets and groups.
func FetchSnapshot(ctx context.Context, client *admin.Client) (Snapshot, error) {
	handsets, err := client.ListHandsets(ctx)
	if err != nil {
		return Snapshot{}, err
	}
	groups, err := client.ListGroupsWithMembers(ctx)
	return newSnapshot(handsets, groups), err
}

func newSnapshot(handsets []admin.Handset, groups []directory.GroupInfo) Snapshot {
	s := Snapshot{
		handsets:     map[string]directory.HandsetInfo{},
		groups:       map[string]directory.GroupInfo{},
		memberships:  map[string]map[string]directory.MemberSpec{},
		isInIncident: map[string]bool{},
	}
	for _, handset := range handsets {
		s.handsets[handset.Name] = handset.HandsetInfo
	}
	for _, group := range groups {
		s.groups[group.Name] = group
		for _, member := range group.Members {
			if group.IsIncident {
				s.isInIncident[member.Name] = true
				continue
			}
			if s.memberships[member.Name] == nil {
				s.memberships[member.Name] = map[string]directory.MemberSpec{}
			}
			s.memberships[member.Name][group.Name] = member
		}
	}
	return s
}

// ExportRows returns a row for each defined handset, sorted by name, without incident groups.
func (s Snapshot) ExportRows() []Row {
	rows := []Row{}
	for _, name := range slices.Sorted(maps.Keys(s.handsets)) {
		if isDefined(s.handsets[name]) {
			rows = append(rows, s.exportRow(name))
		}
	}
	return rows
}

func (s Snapshot) exportRow(name string) Row {
	handset := s.handsets[name]
	row := Row{
		Name: name, Role: handset.Role, Groups: []string{},
		ReceiveOnlyGroups: []string{}, Tags: handset.Tags, State: handset.State,
	}
	if handset.DisplayName != "" {
		row.DisplayName = &handset.DisplayName
	}
	if !handset.ExpiresAt.IsZero() {
		row.ExpiresAt = &handset.ExpiresAt
	}
	if !handset.Profile.IsZero() {
		row.ProfileCells = newProfileCells(handset.Profile)
	}
	for _, group := range slices.Sorted(maps.Keys(s.memberships[name])) {
		if s.memberships[name][group].ReceiveOnly {
			row.ReceiveOnlyGroups = append(row.ReceiveOnlyGroups, group)
		} else {
			row.Groups = append(row.Groups, group)
		}
	}
	return row
}

// isDefined reports whether the handset has a record of its own, which always has a role.
func isDefined(handset directory.HandsetInfo) bool { return handset.Role != "" }

// GetHandset returns the zero value for an unknown name.
func (s Snapshot) GetHandset(name string) directory.HandsetInfo { return s.handsets[name] }
