package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestImportWithoutReceiveOnlyColumnKeepsRestrictions(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name,groups\ntrainee,north\n")
	s.runCommand(0, "roster import crews.csv")
	s.runCommand(0, "member add north trainee --receive-only")
	s.waitUntil("the export has the restriction", func() bool {
		return strings.Contains(s.runCommand(0, "roster export"), "trainee,crew,,north,")
	})
	s.runCommand(0, "roster import crews.csv")
	members := s.runCommand(0, "member list north")
	assert.Regexp(t, "trainee +true", members)
}

func TestImportChecksTheImportersOwnRowFirst(t *testing.T) {
	s := startOperatorShell(t)
	s.enrollHandset("olga", "--role operator")
	s.writeRoster("name,groups,expires_at\ntruck-1,north,\nolga,,2900-01-01\n")
	output, err := s.newCommand("roster import crews.csv --dry-run --credentials olga.pem").CombinedOutput()
	assert.Error(t, err)
	assert.Contains(t, string(output), "line 3")
}

func TestGroupFlagAcceptsANameWithQuotes(t *testing.T) {
	s := startOperatorShell(t)
	runWithGroupName := func(commandLine string) ([]byte, error) {
		command := s.newCommand(commandLine)
		command.Args = append(command.Args, `Yard "B"`)
		return command.CombinedOutput()
	}
	output, err := runWithGroupName("group create")
	require.NoError(t, err, "%s", output)
	output, err = runWithGroupName("recording list --group")
	assert.NoError(t, err, "%s", output)
	output, err = runWithGroupName(`handset add bob --tag "a""b",c --tag`)
	require.NoError(t, err, "%s", output)
	assert.Regexp(t, `(?s)"Yard \\"B\\"",\s*"a\\"b",\s*"c"`, s.runCommand(0, "handset show bob --json"))
}

func TestImportMovesIncidentMembersWithoutRemovingThem(t *testing.T) {
	const depotCount = 6
	s := startOperatorShell(t)
	importRoster := func(offset int, otherRows string) {
		rows := []string{"name,groups,tags", otherRows}
		for index := range depotCount {
			rows = append(rows, fmt.Sprintf("truck-%d,depot-%d,", index, (index+offset)%depotCount))
		}
		s.writeRoster(strings.Join(rows, "\n"))
		s.runCommand(0, "roster import crews.csv")
	}
	importRoster(0, "to-group,,line\nto-tag,depot-0,\nleaver,depot-0,")
	s.runCommand(0, "incident open storm --wait 0s --tag line --group depot-0,depot-1,depot-2,depot-3,depot-4,depot-5")
	importRoster(1, "to-group,depot-0,\nto-tag,office,line\nleaver,office,")
	var removals []string
	s.waitUntil("the audit log has the removal of leaver", func() bool {
		removals = regexp.MustCompile(`"removed": \[[^\]]+\]`).FindAllString(s.runCommand(0, "audit --target storm --json"), -1)
		return strings.Contains(fmt.Sprint(removals), "leaver")
	})
	assert.NotRegexp(t, "truck|to-", fmt.Sprint(removals))
	assert.Regexp(t, `(?s)0 updated.*0 added, 0 modified, 0 removed`, s.runCommand(0, "roster import crews.csv --dry-run"))
}

func TestLapsedIncidentMemberCanBeRemovedByName(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "handset add ann")
	s.runCommand(0, "group create north ann bob")
	s.runCommand(0, "group create south cy")
	s.runCommand(0, "incident open storm --group north --wait 0s")
	s.runCommand(0, "member remove north ann")
	s.waitUntil("ann has left storm", func() bool { return !strings.Contains(s.runCommand(0, "member list storm"), "ann") })
	for _, arguments := range []string{"north ann", "storm cy", "storm anne"} {
		assert.Contains(t, s.runCommand(2, "member remove "+arguments), "is not a member")
	}
	s.runCommand(0, "member remove storm ann")
	s.runCommand(0, "member add north ann")
	s.runCommand(0, "incident add storm --group north --wait 0s")
	assert.NotContains(t, s.runCommand(0, "member list storm"), "ann")
}

func TestImportCreatesNoOperatorSilently(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name,role\nann,crew\ncrane-1,Dispatcher\n")
	assert.Contains(t, s.runCommand(2, "mutual-aid start acme crews.csv --expires 2900-01-01"), "role dispatcher")
	s.writeRoster("name,role\nann,crew\ncrane-1,Operator\n")
	assert.Contains(t, s.runCommand(2, "mutual-aid start acme crews.csv --expires 2900-01-01"), "line 3")
	s.runCommand(0, "mutual-aid start acme crews.csv --expires 2900-01-01 --column role=")
	assert.Regexp(t, "granted to +crane-1: role operator", s.runCommand(0, "roster import crews.csv"))
	assert.NotContains(t, s.runCommand(0, "mutual-aid start acme crews.csv --expires 2900-01-02"), "granted to")
}

func TestExpiresFlagTakesMidnightAsATime(t *testing.T) {
	expiresAt, err := parseFutureExpiry("2900-01-15 00:00")
	require.NoError(t, err)
	assert.Equal(t, time.Date(2900, time.January, 15, 0, 0, 0, 0, time.Local).UTC(), expiresAt)
}
