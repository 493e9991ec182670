package main

import (
	"strings"
	"testing"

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
