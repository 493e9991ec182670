package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestProfilesAndBroadcastGroupsAreAuditedExportedAndRestored(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name,role,groups,receive_only_groups,home_group,scan_groups\n" +
		"truck,crew,north;south,all-call,north,south\ndana,dispatcher,all-call,,,\n")
	s.runCommand(0, "roster import crews.csv")
	code := enrollmentCodePattern.FindString(s.runCommand(0, "handset code dana"))
	s.runCommand(0, "enroll "+code+" dana.pem")
	s.runCommand(0, "group set all-call --broadcast --credentials dana.pem")
	s.runCommand(0, "handset profile truck --emergency south --lock --credentials dana.pem")
	assert.Contains(t, s.runCommand(2, "handset profile truck --home nroth"), `names "nroth"`)
	assert.Contains(t, s.runCommand(2, "handset profile truck --emergency all-call"), "receive-only")
	assert.Contains(t, s.runCommand(2, "handset profile truck --home="), "requires a home_group")
	assert.Contains(t, s.runCommand(2, "handset profile nobody --scan="), "does not exist")
	const profile = "home north, scan [south], emergency south, locked"
	assert.Contains(t, s.runCommand(0, "audit --actor dana"), "profile "+profile)
	assert.Contains(t, s.runCommand(0, "audit --target all-call"), "broadcast on")
	assert.Contains(t, s.runCommand(0, "roster export"), ",north,south,south,true")

	s.runCommand(0, "backup directory.backup")
	s.runCommand(0, "handset profile truck --home= --scan= --emergency= --lock=false")
	s.runCommand(0, "group set all-call --broadcast=false")
	assert.NotContains(t, s.runCommand(0, "handset show truck"), "Profile")
	assert.NotContains(t, s.runCommand(0, "group show all-call"), "Broadcast")
	s.runCommand(0, "restore --overwrite directory.backup")
	assert.Contains(t, strings.Join(strings.Fields(s.runCommand(0, "handset show truck")), " "), "Profile: "+profile)
	assert.Contains(t, s.runCommand(0, "group show all-call"), "Broadcast")
}

func TestConcurrentProfileCommandsKeepEachOthersFields(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name,groups\ntruck,north;south\n")
	s.runCommand(0, "roster import crews.csv")
	for range 5 {
		s.runCommand(0, "handset profile truck --home= --emergency=")
		home, emergency := s.newCommand("handset profile truck --home north"), s.newCommand("handset profile truck --emergency south")
		require.NoError(t, errors.Join(home.Start(), emergency.Start()))
		require.NoError(t, errors.Join(home.Wait(), emergency.Wait()))
		require.Contains(t, s.runCommand(0, "handset show truck"), "home north, emergency south")
	}
}
