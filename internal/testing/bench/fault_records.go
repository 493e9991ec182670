package bench

import (
	"cmp"

	"ringtalk/internal/testing/bench/supervisor"
	"ringtalk/internal/testing/history"
)

// mergeInjections joins the hosts' parts of each server fault, so that it counts as one failure.
// The result is indexed like the workload's faults.
func (r runResults) mergeInjections() []supervisor.Injection {
	merged := make([]supervisor.Injection, len(r.plan.Workload.Faults))
	for _, host := range r.hosts {
		for _, part := range host.Injections {
			whole := &merged[part.FaultIndex]
			whole.Error = cmp.Or(whole.Error, part.Error)
			switch {
			case len(part.Targets) == 0:
				continue
			case len(whole.Targets) == 0:
				whole.Start, whole.End, whole.NoQuorumGroup = part.Start, part.End, part.NoQuorumGroup
			case whole.End == 0 || part.End == 0 || whole.NoQuorumGroup != "":
				whole.End = min(whole.End, part.End)
			default:
				whole.End = max(whole.End, part.End)
			}
			whole.Start, whole.Applied = min(whole.Start, part.Start), max(whole.Applied, part.Applied)
			whole.Targets = append(whole.Targets, part.Targets...)
		}
	}
	return merged
}

// writeFaultRecords adds the server faults to a history. The generators record the handset faults.
func (r runResults) writeFaultRecords(sink history.Sink) {
	injections := r.mergeInjections()
	for index, injection := range injections {
		if len(injection.Targets) == 0 {
			continue
		}
		fault := r.plan.Workload.Faults[index]
		record := history.Record{
			Type: history.TypeFault, Time: injection.Start,
			EndTime: injection.End, Action: string(fault.Action), Targets: injection.Targets,
		}
		if injection.NoQuorumGroup != "" && injection.Error == "" {
			record.Time, record.NoQuorumGroups = injection.Applied, []string{injection.NoQuorumGroup}
		}
		sink.Add(&record)
	}
	r.writeQuorumRecords(sink, injections)
}
