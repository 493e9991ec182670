package roster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"ringtalk/internal/cluster/directory"
)

// ProfileCells has the fields of a directory.Profile. Each is nil if the file lacks its column.
type ProfileCells struct {
	HomeGroup         *string  `json:"home_group,omitempty"`
	ScanGroups        []string `json:"scan_groups,omitempty"`
	EmergencyGroup    *string  `json:"emergency_group,omitempty"`
	IsSelectionLocked *bool    `json:"is_selection_locked,omitempty"`
	Dispatcher        *string  `json:"dispatcher,omitempty"`
}

func newProfileCells(profile directory.Profile) ProfileCells {
	return ProfileCells{
		HomeGroup: &profile.HomeGroup, ScanGroups: append([]string{}, profile.ScanGroups...),
		EmergencyGroup: &profile.EmergencyGroup, IsSelectionLocked: &profile.IsSelectionLocked,
		Dispatcher: &profile.Dispatcher,
	}
}

// mergeInto returns profile with the values of the columns that the file has.
func (c ProfileCells) mergeInto(profile directory.Profile) directory.Profile {
	profile.HomeGroup = *cmp.Or(c.HomeGroup, &profile.HomeGroup)
	profile.EmergencyGroup = *cmp.Or(c.EmergencyGroup, &profile.EmergencyGroup)
	profile.IsSelectionLocked = *cmp.Or(c.IsSelectionLocked, &profile.IsSelectionLocked)
	profile.Dispatcher = *cmp.Or(c.Dispatcher, &profile.Dispatcher)
	if c.ScanGroups != nil {
		profile.ScanGroups = c.ScanGroups
	}
	return profile
}

func (t table) parseProfileCells(cells []string) (ProfileCells, error) {
	parsed := ProfileCells{ScanGroups: splitOrderedList(t.getCell(cells, columnScanGroups))}
	if cell, hasColumn := t.getCell(cells, columnHomeGroup); hasColumn {
		parsed.HomeGroup = &cell
	}
	if cell, hasColumn := t.getCell(cells, columnEmergencyGroup); hasColumn {
		parsed.EmergencyGroup = &cell
	}
	if cell, hasColumn := t.getCell(cells, columnDispatcher); hasColumn {
		parsed.Dispatcher = &cell
	}
	if cell, hasColumn := t.getCell(cells, columnIsLocked); hasColumn {
		switch strings.ToLower(cell) {
		case "true", "yes", "1":
			parsed.IsSelectionLocked = new(true)
		case "false", "no", "0", "":
			parsed.IsSelectionLocked = new(false)
		default:
			return parsed, fmt.Errorf("%s is %q, expected true, false or an empty cell", columnIsLocked, cell)
		}
	}
	return parsed, nil
}

func formatFlag(isSet bool) string {
	if isSet {
		return "true"
	}
	return ""
}

// checkProfile refuses a profile that the handset could not follow with memberships.
func (p *planner) checkProfile(row Row, memberships map[string]directory.MemberSpec) error {
	previous := p.current.handsets[row.Name].Profile
	profile := row.mergeInto(previous)
	// CheckMemberships exempts the groups of previous, but only one that has already ended is no mistake of this row.
	for _, group := range profile.ListGroups() {
		_, wasMember := p.current.memberships[row.Name][group]
		rowGroups := row.mergeInto(directory.Profile{}).ListGroups()
		if _, isMember := memberships[group]; wasMember && !isMember && slices.Contains(rowGroups, group) {
			return fmt.Errorf("the profile of handset %q names %q, which is not one of its standing groups", row.Name, group)
		} else if wasMember && !isMember {
			p.warnings = append(p.warnings, fmt.Sprintf("%s: its profile still names %s, which it has left", row.Name, group))
		}
	}
	if name := profile.Dispatcher; name != "" && name != previous.Dispatcher && !p.isListed[name] &&
		!isDefined(p.current.handsets[name]) && name != directory.FirstOperatorName {
		return fmt.Errorf("%s is %q, which is neither a row of the file nor an existing handset", columnDispatcher, name)
	}
	return cmp.Or(profile.Validate(), profile.CheckMemberships(row.Name, previous, memberships))
}
