package workload

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func loadStorm(t *testing.T) *Workload {
	t.Helper()
	workload, err := Load(filepath.Join(workloadDirectory, "storm.json"))
	require.NoError(t, err)
	return workload
}

func TestPlanDependsOnlyOnTheWorkload(t *testing.T) {
	workload := loadStorm(t)
	first := NewPlan(workload)
	require.Equal(t, first, NewPlan(workload))
	workload.Seed++
	require.NotEqual(t, first.Presses[0], NewPlan(workload).Presses[0])
}

func TestGroupSizesAreClampedAndScaled(t *testing.T) {
	require.Equal(t, []int{12, 6, 4, 3}, Groups{Count: 4, SizeZipf: 1, MinSize: 1, PerHandset: 1}.computeSizes(25))
	require.Equal(t, []int{8, 6, 4, 4}, Groups{Count: 4, SizeZipf: 1, MinSize: 4, MaxSize: 8, PerHandset: 1}.computeSizes(22))
	require.Equal(t, []int{4, 3, 3}, Groups{Count: 3, MinSize: 1, PerHandset: 1}.computeSizes(10))
	require.Equal(t, []int{10, 10}, Groups{Count: 2, SizeZipf: 3, MinSize: 1, MaxSize: 50, PerHandset: 5}.computeSizes(10))
}

func TestMembershipsAreDistinctAndCoverEveryHandset(t *testing.T) {
	workload := loadStorm(t)
	workload.Incidents, workload.RelayChurn = nil, RelayChurn{}
	memberships := map[Membership]bool{}
	for _, handset := range NewPlan(workload).Handsets {
		require.NotEmpty(t, handset.Memberships)
		for _, membership := range handset.Memberships {
			memberships[membership] = true
		}
	}
	require.Len(t, memberships, 80_000)
}

func TestPressesFollowTheTalkDistributions(t *testing.T) {
	plan := NewPlan(loadStorm(t))
	require.InEpsilon(t, 800*120*1.02, len(plan.Presses), 0.01)
	var frameCounts []int
	var emergencyCount int
	pressCounts := make([]float64, len(plan.Groups))
	for _, press := range plan.Presses {
		frameCounts = append(frameCounts, press.FrameCount)
		pressCounts[press.Group]++
		if press.IsEmergency {
			emergencyCount++
		}
		handset := plan.Handsets[press.Handset]
		require.Less(t, press.At, handset.DepartAt)
		require.True(t, slices.ContainsFunc(handset.Memberships, func(membership Membership) bool {
			return membership.Group == press.Group && membership.JoinAt < press.At
		}))
	}
	slices.Sort(frameCounts)
	require.InEpsilon(t, 3900/20, frameCounts[len(frameCounts)/2], 0.02)
	require.InEpsilon(t, 16000/20, frameCounts[len(frameCounts)*99/100], 0.03)
	require.InEpsilon(t, len(plan.Presses)/100, emergencyCount, 0.1)
	require.InEpsilon(t, 2.297, pressCounts[0]/pressCounts[3], 0.15)
}

func TestChurnReplacesEachDepartedRelay(t *testing.T) {
	plan := NewPlan(loadStorm(t))
	require.Len(t, plan.Departures, 400)
	silentCount := 0
	for _, departure := range plan.Departures {
		departed, replacement := plan.Handsets[departure.Handset], plan.Handsets[departure.Replacement]
		require.True(t, departed.CanRelay && replacement.CanRelay)
		require.Equal(t, departed.DepartAt, replacement.StartAt)
		require.Len(t, replacement.Memberships, len(departed.Memberships))
		if departure.Action == ActionKill {
			silentCount++
		}
	}
	require.InDelta(t, 320, silentCount, 25)
}

func TestIncidentBecomesTheBusiestGroup(t *testing.T) {
	plan := NewPlan(loadStorm(t))
	require.Equal(t, "group-1", plan.Groups[plan.FindBusiestGroup(21*time.Second)].Name)
	require.Equal(t, "incident-1", plan.Groups[plan.FindBusiestGroup(25*time.Second)].Name)
}

func TestInitialMembersJoinBeforeTheJoinWindow(t *testing.T) {
	workload := loadStorm(t)
	workload.RelayChurn = RelayChurn{}
	workload.Incidents = []Incident{{At: 1, InitialMembers: 2, JoinDelay: 5, Members: 2, JoinWindow: 4}}
	plan := NewPlan(workload)
	var joinSeconds []float64
	for _, member := range plan.Groups[len(plan.Groups)-1].Members {
		joinSeconds = append(joinSeconds, member.JoinAt.Seconds())
	}
	require.Equal(t, []float64{1, 1, 8, 10}, joinSeconds)
}
