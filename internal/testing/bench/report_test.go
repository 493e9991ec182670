package bench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/testing/bench/generator"
	"ringtalk/internal/testing/bench/supervisor"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

type recordList []history.Record

func (l *recordList) Add(record *history.Record) { *l = append(*l, *record) }

func TestFaultPartsMergeIntoOneRecord(t *testing.T) {
	plan := workload.NewPlan(parseWorkload(t, `"servers": 6, "faults": [{"at_s": 1, "action": "isolate", "target": "site"},
		{"at_s": 2, "action": "kill"}, {"at_s": 6, "action": "kill", "target": "majority"}]`))
	newPart := func(faultIndex int, target string, start, end history.Time, noQuorumGroup string) *supervisor.Injection {
		return &supervisor.Injection{
			FaultIndex: faultIndex, Targets: []string{target}, Start: start, Applied: start + 1, End: end, NoQuorumGroup: noQuorumGroup,
		}
	}
	results := runResults{plan: plan, hosts: []*hostResult{
		{RangeCount: 64, Injections: []*supervisor.Injection{newPart(0, "server-1", 100, 300, ""), {FaultIndex: 1}, newPart(2, "server-1", 6e6, 8e6, "group-1")}},
		{Injections: []*supervisor.Injection{
			newPart(0, "server-4", 110, 310, ""), newPart(1, "server-2", 200, 400, ""), newPart(2, "server-2", 7e6, 9e6, "group-1"),
		}},
	}}
	var records recordList
	results.writeFaultRecords(&records)
	require.Equal(t, recordList{
		{Type: history.TypeFault, Action: "isolate", Time: 100, EndTime: 310, Targets: []string{"server-1", "server-4"}},
		{Type: history.TypeFault, Action: "kill", Time: 200, EndTime: 400, Targets: []string{"server-2"}},
		{
			Type: history.TypeFault, Action: "kill", Time: 7e6 + 1, EndTime: 8e6, Targets: []string{"server-1", "server-2"},
			NoQuorumGroups: []string{"group-1"},
		},
	}, records[:3])
}

func TestLostMajorityCoversOnlyItsGroupsAndItsPeriod(t *testing.T) {
	plan := workload.NewPlan(parseWorkload(t, `"servers": 9, "handsets": 300, "groups": {"count": 100, "min_size": 3},
		"faults": [{"at_s": 1, "action": "kill"}, {"at_s": 2, "action": "kill", "duration_s": 2}]`))
	var members []overlay.Member
	for _, server := range plan.Servers {
		members = append(members, overlay.Member{Name: server.Name, Site: workload.FormatSiteName(server.Site)})
	}
	placement, expected := overlay.PlaceRanges(members, 64), history.Record{Type: history.TypeQuorumLoss, Time: 2e6, EndTime: 7e6}
	listReplicas := func(group workload.Group) (names []string) {
		for _, server := range plan.Servers {
			if slices.Contains(placement[wire.GroupID(group.Name).Range(64)], wire.ServerID(server.Name)) {
				names = append(names, server.Name)
			}
		}
		return names
	}
	targets := listReplicas(plan.Groups[0])
	results := runResults{plan: plan, hosts: []*hostResult{{RangeCount: 64, Injections: []*supervisor.Injection{
		{FaultIndex: 0, Targets: targets[:1], Start: 1e6},
		{FaultIndex: 1, Targets: targets[1:2], Start: 2e6, End: 4e6},
	}}}}
	for _, group := range plan.Groups {
		if replicas := listReplicas(group); slices.Contains(replicas, targets[0]) && slices.Contains(replicas, targets[1]) {
			expected.Groups = append(expected.Groups, group.Name)
		}
	}
	require.Less(t, len(expected.Groups), len(plan.Groups))
	var records recordList
	results.writeFaultRecords(&records)
	require.Equal(t, recordList{expected}, records[2:])
}

func TestOneLateLoopInvalidatesTheRun(t *testing.T) {
	lateLoop := make(generator.Histogram, maxLagP99Milliseconds+2)
	lateLoop[0], lateLoop[maxLagP99Milliseconds+1] = 98, 2
	host := &hostResult{Generator: generator.Report{ScheduleLags: []generator.Histogram{{1_000_000}, lateLoop}}}
	report, err := runResults{plan: workload.NewPlan(parseWorkload(t, `"seed": 1`)), hosts: []*hostResult{host}}.buildReport(checker.New())
	require.NoError(t, err)
	require.False(t, report.Valid)
	require.Equal(t, checker.Distribution{P99: 51, P999: 51, Max: 51, Count: 1_000_100}, report.ScheduleLag)
}

func TestRecoveryRequiresJoinedHandsetsAndSubscriptions(t *testing.T) {
	timeline := []TimelinePoint{
		{Second: 1, Subscriptions: 100},
		{Second: 2},
		{Second: 3, Subscriptions: 50},
		{Second: 4, Subscriptions: 99, UnjoinedMemberships: 1},
		{Second: 5, Subscriptions: 100},
	}
	require.Equal(t, new(2.5), measureRecovery(timeline, 1.5, 2.5))
	require.Nil(t, measureRecovery(timeline[:4], 1.5, 2.5))
}
