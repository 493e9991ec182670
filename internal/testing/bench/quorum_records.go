package bench

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/testing/bench/supervisor"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

const (
	replicaCount = 3
	// restartAllowance is how long after the end of a failure its processes may still be starting.
	restartAllowance = 3 * time.Second
)

// writeQuorumRecords adds to a history which groups may have had no majority, and when. It derives
// their replicas from the membership, as the servers do.
func (r runResults) writeQuorumRecords(sink history.Sink, injections []supervisor.Injection) {
	var changeTimes []history.Time
	for _, injection := range injections {
		if len(injection.Targets) > 0 {
			changeTimes = append(changeTimes, injection.Start, getRecoveryTime(injection))
		}
	}
	slices.Sort(changeTimes)
	changeTimes = slices.Compact(changeTimes)
	for index := 1; index < len(changeTimes); index++ {
		record := history.Record{Type: history.TypeQuorumLoss, Time: changeTimes[index-1], EndTime: changeTimes[index]}
		if record.Groups = r.listGroupsWithoutMajority(injections, record.Time); record.EndTime == neverRecovered {
			record.EndTime = 0
		}
		if len(record.Groups) > 0 {
			sink.Add(&record)
		}
		if r.isEveryServerStopped(injections, record.Time) {
			sink.Add(&history.Record{Type: history.TypeServerOutage, Time: record.Time, EndTime: record.EndTime})
		}
	}
}

// isEveryServerStopped reports whether handsets may reach no server at instant.
func (r runResults) isEveryServerStopped(injections []supervisor.Injection, instant history.Time) bool {
	stopped := map[string]bool{}
	for index, injection := range injections {
		action := r.plan.Workload.Faults[index].Action
		keepsAnswering := action == workload.ActionIsolate || action == workload.ActionStall || action == workload.ActionAdd
		if !keepsAnswering && injection.Start <= instant && instant < getRecoveryTime(injection) {
			for _, name := range injection.Targets {
				stopped[name] = true
			}
		}
	}
	isRunning := func(member overlay.Member) bool { return !stopped[member.Name] }
	return !slices.ContainsFunc(r.listMembers(injections, instant, getRecoveryTime), isRunning)
}

// neverRecovered is the recovery time of a fault that did not end.
const neverRecovered history.Time = 1 << 62

func getRecoveryTime(injection supervisor.Injection) history.Time {
	if injection.End == 0 {
		return neverRecovered
	}
	return injection.End + history.ConvertDuration(restartAllowance)
}

// listGroupsWithoutMajority returns the groups of which the servers that have failed at instant can
// include a majority of replicas.
func (r runResults) listGroupsWithoutMajority(
	injections []supervisor.Injection, instant history.Time,
) (groups []string) {
	failed := map[wire.ID]bool{}
	for index, injection := range injections {
		fault := r.plan.Workload.Faults[index]
		stopsVoting := !fault.IsPlanned() && fault.Action != workload.ActionStall
		if stopsVoting && injection.Start <= instant && instant < getRecoveryTime(injection) {
			for _, name := range injection.Targets {
				failed[wire.ServerID(name)] = true
			}
		}
	}
	if len(failed) == 0 {
		return nil
	}
	// During a handoff, a range has replicas of both placements.
	rangeCount := r.hosts[0].RangeCount
	getStartTime := func(change supervisor.Injection) history.Time { return change.Start }
	before := overlay.PlaceRanges(r.listMembers(injections, instant, getRecoveryTime), rangeCount)
	after := overlay.PlaceRanges(r.listMembers(injections, instant, getStartTime), rangeCount)
	for _, group := range r.plan.Groups {
		rangeID, failedReplicas := wire.GroupID(group.Name).Range(rangeCount), map[wire.ID]bool{}
		for _, server := range slices.Concat(before[rangeID], after[rangeID]) {
			if failed[server] {
				failedReplicas[server] = true
			}
		}
		if len(failedReplicas) > 1 || (len(failedReplicas) == 1 && len(before[rangeID]) < replicaCount) {
			groups = append(groups, group.Name)
		}
	}
	return groups
}

// listMembers returns the servers that hold replicas at instant, if each planned change takes effect
// at getEffectiveTime.
func (r runResults) listMembers(
	injections []supervisor.Injection, instant history.Time, getEffectiveTime func(supervisor.Injection) history.Time,
) (members []overlay.Member) {
	isMember := map[string]bool{}
	for _, server := range r.plan.Servers {
		isMember[server.Name] = server.AddedByFault < 0
	}
	for index, injection := range injections {
		if fault := r.plan.Workload.Faults[index]; fault.IsPlanned() && getEffectiveTime(injection) <= instant {
			for _, name := range injection.Targets {
				isMember[name] = fault.Action == workload.ActionAdd
			}
		}
	}
	for _, server := range r.plan.Servers {
		if isMember[server.Name] {
			members = append(members, overlay.Member{Name: server.Name, Site: workload.FormatSiteName(server.Site)})
		}
	}
	return members
}
