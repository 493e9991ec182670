package restore_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/workload"
)

// Ranges are rolled back without a client's corrections, between changes of members and crashes of leaders.
func TestRandomRollbacksKeepRemovalsAndEndInAgreement(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkRandomRollbacks(t, seed)
		})
	}
}

func checkRandomRollbacks(t *testing.T, seed uint64) {
	s, random := directorytest.StartSimulation(t, seed, 0), rand.New(rand.NewPCG(seed, 1))
	handsets, groups := []string{"ann", "bob", "cy", "dee"}, []string{"north", "south"}
	ranges := []wire.RangeID{0, directorytest.GetGroupRange("storm")}
	// permitted has the latest confirmed permissions of each member.
	permitted := map[string]map[string]directory.MemberSpec{}
	for _, group := range groups {
		s.PutGroup(group, directory.NewMembers(handsets...)...)
		permitted[group], ranges = map[string]directory.MemberSpec{}, append(ranges, directorytest.GetGroupRange(group))
		for _, name := range handsets {
			permitted[group][name] = directory.MemberSpec{Name: name, MaxPriority: 3}
			ranges = append(ranges, wire.HandsetID(name).Range(directorytest.SimulatedRangeCount))
		}
	}
	require.NoError(t, s.OpenIncident(directory.IncidentSpec{Name: "storm", Groups: groups}))
	s.RunFor(time.Second)
	restores := []func(wire.RangeID){s.BackUpRanges()}
	for range 30 {
		group, name := groups[random.IntN(len(groups))], handsets[random.IntN(len(handsets))]
		change, rangeID := directory.GroupChange{Name: group}, ranges[random.IntN(len(ranges))]
		switch choice := random.IntN(12); {
		case choice < 3:
			change.RemovedMembers = []string{name}
			delete(permitted[group], name)
		case choice < 6:
			change.Members = []directory.MemberSpec{{Name: name, ReceiveOnly: random.IntN(2) == 0, MaxPriority: 1 + random.IntN(3)}}
			permitted[group][name] = change.Members[0]
		case choice < 10:
			restores[random.IntN(len(restores))](rangeID)
		case choice < 11:
			restores = append(restores, s.BackUpRanges())
		default:
			if _, leader := s.ListVoters(rangeID); leader != nil {
				crash := s.InjectServerFault(workload.ActionKill, leader)
				s.RunFor(time.Second)
				crash.End()
				s.RunFor(3 * time.Second)
			}
		}
		if len(change.Members)+len(change.RemovedMembers) > 0 {
			require.NoError(t, directory.FindError(directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
				d.ChangeGroups("olivia", []directory.GroupChange{change}, done)
			})))
		}
		s.RunFor(time.Duration(random.IntN(3)*random.IntN(300)) * time.Millisecond)
	}
	restores[0](0)
	s.RunFor(15 * time.Second)
	requireRepaired(s)

	expectedGroups, selected := map[string][]string{}, map[string]directory.MemberSpec{}
	for _, group := range groups {
		for _, member := range s.FetchMembers(group) {
			limit, isPermitted := permitted[group][member.Name]
			require.True(t, isPermitted, "%s is back in %s", member.Name, group)
			require.True(t, member.ReceiveOnly || !limit.ReceiveOnly && member.MaxPriority <= limit.MaxPriority, "%s has %v, expected at most %v", group, member, limit)
			expectedGroups[member.Name] = append(expectedGroups[member.Name], group)
			if best, isSelected := selected[member.Name]; !isSelected || best.ReceiveOnly && !member.ReceiveOnly ||
				best.ReceiveOnly == member.ReceiveOnly && member.MaxPriority > best.MaxPriority {
				selected[member.Name] = member
			}
		}
	}
	incidentMembers := map[string]directory.MemberSpec{}
	for _, member := range s.FetchMembers("storm") {
		incidentMembers[member.Name], expectedGroups[member.Name] = member, append(expectedGroups[member.Name], "storm")
	}
	for _, name := range handsets {
		require.ElementsMatch(t, expectedGroups[name], fetchRecordGroups(s, name), name)
	}
	require.Equal(t, selected, incidentMembers)
}
