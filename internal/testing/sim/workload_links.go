package sim

import (
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/workload"
)

// attachAccess gives a new handset its radio and NAT.
func (c *Cluster) attachAccess(added *Handset) {
	if c.config.HandsetAccess.IsZero() {
		return
	}
	added.Access = netem.NewAccess(c.config.HandsetAccess, workload.DeriveLinkSeed(int64(c.config.Seed), added.Name()))
	if c.linkScheduleStart > 0 {
		added.Access.StartSchedule(c.linkScheduleStart)
	}
}

// StartLinkSchedules starts the outages and traces of Config.HandsetAccess, also for handsets that
// are added later. DRX and NAT apply without it. It may be called once.
func (c *Cluster) StartLinkSchedules() {
	c.linkScheduleStart = c.Now()
	for _, started := range c.Handsets {
		if started.Access != nil {
			started.Access.StartSchedule(c.linkScheduleStart)
		}
	}
}

// StallServers stops each of targets during its own result of newStalls, timed from now, until the
// fault ends. The targets count as available, so they remain candidates for other faults.
func (c *Cluster) StallServers(newStalls func() *netem.Outages, targets ...*Server) *Fault {
	fault, start := c.beginFault(workload.ActionStall, listNames(targets)), c.Now()
	for _, target := range targets {
		stalls := newStalls()
		var scheduleStall func(next netem.Interval)
		scheduleStall = func(next netem.Interval) {
			c.AfterFunc(start+next.Start-c.Now(), func() {
				if !fault.IsEnded() {
					target.Stall(next.End - next.Start)
					scheduleStall(stalls.FindNext(next.End))
				}
			})
		}
		scheduleStall(stalls.FindNext(0))
	}
	return fault
}
