package sim

import (
	"fmt"
	"time"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
)

// OverloadRecoveryTime is how long after its cause an overload may last (P9).
const OverloadRecoveryTime = 30 * time.Second

// crewStride is half of the size of a group of StoreCrews.
const crewStride = 5

// StoreCrews stores groups for the first handsetCount handsets, which have not started. Each is in two groups.
func (c *Cluster) StoreCrews(handsetCount int) (groups []*Group, err error) {
	handsetCount -= handsetCount % crewStride
	for first := 0; first < handsetCount; first += crewStride {
		group := &Group{Name: fmt.Sprint("crew-", first)}
		for index := range 2 * crewStride {
			group.Members = append(group.Members, fmt.Sprint("handset-", (first+index)%handsetCount))
		}
		groups = append(groups, group)
	}
	return groups, c.StoreGroups(groups...)
}

// StartCrews starts the members of the result of StoreCrews evenly over the next duration. Each start counts as a
// restart, so the checker measures its reconnection.
func (c *Cluster) StartCrews(groups []*Group, duration time.Duration) {
	for index, group := range groups {
		c.AfterFunc(duration*time.Duration(index)/time.Duration(len(groups)), func() {
			for _, member := range c.AddHandsets(crewStride, handset.RelayConfig{}) {
				member.JoinGroup(group)
				member.JoinGroup(groups[(index+len(groups)-1)%len(groups)])
				member.discardState()
				member.user.RecordOnline(c.getHistoryTime())
			}
		})
	}
}

// LimitServers gives each server packetsPerSecond of its site's shared cores, once the work of the set-up has ended.
func (c *Cluster) LimitServers(packetsPerSecond int) {
	c.RunFor(5 * time.Second)
	for _, server := range c.Servers {
		server.SetCapacity(packetsPerSecond * len(c.Servers) / len(c.CPUs) / c.config.SiteCoreCount)
	}
}

// StarveCPUs runs busyLoopCount busy loops, which may be none, on each shared core for duration. It records that
// period as the cause of an overload, in which groups and alarms may have no service until OverloadRecoveryTime later.
func (c *Cluster) StarveCPUs(busyLoopCount int, duration time.Duration, groups []*Group) {
	for _, cpu := range c.CPUs {
		c.AfterFunc(duration, cpu.StartBusyLoops(busyLoopCount))
	}
	c.recordOverload(0, duration)
	start := c.getHistoryTime()
	loss := history.Record{
		Type: history.TypeQuorumLoss, Time: start, EndTime: start + history.ConvertDuration(duration+OverloadRecoveryTime),
	}
	for _, group := range groups {
		loss.Groups = append(loss.Groups, group.Name)
	}
	c.sink.Add(&loss)
	c.sink.Add(&history.Record{Type: history.TypeServerOutage, Time: loss.Time, EndTime: loss.EndTime})
}

// recordOverload declares a cause of overload that starts after delay.
func (c *Cluster) recordOverload(delay, duration time.Duration) {
	start := c.getHistoryTime() + history.ConvertDuration(delay)
	c.sink.Add(&history.Record{Type: history.TypeOverload, Time: start, EndTime: start + history.ConvertDuration(duration)})
}

// MeasureCPULoad returns the share of the shared cores that the servers use while the simulation runs for duration.
func (c *Cluster) MeasureCPULoad(duration time.Duration) float64 {
	sumBusyTimes := func() (total time.Duration) {
		for _, cpu := range c.CPUs {
			total += cpu.GetBusyTime()
		}
		return total
	}
	earlier := sumBusyTimes()
	c.RunFor(duration)
	return (sumBusyTimes() - earlier).Seconds() / duration.Seconds() / float64(len(c.CPUs)*c.config.SiteCoreCount)
}
