package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// Plan is the changes that make the directory agree with a roster. They are in ring order, so that
// each batch touches few ranges.
type Plan struct {
	Summary  Summary                   `json:"summary"`
	Handsets []directory.HandsetChange `json:"handsets"`
	Groups   []directory.GroupChange   `json:"groups"`
	// Removals names each membership, tag, role, profile and expiry date that a handset loses, sorted.
	Removals []string `json:"removals"`
	// Unlisted names the handsets that have no row and keep their access, and Revoked those that lose it. Both
	// are sorted.
	Unlisted []string `json:"unlisted"`
	Revoked  []string `json:"revoked"`
	// Promotions names each handset that becomes a dispatcher or an operator, sorted.
	Promotions []string `json:"promotions"`
	// Confirmations names the changes that the file's author may not have meant, sorted: each lifted restriction, each
	// member whose name a contractor takes, and a mass revocation. The user must confirm them before Apply.
	Confirmations []string `json:"confirmations,omitempty"`
	// Warnings names each listed handset that stays without access, or keeps a profile that it cannot follow, sorted.
	Warnings []string `json:"warnings,omitempty"`

	// addedGroups has the new groups of each member of an open incident.
	addedGroups map[string][]string
}

// Summary counts the changes of a Plan.
type Summary struct {
	Rows                int `json:"rows"`
	HandsetsCreated     int `json:"handsets_created"`
	HandsetsUpdated     int `json:"handsets_updated"`
	HandsetsUnlisted    int `json:"handsets_unlisted"`
	HandsetsRevoked     int `json:"handsets_revoked"`
	CodesIssued         int `json:"codes_issued"`
	GroupsCreated       int `json:"groups_created"`
	MembershipsAdded    int `json:"memberships_added"`
	MembershipsModified int `json:"memberships_modified"`
	MembershipsRemoved  int `json:"memberships_removed"`
}

type planner struct {
	current  Snapshot
	summary  Summary
	removals []string
	handsets map[wire.ID]directory.HandsetChange
	groups   map[wire.ID]*directory.GroupChange

	promotions    []string
	confirmations []string
	warnings      []string
	isListed      map[string]bool
	addedGroups   map[string][]string
}

// BuildPlan compares rows with the directory. Handsets without a row, and columns that the file
// lacks, are not changed, and nor are the groups that a dispatcher added for itself. A new handset
// gets an enrollment code; one that is still pending gets another if needsCode returns true.
// contractorTag is as in UnlistedPolicy.
func BuildPlan(rows []Row, current Snapshot, contractorTag string, needsCode func(handset string) bool) (Plan, error) {
	p := &planner{
		current: current, handsets: map[wire.ID]directory.HandsetChange{}, groups: map[wire.ID]*directory.GroupChange{},
		promotions: []string{}, addedGroups: map[string][]string{}, isListed: map[string]bool{},
	}
	for _, row := range rows {
		p.isListed[row.Name] = true
	}
	var failures []error
	spellings, unlistedNumbers := newGroupSpellings(current), indexUnlistedNumbers(rows, current, contractorTag)
	for _, row := range rows {
		if !isDefined(current.handsets[row.Name]) {
			if err := checkNewHandset(row, unlistedNumbers, contractorTag); err != nil {
				failures = append(failures, fmt.Errorf("line %d: %w", row.Line, err))
			}
			if groups := slices.Sorted(maps.Keys(current.memberships[row.Name])); contractorTag != "" && len(groups) > 0 {
				p.requireConfirmation(row.Name, "a contractor takes the name of a member of "+strings.Join(groups, ", "))
			}
		}
		for _, group := range slices.Concat(row.Groups, row.ReceiveOnlyGroups) {
			if current.groups[group].IsIncident {
				failures = append(failures, fmt.Errorf("line %d: group %q is an open incident", row.Line, group))
			} else if err := spellings.add(group); err != nil {
				failures = append(failures, fmt.Errorf("line %d: %w", row.Line, err))
			}
		}
		p.planHandset(row, needsCode)
		if err := p.checkProfile(row, p.planMemberships(row)); err != nil {
			failures = append(failures, fmt.Errorf("line %d: %w", row.Line, err))
		}
	}
	if len(failures) > 0 {
		return Plan{}, joinRowErrors(failures)
	}
	p.summary.Rows = len(rows)
	plan := Plan{Summary: p.summary, Handsets: []directory.HandsetChange{}, Groups: []directory.GroupChange{}}
	plan.Removals = append([]string{}, p.removals...)
	slices.Sort(plan.Removals)
	slices.Sort(p.promotions)
	plan.Warnings = slices.Compact(slices.Sorted(slices.Values(p.warnings)))
	plan.Confirmations = slices.Sorted(slices.Values(p.confirmations))
	plan.Promotions, plan.addedGroups = p.promotions, p.addedGroups
	for _, id := range wire.SortedIDs(p.handsets) {
		plan.Handsets = append(plan.Handsets, p.handsets[id])
	}
	for _, id := range wire.SortedIDs(p.groups) {
		plan.Groups = append(plan.Groups, *p.groups[id])
	}
	return plan, nil
}

// checkNewHandset refuses a row without a record that would replace or duplicate an existing handset.
func checkNewHandset(row Row, unlistedNumbers numericNames, contractorTag string) error {
	if row.Name == directory.FirstOperatorName && (row.Role == "" || contractorTag != "") {
		return fmt.Errorf("handset name %q belongs to the first operator; choose another", row.Name)
	}
	command := "handset add"
	if contractorTag != "" {
		command += fmt.Sprintf(" --tag %q --expires DATE", contractorTag)
	}
	return unlistedNumbers.checkNewName("handset", row.Name, command)
}

func (p *planner) planHandset(row Row, needsCode func(string) bool) {
	existing := p.current.handsets[row.Name]
	isNew := !isDefined(existing)
	change := directory.HandsetChange{Name: row.Name, Role: row.Role, Tags: row.Tags}
	if row.DisplayName != nil && *row.DisplayName != existing.DisplayName {
		change.DisplayName = row.DisplayName
	}
	// A new handset may have an expiry in a backup, which a restore returns unless the row's was sent.
	if row.ExpiresAt != nil && (isNew || !row.ExpiresAt.Equal(existing.ExpiresAt)) {
		change.ExpiresAt = row.ExpiresAt
	}
	if profile := row.mergeInto(existing.Profile); !profile.Equal(existing.Profile) {
		change.Profile, change.ProfileFields = &profile, existing.Profile.ListChangedFields(profile)
	}
	changesRole := row.Role != "" && row.Role != existing.Role
	changesTags := row.Tags != nil && !slices.Equal(row.Tags, existing.Tags)
	isUpdated := changesRole || changesTags || change.DisplayName != nil || change.ExpiresAt != nil ||
		change.Profile != nil
	change.IssueCode = isNew || existing.State == directory.StatePending && needsCode(row.Name)
	if isNew {
		p.summary.HandsetsCreated++
	} else if isUpdated {
		p.summary.HandsetsUpdated++
		p.nameHandsetRemovals(existing, change)
	}
	if changesRole && row.Role != identity.RoleCrew.String() && existing.Role != identity.RoleOperator.String() {
		p.promotions = append(p.promotions, row.Name+": role "+row.Role)
	}
	if !isNew && existing.State == directory.StateRevoked {
		p.warnings = append(p.warnings, row.Name+": it stays revoked; 'ringtalk handset code' gives it a new code")
	} else if !isNew && existing.State == directory.StateExpired && change.ExpiresAt == nil {
		p.warnings = append(p.warnings, row.Name+": its access stays expired")
	}
	if change.IssueCode {
		p.summary.CodesIssued++
	}
	if isUpdated || change.IssueCode {
		p.handsets[wire.HandsetID(row.Name)] = change
	}
}

func (p *planner) nameHandsetRemovals(existing directory.HandsetInfo, change directory.HandsetChange) {
	if change.Role != "" && change.Role != existing.Role {
		p.nameRemoval(change.Name, fmt.Sprintf("role %s, replaced by %s", existing.Role, change.Role))
	}
	if change.ExpiresAt != nil && change.ExpiresAt.IsZero() {
		p.nameRemoval(change.Name, "expiry date")
		p.requireConfirmation(change.Name, "its access no longer expires")
	}
	if change.Profile != nil && existing.Profile.IsSelectionLocked && !change.Profile.IsSelectionLocked {
		p.requireConfirmation(change.Name, "its selection is no longer locked")
	}
	if change.Profile != nil && !existing.Profile.IsZero() {
		p.nameRemoval(change.Name, fmt.Sprintf("profile %s, replaced by %s", existing.Profile, change.Profile))
	}
	for _, tag := range existing.Tags {
		if change.Tags != nil && !slices.Contains(change.Tags, tag) {
			p.nameRemoval(change.Name, "tag "+tag)
		}
	}
}

func (p *planner) nameRemoval(handset, removed string) {
	p.removals = append(p.removals, handset+": "+removed)
}

func (p *planner) requireConfirmation(handset, effect string) {
	p.confirmations = append(p.confirmations, handset+": "+effect)
}

// planMemberships returns the standing groups that the handset will have.
func (p *planner) planMemberships(row Row) map[string]directory.MemberSpec {
	memberships := map[string]directory.MemberSpec{}
	role := cmp.Or(row.Role, p.current.handsets[row.Name].Role, identity.RoleCrew.String())
	unlisted := maps.Clone(p.current.memberships[row.Name])
	for index, group := range slices.Concat(row.Groups, row.ReceiveOnlyGroups) {
		existing, isMember := unlisted[group]
		delete(unlisted, group)
		expected := existing
		expected.Name, expected.ReceiveOnly = row.Name, index >= len(row.Groups)
		if row.ReceiveOnlyGroups == nil {
			expected.ReceiveOnly = existing.ReceiveOnly
		}
		memberships[group] = expected
		_, isInRecord := slices.BinarySearch(p.current.handsets[row.Name].Groups, group)
		switch {
		case !isMember:
			p.summary.MembershipsAdded++
		case existing != expected:
			p.summary.MembershipsModified++
			if expected.ReceiveOnly {
				p.nameRemoval(row.Name, "permission to talk in group "+group)
			} else if existing.ReceiveOnly {
				p.requireConfirmation(row.Name, "it is no longer receive-only in group "+group)
			}
		case isInRecord:
			// Otherwise storing the member again repairs the copy in the handset's record.
			continue
		}
		if p.current.isInIncident[row.Name] && (!isMember || !isInRecord) {
			p.addedGroups[row.Name] = append(p.addedGroups[row.Name], group)
		}
		change := p.ensureGroupChange(group)
		change.Members = append(change.Members, expected)
		// Only an operator can be the importer, whose own memberships would count as self-added.
		change.IsImport = change.IsImport || role == identity.RoleOperator.String()
	}
	for group, member := range unlisted {
		hasColumn := member.ReceiveOnly && row.ReceiveOnlyGroups != nil || !member.ReceiveOnly && row.Groups != nil
		if isMonitored := member.IsSelfAdded && role != identity.RoleCrew.String(); hasColumn && !isMonitored {
			p.nameRemoval(row.Name, "group "+group)
			p.summary.MembershipsRemoved++
			change := p.ensureGroupChange(group)
			change.RemovedMembers = append(change.RemovedMembers, row.Name)
		} else {
			memberships[group] = member
		}
	}
	return memberships
}

func (p *planner) ensureGroupChange(group string) *directory.GroupChange {
	id := wire.GroupID(group)
	if p.groups[id] == nil {
		p.groups[id] = &directory.GroupChange{Name: group}
		if _, isPresent := p.current.groups[group]; !isPresent {
			p.summary.GroupsCreated++
		}
	}
	return p.groups[id]
}
