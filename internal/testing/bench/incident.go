package bench

import (
	"context"
	"time"

	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/bench/adminpool"
	"ringtalk/internal/testing/workload"
)

// IncidentReport says how an incident group's work was spread over the servers.
type IncidentReport struct {
	Group string `json:"group"`
	// CreationMilliseconds is the time from at_s until the group existed.
	CreationMilliseconds int64   `json:"creation_ms"`
	MaxServerFrameShare  float64 `json:"max_server_frame_share"`
	MaxServerJoinShare   float64 `json:"max_server_join_share"`
	// ControllerCPUPercent is the mean CPU use of the whole process that was the controller.
	ControllerCPUPercent float64           `json:"controller_cpu_percent"`
	FramesByServer       map[string]uint64 `json:"frames_by_server"`
	JoinsByServer        map[string]uint64 `json:"joins_by_server"`
}

// incidentObservation is what the coordinator saw of an incident group's tree.
type incidentObservation struct {
	Report IncidentReport `json:"report"`
	// Controllers maps a second of the load to the controller's name.
	Controllers map[int]string `json:"controllers"`
	Error       string         `json:"error,omitempty"`

	previousNodes map[string]status.TreeNode
}

func newIncidentObservation(groupName string) *incidentObservation {
	return &incidentObservation{
		Report: IncidentReport{
			Group: groupName, FramesByServer: map[string]uint64{}, JoinsByServer: map[string]uint64{},
		},
		Controllers:   map[int]string{},
		previousNodes: map[string]status.TreeNode{},
	}
}

// runIncident creates the group on schedule and then polls its tree once a second.
func (h *host) runIncident(ctx context.Context, group workload.Group, observation *incidentObservation) {
	duration := h.plan.Workload.Duration.Duration()
	ctx, cancel := context.WithTimeout(ctx, duration+time.Second-h.clock.ReadPlanTime())
	defer cancel()
	h.clock.SleepUntil(ctx, group.CreateAt)
	if err := h.putGroups(ctx, group); err != nil {
		observation.Error = err.Error()
		return
	}
	observation.Report.CreationMilliseconds = (h.clock.ReadPlanTime() - group.CreateAt).Milliseconds()
	h.logf("%s created with %d members in %d ms",
		group.Name, len(group.Members), observation.Report.CreationMilliseconds)
	for {
		pollAt := h.clock.ReadPlanTime().Truncate(time.Second) + time.Second
		if pollAt > duration || !h.clock.SleepUntil(ctx, pollAt) {
			return
		}
		if tree, err := adminpool.Query(ctx, h.admin, group.Name, (*admin.Client).ShowGroupTree); err == nil {
			observation.addTree(int(pollAt/time.Second), tree)
		}
	}
}

func (o *incidentObservation) addTree(second int, groupStatus status.Group) {
	o.Controllers[second] = groupStatus.Controller
	for _, node := range groupStatus.Tree {
		if !node.IsReachable {
			continue
		}
		previous := o.previousNodes[node.Server]
		if node.FramesSent < previous.FramesSent || node.JoinsAdmitted < previous.JoinsAdmitted {
			previous = status.TreeNode{} // The server has restarted.
		}
		o.Report.FramesByServer[node.Server] += node.FramesSent - previous.FramesSent
		o.Report.JoinsByServer[node.Server] += node.JoinsAdmitted - previous.JoinsAdmitted
		o.previousNodes[node.Server] = node
	}
}

func (o *incidentObservation) buildReport(timeline []TimelinePoint) IncidentReport {
	report := o.Report
	report.MaxServerFrameShare = findMaxShare(report.FramesByServer)
	report.MaxServerJoinShare = findMaxShare(report.JoinsByServer)
	var cpuTime time.Duration
	for _, point := range timeline {
		for _, sample := range point.servers {
			if sample.Server == o.Controllers[point.Second] {
				cpuTime += sample.CPUTime
			}
		}
	}
	report.ControllerCPUPercent = computeRatio(100*cpuTime.Seconds(), len(o.Controllers))
	return report
}

func findMaxShare(counts map[string]uint64) float64 {
	var highest, total uint64
	for _, count := range counts {
		highest, total = max(highest, count), total+count
	}
	return computeRatio(highest, total)
}
