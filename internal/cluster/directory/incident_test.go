package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

type incidentOperation func(*directory.Service, string, directory.IncidentSpec, func(directory.IncidentChange, error))

func (s *simulation) changeIncident(
	apply incidentOperation, actor string, spec directory.IncidentSpec,
) (change directory.IncidentChange, err error) {
	err = callDirectory(s, func(d *directory.Service, done func(error)) {
		apply(d, actor, spec, func(result directory.IncidentChange, err error) {
			change = result
			done(err)
		})
	})
	return change, err
}

func (s *simulation) closeStorm(actor string) error {
	return callDirectory(s, func(d *directory.Service, done func(error)) { d.CloseIncident(actor, "storm", done) })
}

func (s *simulation) putGroup(name string, members ...directory.MemberSpec) {
	require.NoError(s.t, directory.FindError(callDirectory(s, func(d *directory.Service, done func([]directory.Outcome)) {
		d.ChangeGroups("olivia", []directory.GroupChange{{Name: name, Members: members}}, done)
	})))
	s.RunFor(time.Second)
}

func (s *simulation) fetchMembers(group string) []directory.MemberSpec {
	return callDirectory(s, func(d *directory.Service, done func([]directory.MemberSpec)) {
		d.FetchGroup(group, func(info directory.GroupInfo, err error) {
			require.NoError(s.t, err)
			done(info.Members)
		})
	})
}

// joinIncident subscribes the handsets that have a core without a Selection.
func (s *simulation) joinIncident(name string, handsets []*sim.Handset) {
	for _, member := range handsets {
		member.Call(func() { require.NoError(s.t, member.Core.Join(name)) })
	}
}

func requireRefusal(t *testing.T, err error, expected directory.ErrorCode) {
	t.Helper()
	var refusal *directory.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.Code, refusal.Message)
}

func TestIncidentMemberGetsMostThatItsSourceGroupsPermit(t *testing.T) {
	type member = directory.MemberSpec
	s := startSimulation(t, 1, 0)
	require.NoError(t, s.changeHandsets(
		directory.HandsetChange{Name: "tagged-listener", Tags: []string{"line"}},
		directory.HandsetChange{Name: "tagged-without-group", Tags: []string{"line"}},
		directory.HandsetChange{Name: "listener", Tags: []string{"line"}},
	))
	s.putGroup("north", member{Name: "listener", ReceiveOnly: true}, member{Name: "limited", MaxPriority: 1},
		member{Name: "mixed", ReceiveOnly: true}, member{Name: "raised", MaxPriority: 1})
	s.putGroup("south", member{Name: "mixed", MaxPriority: 1}, member{Name: "raised", MaxPriority: 2})
	s.putGroup("other", member{Name: "listener"}, member{Name: "tagged-listener", ReceiveOnly: true},
		member{Name: "named-limited", MaxPriority: 2})
	require.NoError(t, s.openIncident(directory.IncidentSpec{
		Name: "storm", Groups: []string{"north", "south"}, Tags: []string{"line"}, Handsets: []string{"named-limited"},
	}))
	expected := []member{
		{Name: "limited", MaxPriority: 1}, {Name: "listener", ReceiveOnly: true, MaxPriority: 3}, {Name: "mixed", MaxPriority: 1},
		{Name: "named-limited", MaxPriority: 2}, {Name: "raised", MaxPriority: 2},
		{Name: "tagged-listener", ReceiveOnly: true, MaxPriority: 3}, {Name: "tagged-without-group", MaxPriority: 3},
	}
	require.Equal(t, expected, s.fetchMembers("storm"))

	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}))
	require.Equal(t, expected, s.fetchMembers("storm"), "adding a group again takes no permission away")
}

func TestIncidentRefusesUnknownAndRevokedHandsets(t *testing.T) {
	s := startSimulation(t, 1, 1)
	require.NoError(t, s.changeHandsets(
		directory.HandsetChange{Name: "stolen"}, directory.HandsetChange{Name: "stolen", Mode: directory.ModeRevoke},
	))
	for name, code := range map[string]directory.ErrorCode{"misspelled": directory.CodeNotFound, "stolen": directory.CodeInvalid} {
		err := s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: []string{s.handsetNames[0], name}})
		requireRefusal(t, err, code)
		require.ErrorContains(t, err, name)
	}
	requireRefusal(t, s.closeStorm("dana"), directory.CodeNotFound)
}

func TestIncidentMemberIsReachedOnlyWhileItListens(t *testing.T) {
	s := startSimulation(t, 1, 2)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: s.handsetNames}))
	s.requireIncidentCount(1, 5*time.Second)
	s.joinIncident("storm", s.Handsets[:1])
	s.RunFor(2 * time.Second)
	require.Equal(t, s.handsetNames[1:], s.fetchIncident("storm").NotReached)
	s.Handsets[0].Call(func() { s.Handsets[0].Core.Leave("storm") })
	s.RunFor(2 * time.Second)
	require.Equal(t, s.handsetNames, s.fetchIncident("storm").NotReached)
}

func TestNameOfOpenIncidentIsNotMergedSilently(t *testing.T) {
	s := startSimulation(t, 1, 3)
	open, extend := (*directory.Service).OpenIncident, (*directory.Service).ExtendIncident
	selectHandset := func(index int) directory.IncidentSpec {
		return directory.IncidentSpec{Name: "storm", Handsets: s.handsetNames[index : index+1]}
	}
	_, err := s.changeIncident(extend, "dana", selectHandset(0))
	requireRefusal(t, err, directory.CodeNotFound)
	require.NoError(t, s.openIncident(selectHandset(0)))

	_, err = s.changeIncident(open, "derek", selectHandset(1))
	requireRefusal(t, err, directory.CodeConflict)
	require.ErrorContains(t, err, "dana")
	requireRefusal(t, s.openIncident(directory.IncidentSpec{Name: "storm", Handsets: s.handsetNames, MustBeNew: true}), directory.CodeConflict)
	require.Len(t, s.fetchMembers("storm"), 1)

	change, err := s.changeIncident(open, "dana", selectHandset(1))
	require.NoError(t, err)
	require.True(t, change.WasOpen)
	_, err = s.changeIncident(extend, "derek", selectHandset(2))
	require.NoError(t, err)
	require.Len(t, s.fetchMembers("storm"), 3)
}

func TestIncidentOpensWhenRangesOfItsNameAndSourceHaveNoMajority(t *testing.T) {
	s := startSimulation(t, 1, 30)
	lostRange := wire.GroupID("storm").Range(simulatedRangeCount)
	source := ""
	for index := 0; wire.GroupID(source).Range(simulatedRangeCount) != lostRange || source == ""; index++ {
		source = fmt.Sprint("crew-", index)
	}
	members := directory.NewMembers(s.handsetNames...)
	for index := 0; index < len(members); index += 2 {
		members[index].ReceiveOnly = true
	}
	s.putGroup(source, members...)
	replicas, _ := s.listReplicas(lostRange)
	outage := s.InjectServerFault(workload.ActionKill, replicas[:2]...)
	s.RunFor(3 * time.Second)

	change, err := s.changeIncident((*directory.Service).OpenIncident, "dana", directory.IncidentSpec{Name: "storm", Groups: []string{source}})
	require.NoError(t, err)
	require.Regexp(t, "^storm~", change.Name)
	require.Contains(t, change.Warning, source)
	require.Equal(t, change.Name, s.fetchIncident("storm").Name)
	selected := s.fetchMembers(change.Name)
	require.Greater(t, len(selected), len(members)/2)
	for _, member := range selected {
		index := slices.Index(s.handsetNames, member.Name)
		require.Equal(t, directory.MemberSpec{Name: member.Name, ReceiveOnly: members[index].ReceiveOnly, MaxPriority: 1}, member)
		require.True(t, s.WaitUntil(func() bool { return len(s.Handsets[index].Core.Profile().Incidents) == 1 }, registrarFailoverTimeout))
	}

	outage.End()
	s.RunFor(10 * time.Second)
	require.NoError(t, s.openIncident(directory.IncidentSpec{Name: "storm", Groups: []string{source}}))
	require.Len(t, s.fetchMembers(change.Name), len(members))
	requireRefusal(t, s.closeStorm("derek"), directory.CodeNotFound)
	require.NoError(t, s.closeStorm("dana"))
	s.requireIncidentCount(0, registrarFailoverTimeout)
}
