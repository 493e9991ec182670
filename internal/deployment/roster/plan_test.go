package roster

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

func planImport(t *testing.T, content string, needsCode bool) (Plan, error) {
	t.Helper()
	current := newSnapshot([]admin.Handset{
		{HandsetInfo: directory.HandsetInfo{
			Name: "alice", Role: "crew", State: directory.StateEnrolled, Tags: []string{"line"}, Groups: []string{"north", "storm", "weather"},
		}},
		{HandsetInfo: directory.HandsetInfo{Name: "bob", Role: "crew", State: directory.StatePending}},
		{HandsetInfo: directory.HandsetInfo{Name: "carol", Role: "crew", State: directory.StateRevoked}},
	}, []directory.GroupInfo{
		{Name: "north", Members: []directory.MemberSpec{{Name: "alice", MaxPriority: 2}, {Name: "bob", MaxPriority: 3}}},
		{Name: "weather", Members: []directory.MemberSpec{{Name: "alice", ReceiveOnly: true}}},
		{Name: "storm", IsIncident: true, Members: directory.NewMembers("alice")},
	})
	parsed, err := Parse([]byte(content), "", nil)
	require.NoError(t, err)
	return BuildPlan(parsed.Rows, current, "", func(string) bool { return needsCode })
}

func TestPlanSummaries(t *testing.T) {
	for content, expected := range map[string]Summary{
		"name\nalice": {},
		"name,role,groups,receive_only_groups,tags\nalice,crew,north,weather,line": {},
		"name,groups\nalice,":                                   {MembershipsRemoved: 1},
		"name,groups,receive_only_groups\nalice,,":              {MembershipsRemoved: 2},
		"name,groups\nalice,north;weather":                      {},
		"name,groups,receive_only_groups\nalice,north;weather,": {MembershipsModified: 1},
		"name,tags\nalice,":                                     {HandsetsUpdated: 1},
		"name,groups\ndave,north;south":                         {HandsetsCreated: 1, CodesIssued: 1, GroupsCreated: 1, MembershipsAdded: 2},
	} {
		plan, err := planImport(t, content, false)
		require.NoError(t, err)
		expected.Rows = 1
		assert.Equal(t, expected, plan.Summary, content)
	}
}

func TestPlanKeepsMaxPriority(t *testing.T) {
	plan, err := planImport(t, "name,receive_only_groups\nalice,north;weather", false)
	require.NoError(t, err)
	expected := directory.GroupChange{Name: "north", Members: []directory.MemberSpec{{Name: "alice", ReceiveOnly: true, MaxPriority: 2}}}
	assert.Equal(t, []directory.GroupChange{expected}, plan.Groups)
}

func TestPlanRepairsHandsetRecord(t *testing.T) {
	plan, err := planImport(t, "name,groups\nbob,north", false)
	require.NoError(t, err)
	assert.Len(t, plan.Groups, 1)
}

func TestPlanReissuesCodesOnlyForPendingHandsets(t *testing.T) {
	plan, err := planImport(t, "name\nalice\nbob\ncarol", true)
	require.NoError(t, err)
	assert.Equal(t, []directory.HandsetChange{{Name: "bob", IssueCode: true}}, plan.Handsets)
}

func TestPlanRefusesIncidentGroup(t *testing.T) {
	_, err := planImport(t, "name,groups\nbob,storm", false)
	assert.EqualError(t, err, `line 2: group "storm" is an open incident`)
}

func TestPlanRefusesTypingVariantOfAGroup(t *testing.T) {
	for _, groups := range []string{"North", "north.", "\uff4eorth", "east 1;East  1"} {
		_, err := planImport(t, "name,groups\nbob,"+groups, false)
		assert.ErrorContains(t, err, "looks like", groups)
	}
}

func TestCodeFileRefusesOtherContent(t *testing.T) {
	codes := CodeFile{Path: filepath.Join(t.TempDir(), "roster.csv")}
	require.NoError(t, os.WriteFile(codes.Path, []byte(sampleFile), 0o600))
	_, err := codes.ReadCodes()
	assert.ErrorContains(t, err, "pass another path")
}

func TestPlanRefusesANewRowWithTheNameOfTheFirstOperator(t *testing.T) {
	_, err := planImport(t, "name\noperator", false)
	assert.ErrorContains(t, err, "first operator")
	assert.ErrorContains(t, checkNewHandset(Row{Name: "operator", Role: "crew"}, nil, "acme"), "first operator")
	_, err = planImport(t, "name,role\noperator,crew", false)
	assert.NoError(t, err, "a demotion")
	plan, err := planImport(t, "name,role\noperator,operator", false)
	require.NoError(t, err)
	assert.Equal(t, []string{"operator: role operator"}, plan.Promotions)
	assert.ErrorContains(t, directory.HandsetChange{Mode: directory.ModeCreate, Name: "operator"}.Validate(), "first operator")
}

func TestPlanRefusesNumbersThatASpreadsheetHasReformatted(t *testing.T) {
	var handsets []admin.Handset
	for _, name := range []string{"30001", "00123", "7.0"} {
		handsets = append(handsets, admin.Handset{HandsetInfo: directory.HandsetInfo{Name: name, Role: "crew"}})
	}
	current := newSnapshot(handsets, []directory.GroupInfo{{Name: "04"}, {Name: "154.0"}})
	for rows, isRefused := range map[string]bool{
		"30001.0,": true, "555.00,": true, "30.001,": true, "30 001,": true, "30'001,": true, "123,": true,
		"ann,4": true, "ann,12.0": true,
		"30001,04": false, "7.0,154.0": false, "1.1,2.5\n11,25": false, "123,\n00123,": false, "101.001,": false,
	} {
		parsed, err := Parse([]byte("name,groups\n"+rows), "", nil)
		require.NoError(t, err)
		_, err = BuildPlan(parsed.Rows, current, "", nil)
		assert.Equal(t, isRefused, err != nil, "%q: %v", rows, err)
	}
}

func TestPlanComparesAContractorsNumberOnlyWithinItsMutualAid(t *testing.T) {
	expiresAt := time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	current := newSnapshot([]admin.Handset{
		{HandsetInfo: directory.HandsetInfo{Name: "42", Role: "crew"}},
		{HandsetInfo: directory.HandsetInfo{Name: "43", Role: "crew", Tags: []string{"other"}, ExpiresAt: expiresAt}},
		{HandsetInfo: directory.HandsetInfo{Name: "44", Role: "crew", Tags: []string{"acme"}, ExpiresAt: expiresAt}},
	}, nil)
	_, err := BuildPlan([]Row{{Name: "0042"}, {Name: "0043"}}, current, "acme", nil)
	require.NoError(t, err)
	_, err = BuildPlan([]Row{{Name: "0044"}}, current, "acme", nil)
	assert.ErrorContains(t, err, `handset add --tag "acme" --expires DATE`)
}

func TestPlanSendsTheEmptyExpiryOfANewHandset(t *testing.T) {
	for content, expected := range map[string]*time.Time{"name,expires_at\ndave,": {}, "name\ndave": nil} {
		plan, err := planImport(t, content, false)
		require.NoError(t, err)
		require.Len(t, plan.Handsets, 1)
		assert.Equal(t, expected, plan.Handsets[0].ExpiresAt, content)
	}
}
