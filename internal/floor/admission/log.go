package admission

import (
	"math"
	"time"

	"ringtalk/internal/base/clock"
)

const (
	refusalLogInterval = time.Second
	loadLogInterval    = 2 * time.Second
)

// logState limits the rate of the log records that explain refusals.
type logState struct {
	nextRefusalAt, nextLoadAt clock.Time
	// refusalCount counts the refusals since the latest record.
	refusalCount int
}

func roundShare(share float64) float64 { return math.Round(100*share) / 100 }

// logRefusal describes the first of lacking, the servers that have no room for burst.
func (s *Service) logRefusal(burst Burst, demand Demand, lacking []Cost, isForQueue bool) {
	now := s.env.Scheduler.Now()
	if s.log.refusalCount++; now < s.log.nextRefusalAt {
		return
	}
	cost, role := lacking[0], "fanout"
	switch {
	case cost.IsGateway:
		role = "gateway"
	case len(demand.Replicas) > 0:
		role = "replica"
	}
	estimate := s.getLoadEstimate(cost.Server)
	rule := estimate.findViolatedRule(cost.DatagramRate, burst.Class)
	if isForQueue {
		rule = "queue"
	}
	member, _ := s.ring.GetMember(cost.Server)
	s.env.Logger.Info("no capacity for a burst", "count", s.log.refusalCount, "rule", rule, "is_preferred", burst.Class == ClassPreferred,
		"full_server", member.Name, "role", role, "full_server_count", len(lacking), "load", roundShare(estimate.load),
		"burst", roundShare(cost.DatagramRate/max(estimate.capacity, 1)), "startup", roundShare(estimate.startup), "headroom", roundShare(estimate.headroom))
	s.log.nextRefusalAt, s.log.refusalCount = now.Add(refusalLogInterval), 0
}

// logLoad records the terms of this server's load while it is near its capacity.
func (s *Service) logLoad(now clock.Time) {
	g := &s.gauge
	own := g.getLoadEstimate()
	if own.getPeakLoad()+own.headroom < nearCapacityLoad || now < s.log.nextLoadAt {
		return
	}
	s.log.nextLoadAt = now.Add(loadLogInterval)
	bottleneck := g.latest.Bottleneck
	switch own.capacity {
	case g.linkCapacity:
		bottleneck = "link"
	case g.contention.rate:
		bottleneck = "shared_cores"
	}
	s.env.Logger.Info("load is near the capacity", "load", roundShare(own.load), "bottleneck", bottleneck,
		"utilization", roundShare(g.utilization.median), "capacity", int(own.capacity), "datagram_rate", int(g.latest.datagramRate),
		"burst_rate", g.bursts.rate, "other_rate", int(g.getOverhead()), "startup", roundShare(own.startup),
		"headroom", roundShare(own.headroom), "shares_only_core", g.latest.SharesOnlyCore, "host_packet_rate", int(g.latest.LinkPacketRate))
}
