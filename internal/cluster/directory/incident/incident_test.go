package incident_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// joinIncident subscribes the handsets that have a core without a Selection.
func joinIncident(s *directorytest.Simulation, name string, handsets []*sim.Handset) {
	for _, member := range handsets {
		member.Call(func() { require.NoError(s.T, member.Core.Join(name)) })
	}
}

func requireRefusal(t *testing.T, err error, expected apierror.Code) {
	t.Helper()
	var refusal *apierror.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.Code, refusal.Message)
}

func TestIncidentMemberGetsMostThatItsSourceGroupsPermit(t *testing.T) {
	type member = directory.MemberSpec
	s := directorytest.StartSimulation(t, 1, 0)
	require.NoError(t, s.ChangeHandsets(
		directory.HandsetChange{Name: "tagged-listener", Tags: []string{"line"}},
		directory.HandsetChange{Name: "tagged-without-group", Tags: []string{"line"}},
		directory.HandsetChange{Name: "listener", Tags: []string{"line"}},
	))
	s.PutGroup("north", member{Name: "listener", ReceiveOnly: true}, member{Name: "limited", MaxPriority: 1},
		member{Name: "mixed", ReceiveOnly: true}, member{Name: "raised", MaxPriority: 1})
	s.PutGroup("south", member{Name: "mixed", MaxPriority: 1}, member{Name: "raised", MaxPriority: 2})
	s.PutGroup("other", member{Name: "listener"}, member{Name: "tagged-listener", ReceiveOnly: true},
		member{Name: "named-limited", MaxPriority: 2})
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{
		Name: "storm", Groups: []string{"north", "south"}, Tags: []string{"line"}, Handsets: []string{"named-limited"},
	}))
	expected := []member{
		{Name: "limited", MaxPriority: 1}, {Name: "listener", ReceiveOnly: true, MaxPriority: 3}, {Name: "mixed", MaxPriority: 1},
		{Name: "named-limited", MaxPriority: 2}, {Name: "raised", MaxPriority: 2},
		{Name: "tagged-listener", ReceiveOnly: true, MaxPriority: 3}, {Name: "tagged-without-group", MaxPriority: 3},
	}
	require.Equal(t, expected, s.FetchMembers("storm"))

	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
	require.Equal(t, expected, s.FetchMembers("storm"), "adding a group again takes no permission away")
}

func TestIncidentRefusesUnknownAndRevokedHandsets(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 1)
	require.NoError(t, s.ChangeHandsets(
		directory.HandsetChange{Name: "stolen"}, directory.HandsetChange{Name: "stolen", Mode: directory.ModeRevoke},
	))
	for name, code := range map[string]apierror.Code{"misspelled": apierror.CodeNotFound, "stolen": apierror.CodeInvalid} {
		err := s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: []string{s.HandsetNames[0], name}})
		requireRefusal(t, err, code)
		require.ErrorContains(t, err, name)
	}
	requireRefusal(t, s.CloseStorm("dana"), apierror.CodeNotFound)
}

func TestIncidentMemberIsReachedOnlyWhileItListens(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 2)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: s.HandsetNames}))
	s.RequireIncidentCount(1, 5*time.Second)
	joinIncident(s, "storm", s.Handsets[:1])
	s.RunFor(2 * time.Second)
	require.Equal(t, s.HandsetNames[1:], s.FetchIncident("storm").NotReached)
	s.Handsets[0].Call(func() { s.Handsets[0].Core.Leave("storm") })
	s.RunFor(2 * time.Second)
	require.Equal(t, s.HandsetNames, s.FetchIncident("storm").NotReached)
}

func TestNameOfOpenIncidentIsNotMergedSilently(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 3)
	open, extend := (*directoryservice.Service).OpenIncident, (*directoryservice.Service).ExtendIncident
	selectHandset := func(index int) directory.IncidentSpec {
		return directory.IncidentSpec{Name: "storm", Handsets: s.HandsetNames[index : index+1]}
	}
	_, err := s.ChangeIncident(extend, "dana", selectHandset(0))
	requireRefusal(t, err, apierror.CodeNotFound)
	require.NoError(t, s.OpenIncident(selectHandset(0)))

	_, err = s.ChangeIncident(open, "derek", selectHandset(1))
	requireRefusal(t, err, apierror.CodeConflict)
	require.ErrorContains(t, err, "dana")
	requireRefusal(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: s.HandsetNames, MustBeNew: true}), apierror.CodeConflict)
	require.Len(t, s.FetchMembers("storm"), 1)

	change, err := s.ChangeIncident(open, "dana", selectHandset(1))
	require.NoError(t, err)
	require.True(t, change.WasOpen)
	_, err = s.ChangeIncident(extend, "derek", selectHandset(2))
	require.NoError(t, err)
	require.Len(t, s.FetchMembers("storm"), 3)
}

func TestIncidentOpensWhenRangesOfItsNameAndSourceHaveNoMajority(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 30)
	lostRange := wire.GroupID("storm").Range(directorytest.SimulatedRangeCount)
	source := ""
	for index := 0; wire.GroupID(source).Range(directorytest.SimulatedRangeCount) != lostRange || source == ""; index++ {
		source = fmt.Sprint("crew-", index)
	}
	members := directory.NewMembers(s.HandsetNames...)
	for index := 0; index < len(members); index += 2 {
		members[index].ReceiveOnly = true
	}
	s.PutGroup(source, members...)
	replicas, _ := s.ListVoters(lostRange)
	outage := s.InjectServerFault(workload.ActionKill, replicas[:2]...)
	s.RunFor(3 * time.Second)

	change, err := s.ChangeIncident((*directoryservice.Service).OpenIncident, "dana", directory.IncidentSpec{Name: "storm", Groups: []string{source}})
	require.NoError(t, err)
	require.Regexp(t, "^storm~", change.Name)
	require.Contains(t, change.Warning, source)
	require.Equal(t, change.Name, s.FetchIncident("storm").Name)
	selected := s.FetchMembers(change.Name)
	require.Greater(t, len(selected), len(members)/2)
	for _, member := range selected {
		index := slices.Index(s.HandsetNames, member.Name)
		require.Equal(t, directory.MemberSpec{Name: member.Name, ReceiveOnly: members[index].ReceiveOnly, MaxPriority: 1}, member)
		require.True(t, s.WaitUntil(func() bool { return len(s.Handsets[index].Core.Profile().Incidents) == 1 }, directorytest.RegistrarFailoverTimeout))
	}

	outage.End()
	s.RunFor(10 * time.Second)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Groups: []string{source}}))
	require.Len(t, s.FetchMembers(change.Name), len(members))
	requireRefusal(t, s.CloseStorm("derek"), apierror.CodeNotFound)
	require.NoError(t, s.CloseStorm("dana"))
	s.RequireIncidentCount(0, directorytest.RegistrarFailoverTimeout)
}

func TestIncidentReachesHandsetOnReconnection(t *testing.T) {
	directorytest.RunSeeds(t, 30, func(t *testing.T, s *directorytest.Simulation) {
		outage := s.InjectHandsetFault(sim.ActionDisconnect, s.Handsets[0])
		require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: s.HandsetNames}))
		s.RequireIncidentCount(1, 5*time.Second)
		joinIncident(s, "storm", s.Handsets)
		s.RunFor(5 * time.Second)
		assert.Equal(t, s.HandsetNames[:1], s.FetchIncident("storm").NotReached)

		s.RunFor(2 * time.Minute)
		outage.End()
		s.RequireIncidentCount(1, 10*time.Second)
		require.NoError(t, s.CloseStorm("dana"))
		s.RequireIncidentCount(0, 5*time.Second)
	})
}

func TestIncidentSurvivesFailureOfItsLeaderBeforeDelivery(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, workload.ActionIsolate, sim.ActionStallDisk} {
		t.Run(string(action), func(t *testing.T) {
			directorytest.RunSeeds(t, 30, func(t *testing.T, s *directorytest.Simulation) {
				require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: s.HandsetNames}))
				_, leader := s.ListVoters(wire.GroupID("storm").Range(directorytest.SimulatedRangeCount))
				require.NotZero(t, leader.Node.Directory.Stats().OutboxEntries)
				s.InjectServerFault(action, leader)
				s.RequireIncidentCount(1, directorytest.RegistrarFailoverTimeout)
			})
		})
	}
}

func TestSeveralLargeIncidents(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 200)
	names := s.HandsetNames
	for len(names) < 20_000 {
		names = append(names, fmt.Sprint("offline-", len(names)))
	}
	s.PutGroup("everyone", directory.NewMembers(names...)...)
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Handsets: names}))
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "flood", Groups: []string{"storm"}}))
	s.RequireIncidentCount(2, 10*time.Second)
	assert.Equal(t, "storm", s.Handsets[0].Core.Profile().Incidents[0].Name, "the oldest incident is first")
	joinIncident(s, "flood", s.Handsets)

	s.RunFor(10 * time.Second)
	incident := s.FetchIncident("flood")
	assert.Equal(t, 200, incident.ReachedCount)
	assert.Equal(t, 20_000, incident.MemberCount)
	assert.Zero(t, s.SumStats().OutboxEntries)
}

func TestIncidentOpensWhenTagSearchIsIncomplete(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	var changes []directory.HandsetChange
	for index := range 500 {
		changes = append(changes, directory.HandsetChange{Name: fmt.Sprint("crew-", index), Tags: []string{"line"}})
	}
	require.NoError(t, s.ChangeHandsets(changes...))
	incidentReplicas, _ := s.ListVoters(wire.GroupID("storm").Range(directorytest.SimulatedRangeCount))
	others := slices.DeleteFunc(slices.Clone(s.Servers), func(server *sim.Server) bool { return slices.Contains(incidentReplicas, server) })
	outage := s.InjectServerFault(sim.ActionDisconnect, others...)

	spec := directory.IncidentSpec{Name: "storm", Tags: []string{"line"}}
	change, err := s.ChangeIncident((*directoryservice.Service).OpenIncident, "dana", spec)
	require.NoError(t, err)
	require.Contains(t, change.Warning, "the search for tags was incomplete")
	assert.NotZero(t, s.FetchIncident("storm").MemberCount)
	outage.End()
	s.RunFor(5 * time.Second)
	require.NoError(t, s.OpenIncident(spec))
	assert.Equal(t, 500, s.FetchIncident("storm").MemberCount)
}
