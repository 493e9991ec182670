package sim

import (
	"time"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// scheduleStalls calls stall at the start of each of stalls, timed from now, until isEnded returns true.
func (c *Cluster) scheduleStalls(stalls *netem.Outages, isEnded func() bool, stall func(time.Duration)) {
	origin := c.Now()
	var scheduleStall func(next netem.Interval)
	scheduleStall = func(next netem.Interval) {
		c.AfterFunc(origin+next.Start-c.Now(), func() {
			if !isEnded() {
				stall(next.End - next.Start)
				scheduleStall(stalls.FindNext(next.End))
			}
		})
	}
	scheduleStall(stalls.FindNext(0))
}

// StallServers stops each of targets during its own result of newStalls, timed from now, until the
// fault ends. The targets count as available, so they remain candidates for other faults.
func (c *Cluster) StallServers(newStalls func(server string) *netem.Outages, targets ...*Server) *Fault {
	fault := c.BeginFault(workload.ActionStall, listNames(targets))
	for _, target := range targets {
		c.scheduleStalls(newStalls(target.Name()), fault.IsEnded, target.Stall)
	}
	return fault
}

// StallHost stops the handset for duration, as a shared host does. It is recorded, but is no fault.
func (h *Handset) StallHost(duration time.Duration) {
	h.Stall(duration)
	start := h.cluster.getHistoryTime()
	h.cluster.sink.Add(&history.Record{
		Type: history.TypeHostStall, Host: h.Name(), Time: start, EndTime: start + history.ConvertDuration(duration),
	})
}

// scheduleHostStalls starts the workload's HostStalls. The targets are evenly spaced in the lists of nodes.
func (r *workloadRun) scheduleHostStalls() {
	definition := r.plan.Workload
	config, loadEnd := definition.HostStalls, r.Now()+definition.Duration.Duration()
	stallHost := func(index int, fraction float64, name string, stall func(time.Duration)) {
		if int(float64(index+1)*fraction) > int(float64(index)*fraction) {
			seed := workload.DeriveLinkSeed(^definition.Seed, name)
			stalls := netem.NewOutages(config.StallMean.Duration(), config.StallFraction, seed)
			r.scheduleStalls(stalls, func() bool { return r.Now() >= loadEnd }, stall)
		}
	}
	for index, server := range r.Servers {
		stallHost(index, config.ServerFraction, server.Name(), server.Stall)
	}
	for index, handset := range r.Handsets {
		stallHost(index, config.HandsetFraction, handset.Name(), handset.StallHost)
	}
}

// StallLinks makes the links of targets hold their datagrams for duration.
func (c *Cluster) StallLinks(duration time.Duration, targets ...*Handset) {
	c.BeginFault(workload.ActionStallLink, listNames(targets)).EndAfter(duration)
	for _, target := range targets {
		if target.Access == nil {
			target.Access = netem.NewAccess(netem.AccessProfile{}, 0)
		}
		target.Access.HoldUntil(c.Now() + duration)
	}
}

func (r *workloadRun) stallLinks(faultIndex int) (names []string) {
	var targets []*Handset
	for _, index := range r.plan.SelectStalledMembers(faultIndex) {
		targets = append(targets, r.handsets[index])
	}
	if len(targets) > 0 {
		r.StallLinks(r.plan.Workload.Faults[faultIndex].Duration.Duration(), targets...)
	}
	return listNames(targets)
}
