package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runForJSON decodes the standard output of a command that must succeed.
func runForJSON[Result any](s *operatorShell, commandLine string) (result Result) {
	s.t.Helper()
	output, err := s.newCommand(commandLine + " --json").Output()
	require.NoError(s.t, err, commandLine)
	require.NoError(s.t, json.Unmarshal(output, &result))
	return result
}

func (s *operatorShell) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(50 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "timeout waiting until %s", description)
	}
}

func (s *operatorShell) waitForMembers(group string, expected ...string) {
	s.t.Helper()
	type member struct{ Name string }
	s.waitUntil(group+" has the expected members", func() bool {
		members := runForJSON[struct{ Members []member }](s, "member list "+group).Members
		return slices.EqualFunc(members, expected, func(m member, name string) bool { return m.Name == name })
	})
}

func TestChangeAffectsOnlyTheGivenFlags(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "group create north")
	for _, step := range [][2]string{
		{"--receive-only", "true +3"}, {"--max-priority 1", "true +1"}, {"", "true +1"},
		{"--receive-only=false", "false +1"}, {"--max-priority 3", "false +3"},
	} {
		s.runCommand(0, "member add north bob "+step[0])
		assert.Regexp(t, "bob +"+step[1], s.runCommand(0, "member list north"), step[0])
	}
	s.runCommand(0, "handset add bob")
	for _, commandLine := range []string{
		"group set north --max-burst 0s", "group set north --max-burst 500us", "group set north --queue-limit 0",
		"member add north bob --max-priority 0", "handset set bob --role=",
	} {
		assert.Contains(t, s.runCommand(2, commandLine), "must not be empty or zero")
	}
	for _, commandLine := range []string{
		"audit --target north --target south", "handset set bob --role crew --role=operator",
		"group set north --retention 90d --retention off",
	} {
		assert.Contains(t, s.runCommand(2, commandLine), "takes one value")
	}
	s.runCommand(0, "handset set bob --tag line --tag night")
	assert.Contains(t, s.runCommand(0, "handset show bob"), "line, night")
}

func TestIncidentFollowsRemovalsFromItsSources(t *testing.T) {
	s := startOperatorShell(t)
	const unchangedRows = "name,groups,tags\nexcluded,north,\nkept,north,\n"
	s.writeRoster(unchangedRows + "both,north;south,\nimported,north,\nmuted,north,\nnamed,north,\ntagged,,line\n")
	s.runCommand(0, "roster import crews.csv")
	s.runCommand(0, "incident open storm --group north,south --tag line --handset named --wait 0s")
	s.runCommand(0, "member add storm muted --receive-only")
	s.runCommand(0, "incident add storm --group north --wait 0s")
	assert.Regexp(t, "muted +true", s.runCommand(0, "member list storm"))
	s.runCommand(0, "member remove north both muted named")
	s.writeRoster(unchangedRows + "imported,,\ntagged,,\n")
	s.runCommand(0, "roster import crews.csv")
	s.waitForMembers("storm", "both", "excluded", "kept", "named")

	s.runCommand(0, "group delete south")
	s.runCommand(0, "member remove storm excluded")
	s.runCommand(0, "member add north imported")
	assert.Regexp(t, "removed by name.*excluded", s.runCommand(0, "incident add storm --group north --wait 0s"))
	s.waitForMembers("storm", "imported", "kept", "named")
	s.runCommand(0, "incident add storm --handset excluded --wait 0s")
	s.waitForMembers("storm", "excluded", "imported", "kept", "named")

	s.runCommand(0, "incident open flood --group storm --wait 0s")
	s.runCommand(0, "incident close storm")
	s.runCommand(0, "member remove north imported")
	s.waitForMembers("flood", "excluded", "kept", "named")
}

func TestIncidentFollowsPermissionsInItsSources(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name,groups,tags\nalice,north,\nboth,north;south,\nlimited,north,\ntagged,west,line\n")
	s.runCommand(0, "roster import crews.csv")
	s.runCommand(0, "incident open storm --group north,south --tag line --wait 0s")
	s.runCommand(0, "member add storm limited --max-priority 1")
	for _, step := range [][2]string{
		{"north alice both limited --receive-only", "(?s)alice +true.*both +false.*limited +true +1"},
		{"north alice --receive-only=false --max-priority 2", "alice +false +2"},
		{"south both --receive-only", "both +true"},
		{"west tagged --receive-only", "tagged +true"},
	} {
		s.runCommand(0, "member add "+step[0])
		expected := regexp.MustCompile(step[1])
		s.waitUntil("storm matches "+step[1], func() bool { return expected.MatchString(s.runCommand(0, "member list storm")) })
	}
}

func TestMemberThatMovesBetweenSourcesIsInTheIncident(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name,groups,tags\nearly,north,\nexcluded,north,\nimported,south,\nlate,north,\ntagged,,line\n")
	s.runCommand(0, "roster import crews.csv")
	s.runCommand(0, "incident open storm --group north,south --tag line --wait 0s")
	s.runCommand(0, "member remove storm excluded")
	s.runCommand(0, "member add south early excluded newcomer")
	s.runCommand(0, "member remove north early late")
	s.waitForMembers("storm", "early", "imported", "tagged")
	s.writeRoster("name,groups,tags\nimported,,line\nlate,south,\ntagged,west,\n")
	s.runCommand(0, "roster import crews.csv")
	s.waitForMembers("storm", "early", "imported", "late")
}

func TestImportReportsAndRevokesHandsetsWithoutARow(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name\nalice\nbob\n")
	s.runCommand(0, "roster import crews.csv")
	s.runCommand(0, "handset add olga --role operator")
	s.runCommand(0, "handset add contractor --expires 2900-01-01")
	s.writeRoster("name\nalice\n")
	assert.Contains(t, s.runCommand(0, "roster import crews.csv"), "3 handsets have no row")
	assert.Contains(t, s.runCommand(0, "handset show bob"), "pending")

	plan := runForJSON[struct{ Unlisted, Revoked []string }](s, "roster import crews.csv --revoke-unlisted")
	assert.Equal(t, []string{"contractor", "olga"}, plan.Unlisted)
	assert.Equal(t, []string{"bob"}, plan.Revoked)
	assert.Contains(t, s.runCommand(0, "handset show bob"), "revoked")
	s.writeRoster("name\n")
	assert.Contains(t, s.runCommand(2, "roster import crews.csv --revoke-unlisted"), "has no rows")

	require.NoError(t, os.Truncate(filepath.Join(s.directory, "crews.csv"), 3<<30))
	assert.Contains(t, s.runCommand(2, "roster import crews.csv"), "exceeds the limit")
	assert.Contains(t, s.runCommand(2, "roster cards crews.csv"), "exceeds the limit")
}

func TestImportAppliesNothingDoubtfulUntilItIsConfirmed(t *testing.T) {
	s := startOperatorShell(t)
	const header, otherRows = "name,groups,receive_only_groups,expires_at\n", "bob,,,\ncy,,,\ndi,,,\n"
	s.writeRoster(header + "alice,,north,2900-01-01\n" + otherRows)
	s.runCommand(0, "roster import crews.csv")
	s.runCommand(0, "member add north newcomer")
	for _, test := range []struct{ content, command, expected string }{
		{header + "alice,north,,2900-01-01\n" + otherRows, "roster import crews.csv", "alice: it is no longer receive-only in group north"},
		{header + "alice,north,,\n" + otherRows, "roster import crews.csv", "alice: its access no longer expires"},
		{"name\nalice\n", "roster import crews.csv --revoke-unlisted", "3 of 4 handsets have no row and are revoked"},
		{"name\nnewcomer\n", "mutual-aid start acme crews.csv --expires 2900-01-01", "newcomer: a contractor takes the name of a member of north"},
	} {
		s.writeRoster(test.content)
		before := s.runCommand(0, "roster export")
		assert.Contains(t, s.runCommand(0, test.command+" --dry-run"), test.expected)
		assert.Contains(t, s.runCommand(2, test.command), test.expected)
		require.Equal(t, before, s.runCommand(0, "roster export"))
		s.runCommand(0, test.command+" --confirm")
		require.NotEqual(t, before, s.runCommand(0, "roster export"))
	}
}
