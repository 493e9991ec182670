package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/clustertest"
)

func (s *operatorShell) connectHandset(name string, onEvent func(client.Event)) *client.Handset {
	credentials, err := s.cluster.IssueHandset(name, identity.RoleCrew)
	require.NoError(s.t, err)
	config := client.Config{Credentials: credentials, Servers: s.cluster.ListAddressStrings(), OnEvent: onEvent}
	handset, err := client.Connect(config)
	require.NoError(s.t, err)
	s.t.Cleanup(handset.Close)
	go func() { _ = handset.Run(s.t.Context()) }()
	return handset
}

// storeBursts makes alice talk once in each of groups, and waits until the bursts are stored.
func (s *operatorShell) storeBursts(groups ...string) {
	events := make(chan client.Event, 1000)
	handset := s.connectHandset("alice", func(event client.Event) { events <- event })
	waitForEvent := func(expected client.EventType) {
		s.waitUntil(string(expected), func() bool { return len(events) > 0 && (<-events).Type == expected })
	}
	for _, group := range groups {
		require.NoError(s.t, handset.Join(group))
		_, err := handset.Press(group, client.PriorityNormal)
		require.NoError(s.t, err)
		waitForEvent(client.EventGranted)
		require.NoError(s.t, handset.SendFrame(group, []byte(group)))
		handset.Release(group)
		waitForEvent(client.EventBurstStored)
	}
}

func (s *operatorShell) requireStoredRetention(group string, expected time.Duration) {
	s.t.Helper()
	page := runForJSON[query.Page](s, "recording list --group "+group)
	require.Len(s.t, page.Recordings, 1)
	require.WithinDuration(s.t, page.Recordings[0].StartedAt.Add(expected), page.Recordings[0].ExpiresAt, 2*time.Minute)
}

func TestRetentionIsInheritedAndExtendsStoredBursts(t *testing.T) {
	s := startOperatorShell(t)
	code := enrollmentCodePattern.FindString(s.runCommand(0, "handset add dana --role dispatcher"))
	s.runCommand(0, "enroll "+code+" dana.pem")
	s.runCommand(0, "group create north alice --retention 90h")
	s.runCommand(0, "group create private alice --retention off")
	s.runCommand(0, "group create south alice")
	for name, expected := range map[string]string{
		"storm --group north,private,south": "90h", "quiet --group private --handset dana": "off",
		"flood --group private,south": "default", "fire --group south --retention 7d": "7d",
	} {
		commandLine := "incident open --wait 0s --credentials dana.pem " + name
		assert.Equal(t, expected, runForJSON[struct{ Retention string }](s, commandLine).Retention)
	}
	for _, commandLine := range []string{
		"group set north --retention default", "group set south --retention 23h", "group create west --retention off",
		"incident open ice --group north --retention 89h", "incident add storm --group south --retention off",
	} {
		assert.Contains(t, s.runCommand(2, commandLine+" --credentials dana.pem"), "only an operator")
	}
	assert.Contains(t, s.runCommand(2, "recording retention off --credentials dana.pem"), "operator")

	s.storeBursts("north", "south", "storm")
	s.requireStoredRetention("storm", 90*time.Hour)
	s.runCommand(0, "incident close storm")
	for _, group := range []string{"north", "storm"} {
		s.runCommand(0, "group set --retention 200h --credentials dana.pem "+group)
		s.requireStoredRetention(group, 200*time.Hour)
	}
	s.runCommand(0, "group set north --retention 1m")
	s.runCommand(0, "recording retention 100h")
	assert.Contains(t, s.runCommand(0, "recording retention"), "100h")
	s.requireStoredRetention("north", 200*time.Hour)
	s.requireStoredRetention("south", 100*time.Hour)
}

func TestDispatcherCannotShortenARetentionByCreatingTheGroupAgain(t *testing.T) {
	s := startOperatorShell(t)
	code := enrollmentCodePattern.FindString(s.runCommand(0, "handset add dana --role dispatcher"))
	s.runCommand(0, "enroll "+code+" dana.pem")
	s.runCommand(0, "group create north alice --retention 90d")
	for _, commandLine := range []string{
		"group delete north", "incident open north --handset dana --wait 0s", "incident close north",
	} {
		s.runCommand(0, commandLine+" --credentials dana.pem")
	}
	for _, retention := range []string{"default", "89d"} {
		output := s.runCommand(2, "group create north --credentials dana.pem --retention "+retention)
		assert.Contains(t, output, "only an operator")
	}
	s.runCommand(0, "group create north alice --credentials dana.pem")
	s.storeBursts("north")
	s.requireStoredRetention("north", 90*24*time.Hour)

	s.runCommand(0, "group delete north")
	s.runCommand(0, "group create north --retention default")
	assert.NotContains(t, s.runCommand(0, "group list"), "90d")
}

func TestRetentionKeyOfOneServerAppliesToAll(t *testing.T) {
	s := startOperatorShell(t)
	configured := s.cluster.Servers()[0]
	content, err := os.ReadFile(configured.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configured.ConfigPath, append(content, "recording_retention: 90h\n"...), 0o600))
	configured.Kill()
	require.NoError(t, configured.Start())
	s.waitUntil("the other servers have the retention", func() bool {
		output, _ := s.newCommand("recording retention --url " + s.urls[1]).Output()
		return bytes.Contains(output, []byte("90h"))
	})
	require.NoError(t, s.cluster.WaitUntilReady(t.Context()))
	require.NoError(t, configured.Stop(t.Context()))
	s.runCommand(0, "group create north alice")
	s.storeBursts("north")
	s.requireStoredRetention("north", 90*time.Hour)
}

func TestAccessToRecordingsSurvivesReopeningAndRestore(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name,groups\nalice,north\nbob,north\n")
	s.runCommand(0, "roster import crews.csv")
	bob := s.connectHandset("bob", nil)
	s.runCommand(0, "incident open storm --handset alice,bob --wait 0s")
	s.runCommand(0, "backup saved")
	s.runCommand(0, "member remove north bob")
	s.storeBursts("north", "storm")
	s.runCommand(0, "member add north bob")
	s.runCommand(0, "incident close storm")
	for _, commandLine := range []string{"incident open storm --handset alice --wait 0s", "restore saved --overwrite"} {
		s.runCommand(0, commandLine)
		_, err := bob.FetchRecording(t.Context(), "storm", 1)
		assert.NoError(t, err, commandLine)
	}
	_, err := bob.FetchRecording(t.Context(), "north", 1)
	assert.ErrorIs(t, err, client.ErrNotEntitled)
}

func TestInvestigatorExportsSeveralGroups(t *testing.T) {
	s := startOperatorShell(t)
	s.writeRoster("name,groups,display_name\nalice,north;south;west,Alice Lee\nbob,north,Bob Ray\n")
	s.runCommand(0, "roster import crews.csv")
	s.storeBursts("north", "south", "west")
	s.runCommand(0, "handset set alice --display-name Successor")
	s.runCommand(0, "handset delete bob")

	first := runForJSON[query.Page](s, "recording list --group north --group south --limit 1")
	second := runForJSON[query.Page](s, "recording list --group north,south --limit 1 --cursor="+first.NextCursor)
	assert.Equal(t, "south north ", first.Recordings[0].Group+" "+second.Recordings[0].Group+" "+second.NextCursor)
	s.environment = append(s.environment, "TZ=UTC")
	for _, layout := range []string{time.DateOnly, "2006-01-02T15:04", time.RFC3339} {
		period := second.Recordings[0].StartedAt.UTC().Format(layout)
		assert.Regexp(t, "north .* Alice Lee", s.runCommand(0, "recording list --from "+period+" --to "+period))
	}
	heard := s.runCommand(0, fmt.Sprint("recording heard north ", second.Recordings[0].Token))
	assert.Regexp(t, "bob +Bob Ray +unknown", heard)
	misspelled := s.runCommand(2, fmt.Sprint("recording heard north ", second.Recordings[0].Token, " bbo"))
	assert.Contains(t, misspelled, `handset "bbo" does not exist`)

	for _, filter := range []string{"--group north --group suoth", "--talker alise", "--group="} {
		s.runCommand(2, "recording export case "+filter)
	}
	assert.Contains(t, s.runCommand(0, "recording export case --group north --group south"), "2 recordings exported, 2 of")
	assert.Contains(t, s.runCommand(0, "recording export case"), "3 recordings exported, 1 of")
	for name, expected := range map[string]string{"index.csv": "Alice Lee", "heard.csv": `bob,"Bob Ray",unknown`} {
		content, err := os.ReadFile(filepath.Join(s.directory, "case", name))
		require.NoError(t, err)
		assert.Contains(t, string(content), expected)
	}
	assert.Contains(t, s.runCommand(2, "recording export ."), "not empty")
	assert.Contains(t, s.runCommand(0, "backup saved"), "recording export")
}

func TestDateMeansItsWholeLocalDay(t *testing.T) {
	location, err := time.LoadLocation("America/Chicago")
	require.NoError(t, err)
	start, end, err := parsePeriod("2024-11-03", location)
	require.NoError(t, err)
	assert.Equal(t, "2024-11-03T00:00:00-05:00", start.Format(time.RFC3339))
	assert.Equal(t, 25*time.Hour, end.Sub(start))
	_, _, err = parsePeriod("2024-11-03 01:30", location)
	assert.ErrorContains(t, err, "occurs twice")
}

func TestRetentionAndSearchIncludeAnIncidentUnderASubstituteName(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "group create north alice")
	s.runCommand(0, "incident open --wait 0s storm~2 --group north")
	s.storeBursts("storm~2")
	s.runCommand(0, "group set storm --retention 100h")
	s.requireStoredRetention("storm", 100*time.Hour)

	s.runCommand(0, "incident close storm~2")
	s.runCommand(0, "incident open --wait 0s storm --group north")
	s.storeBursts("storm")
	s.runCommand(0, "group set storm --retention 200h")
	s.requireStoredRetention("storm~2", 200*time.Hour)
	assert.Len(t, runForJSON[query.Page](s, "recording list --group storm --group storm~2").Recordings, 2)
	assert.Contains(t, s.runCommand(0, "recording export case --group storm"), "2 recordings exported")
}

func TestEveryRetentionChangeReachesASubstitute(t *testing.T) {
	s := startOperatorShell(t)
	operator, err := s.cluster.NewAdminClient()
	require.NoError(t, err)
	s.runCommand(0, "group create north alice")
	assert.NotNil(t, runForJSON[query.Page](s, "recording list --group north").Recordings)
	s.runCommand(0, "incident open --wait 0s storm~2 --group north --retention 100h")
	s.storeBursts("storm~2")
	s.runCommand(0, "incident close storm~2")
	for index, mode := range []directory.Mode{directory.ModeUpdate, "", directory.ModeReplace} {
		retention := time.Duration(200+index) * time.Hour
		change := directory.GroupChange{Mode: mode, Name: "storm", Retention: new(directory.NewRetention(retention))}
		if mode == "" { // This creates a standing group.
			require.NoError(t, operator.ChangeGroup(t.Context(), change))
		} else {
			require.NoError(t, operator.PutGroups(t.Context(), []directory.GroupChange{{Name: "north"}, change}))
		}
		s.requireStoredRetention("storm", retention)
	}
	s.runCommand(0, "group set storm --retention 1h")
	s.requireStoredRetention("storm", 202*time.Hour)
	assert.Contains(t, s.runCommand(0, "recording export case --group storm"), "1 recording")
}

// findNameWithDisjointSubstitute returns an unused name whose range shares no voter with that of its first substitute.
func (s *operatorShell) findNameWithDisjointSubstitute() (name string, listVoters func(group string) []string) {
	t := s.t
	operator, err := s.cluster.NewAdminClient()
	require.NoError(t, err)
	votersByRange := map[wire.RangeID][]string{}
	for number := range 100 {
		probe := fmt.Sprint("probe", number)
		require.NoError(t, operator.ChangeGroup(t.Context(), directory.GroupChange{Name: probe}))
		group, err := operator.ShowGroupTree(t.Context(), probe)
		require.NoError(t, err)
		votersByRange[group.Range.ID] = group.Range.Voters
	}
	status, err := operator.GetStatus(t.Context())
	require.NoError(t, err)
	listVoters = func(group string) []string { return votersByRange[wire.GroupID(group).Range(status.RangeCount)] }
	for number := 0; name == ""; number++ {
		require.Less(t, number, 10_000, "no two ranges have disjoint voters")
		candidate := fmt.Sprint("storm", number)
		voters := slices.Concat(listVoters(candidate), listVoters(candidate+"~2"))
		if slices.Sort(voters); len(slices.Compact(voters)) == 6 {
			name = candidate
		}
	}
	return name, listVoters
}

func TestSearchOfAStandingGroupIsPartialWhileTheStoresOfASubstituteAreDown(t *testing.T) {
	s := newOperatorShell(t, clustertest.Start(t, localcluster.Config{ServerCount: 6}))
	name, listVoters := s.findNameWithDisjointSubstitute()
	s.runCommand(0, "group create "+name+" alice")
	s.runCommand(0, "incident open --wait 0s "+name+"~2 --group "+name)
	s.storeBursts(name + "~2")
	require.Len(t, runForJSON[query.Page](s, "recording list --group "+name).Recordings, 1)
	for _, voter := range listVoters(name + "~2") {
		s.cluster.GetServer(voter).Kill()
	}
	s.runCommand(2, "recording export case --group "+name)
	index, err := os.ReadFile(filepath.Join(s.directory, "case", "index.csv"))
	require.NoError(t, err)
	for _, voter := range listVoters(name + "~2") {
		assert.Contains(t, string(index), voter)
	}
}

func TestCommandsFindAnIncidentUnderASubstituteName(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "group create north alice bob")
	s.runCommand(0, "incident open --wait 0s storm~2 --group north")
	s.storeBursts("storm~2")
	token := runForJSON[query.Page](s, "recording list").Recordings[0].Token
	for _, commandLine := range []string{
		"member add storm bob --receive-only", "member remove storm bob", "group show storm", "group set storm --queue-limit 3",
		"audit --target storm",
	} {
		assert.Contains(t, s.runCommand(0, commandLine), "storm~2", commandLine)
	}
	assert.Equal(t, `using the incident "storm~2" in place of "storm"`+"\nstorm~2", s.runCommand(0, fmt.Sprint("recording get storm ", token)))
	assert.Contains(t, s.runCommand(0, fmt.Sprint("recording heard storm ", token)), "talker")
	assert.Contains(t, s.runCommand(2, "group show flood"), `"flood" does not exist`)
	s.runCommand(0, "group create storm")
	for _, command := range []string{"get", "heard"} {
		assert.Contains(t, s.runCommand(2, fmt.Sprint("recording ", command, " storm ", token)), `pass one of ["storm~2"]`)
	}
	s.runCommand(0, "incident close storm")
	assert.NotContains(t, s.runCommand(0, "group list"), "storm~2")
}

func TestUnrecordedBurstOfAClosedIncidentIsNotThatOfItsSubstitute(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "group create north alice")
	s.runCommand(0, "incident open --wait 0s storm --group north --retention off")
	events := make(chan client.Event, 1000)
	handset := s.connectHandset("alice", func(event client.Event) { events <- event })
	require.NoError(t, handset.Join("storm"))
	_, err := handset.Press("storm", client.PriorityNormal)
	require.NoError(t, err)
	s.waitUntil("a grant", func() bool { return len(events) > 0 && (<-events).Type == client.EventGranted })
	require.NoError(t, handset.SendFrame("storm", []byte("audio")))
	handset.Release("storm")
	s.waitUntil("the burst", func() bool { return s.newCommand("recording heard storm 1").Run() == nil })
	handset.Close()
	s.runCommand(0, "incident close storm")
	s.runCommand(0, "incident open --wait 0s storm~2 --group north")
	s.storeBursts("storm~2")
	assert.Contains(t, s.runCommand(2, "recording get storm 1"), `pass one of ["storm~2"]`)
	s.storeBursts("storm~2")
	for _, command := range []string{"get", "heard"} { // The first incident has had no token 2.
		assert.Contains(t, s.runCommand(2, "recording "+command+" storm 2"), `pass one of ["storm~2"]`)
	}
}

func TestCommandsFindASubstituteWhileTheRangeOfItsNameHasNoMajority(t *testing.T) {
	s := newOperatorShell(t, clustertest.Start(t, localcluster.Config{ServerCount: 6}))
	name, listVoters := s.findNameWithDisjointSubstitute()
	substitute := name + "~2"
	s.runCommand(0, "group create north alice bob")
	s.runCommand(0, "incident open --wait 0s "+substitute+" --group north")
	for _, voter := range listVoters(name)[:2] {
		s.cluster.GetServer(voter).Kill()
	}
	assert.Contains(t, s.runCommand(2, "group revoke-holder "+name), fmt.Sprintf("no handset holds the floor of group %q", substitute))
	assert.Regexp(t, `Group:\s+`+substitute, s.runCommand(0, "group show "+name))
	assert.Contains(t, s.runCommand(2, "member remove "+name+" bob"), fmt.Sprintf("pass %q", substitute))
	assert.Contains(t, s.runCommand(0, "member list "+name), "bob")
}

func TestExportNamesABurstInProgressAndTheCallsThatItOmits(t *testing.T) {
	s := startOperatorShell(t)
	code := enrollmentCodePattern.FindString(s.runCommand(0, "handset add dana --role dispatcher"))
	s.runCommand(0, "enroll "+code+" dana.pem")
	s.runCommand(0, "group create north alice")
	s.runCommand(0, "group create south")
	events := make(chan client.Event, 1000)
	handset := s.connectHandset("alice", func(event client.Event) { events <- event })
	waitForEvent := func(expected client.EventType) {
		s.waitUntil(string(expected), func() bool { return len(events) > 0 && (<-events).Type == expected })
	}
	require.NoError(t, handset.Join("north"))
	_, err := handset.Press("north", client.PriorityNormal)
	require.NoError(t, err)
	waitForEvent(client.EventGranted)
	require.NoError(t, handset.SendFrame("north", []byte("audio")))
	output := s.runCommand(0, "recording export case --credentials dana.pem")
	assert.Contains(t, output, "1 bursts are in progress")
	assert.Contains(t, output, "private calls of other handsets are omitted")

	handset.Release("north")
	waitForEvent(client.EventBurstStored)
	assert.Contains(t, s.runCommand(0, "recording export case --group south"), "1 of them new")
}
