package roster

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

func TestImportRefusesAProfileThatTheHandsetCannotFollow(t *testing.T) {
	for content, expected := range map[string]string{
		"name,home_group\nalice,south":          `line 2: the profile of handset "alice" names "south"`,
		"name,home_group\nalice,storm":          `names "storm", which is not one of its standing groups`,
		"name,groups,scan_groups\nalice,,north": `names "north"`,
		"name,emergency_group\nalice,weather":   `receive-only in its emergency_group "weather"`,
		"name,is_selection_locked\nalice,TRUE":  "is_selection_locked requires a home_group",
		"name,scan_groups\nalice,north;north":   `scan_groups has "north" twice`,
	} {
		_, err := planImport(t, content, false)
		require.ErrorContains(t, err, expected)
	}
	_, err := Parse([]byte("name,is_selection_locked\nalice,maybe"), "", nil)
	require.ErrorContains(t, err, `line 2: is_selection_locked is "maybe"`)
}

func TestImportChangesOnlyTheProfileColumnsOfTheFile(t *testing.T) {
	// The handset has left the group south.
	stored := directory.Profile{HomeGroup: "north", ScanGroups: []string{"south", "north"}, IsSelectionLocked: true}
	current := newSnapshot([]admin.Handset{{HandsetInfo: directory.HandsetInfo{
		Name: "alice", Role: "crew", State: directory.StateEnrolled, Groups: []string{"north"}, Profile: stored,
	}}}, []directory.GroupInfo{{Name: "north", Members: directory.NewMembers("alice")}})
	planChanges := func(content string) []directory.HandsetChange {
		parsed, err := Parse([]byte(content), "", nil)
		require.NoError(t, err)
		plan, err := BuildPlan(parsed.Rows, current, "", func(string) bool { return false })
		require.NoError(t, err)
		return plan.Handsets
	}
	var exported strings.Builder
	require.NoError(t, Write(&exported, current.ExportRows()))
	require.Contains(t, exported.String(), `,north,"south; north",,true`)
	require.Empty(t, planChanges(exported.String()))
	expected := directory.Profile{HomeGroup: "north", ScanGroups: []string{}, IsSelectionLocked: true}
	require.Equal(t, &expected, planChanges("name,scan_groups\nalice,")[0].Profile)
	require.Equal(t, []string{"scan_groups"}, planChanges("name,home_group,scan_groups\nalice,north,")[0].ProfileFields)
}

func TestImportRefusesOrNamesARowThatCannotWork(t *testing.T) {
	current := newSnapshot([]admin.Handset{
		{HandsetInfo: directory.HandsetInfo{
			Name: "alice", Role: "crew", State: directory.StateEnrolled, Groups: []string{"north"}, Profile: directory.Profile{HomeGroup: "north"},
		}},
		{HandsetInfo: directory.HandsetInfo{Name: "bob", Role: "crew", State: directory.StateRevoked}},
	}, []directory.GroupInfo{{Name: "north", Members: directory.NewMembers("alice")}})
	for content, expected := range map[string]string{
		"name,groups,home_group\nalice,south,north":                 "error: .*not one of its standing groups",
		"name,role,dispatcher\n00417,dispatcher,\nalice,crew,417":   `error: .*dispatcher is "417"`,
		"name,role,dispatcher\n00417,dispatcher,\nalice,crew,00417": "^$",
		"name,groups\nalice,south":                                  "^alice: its profile still names north",
		"name\nbob":                                                 "^bob: it stays revoked",
	} {
		parsed, err := Parse([]byte(content), "", nil)
		require.NoError(t, err)
		plan, err := BuildPlan(parsed.Rows, current, "", func(string) bool { return false })
		actual := strings.Join(plan.Warnings, "\n")
		if err != nil {
			actual = "error: " + err.Error()
		}
		require.Regexp(t, expected, actual, content)
	}
}
