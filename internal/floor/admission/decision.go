package admission

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// queueClosureTime is how long after a refusal no ordinary press is queued for the same server.
const queueClosureTime = 500 * time.Millisecond

// Cost is what one burst adds to one server.
type Cost struct {
	Server wire.ID
	// DatagramRate is in datagrams per second, sent plus received.
	DatagramRate float64
	// IsGateway says that the server carries the burst only for its pages.
	IsGateway bool
	// IsStalling marks a replica that the talker uses only if no other has room.
	IsStalling bool
}

// Burst describes one that asks for admission.
type Burst struct {
	Group, Talker wire.ID
	Class         Class
	// UsableReplicas and StallingReplicas are the fields of the talker's latest wire.FloorRequest.
	UsableReplicas, StallingReplicas []uint32
}

// Demand is what one burst needs.
type Demand struct {
	// Replicas has those of a small group that the talker can use, in its order. One of them carries the burst.
	// Its cost replaces the one in FanoutServers.
	Replicas []Cost
	// FanoutServers each carry a part of the burst.
	FanoutServers []Cost
	// LiveReplicas has all those of a small group.
	LiveReplicas []wire.ID
}

// Advice tells the talker of an admitted burst how to spare the servers.
type Advice struct {
	// Replica is the one to which the talker should send, or zero if it may choose.
	Replica wire.ID
	// NeedsLargerBatches says that a little more load would block an ordinary burst.
	NeedsLargerBatches bool
}

// TryStartBurst reserves capacity for a burst that would start now, and reports whether there is any. If a preferred
// burst finds no capacity, ordinary presses are refused until it would.
func (s *Service) TryStartBurst(burst Burst) (advice Advice, isAdmitted bool) {
	demand, class := s.topology.EstimateDemand(burst), burst.Class
	canFit := func(cost Cost) bool { return s.getLoadEstimate(cost.Server).canFit(cost.DatagramRate, class) }
	costs := s.selectServers(demand, canFit)
	lacking := listBlockingServers(costs, canFit)
	mayShed := class == ClassPreferred && s.canRedistribute(demand, costs, lacking)
	if !mayShed {
		lacking = s.excludeOutliers(demand, lacking)
	}
	if len(lacking) > 0 && !mayShed {
		for _, cost := range slices.Concat(lacking, slices.DeleteFunc(demand.Replicas, canFit)) {
			s.refusedAt[cost.Server] = s.env.Scheduler.Now()
		}
		for _, cost := range lacking {
			if class == ClassPreferred {
				s.reserve(burst.Group, cost, &wire.LoadReservation{IsWaiting: true})
			}
		}
		s.logRefusal(burst, demand, lacking, false)
		return Advice{}, false
	}
	isPressed := func(cost Cost) bool { return s.predictPressure(cost) > nearCapacityLoad || s.isShedding(cost.Server) }
	needsAdvice := func(cost Cost) bool {
		return isPressed(cost) && !cost.IsStalling || cost.IsStalling && cost == costs[0]
	}
	if slices.ContainsFunc(demand.Replicas, needsAdvice) && s.isOffered(burst, costs[0].Server) {
		advice.Replica = costs[0].Server
	}
	hasMargin := func(cost Cost) bool {
		estimate := s.getLoadEstimate(cost.Server)
		return estimate.canFit(cost.DatagramRate+largerBatchMargin*estimate.capacity, ClassOrdinary)
	}
	advice.NeedsLargerBatches = len(listBlockingServers(costs, hasMargin)) > 0
	for _, cost := range costs {
		s.reserve(burst.Group, cost, &wire.LoadReservation{MustShed: slices.Contains(lacking, cost)})
	}
	return advice, true
}

func (s *Service) isOffered(burst Burst, replica wire.ID) bool {
	member, _ := s.ring.GetMember(replica)
	return slices.Contains(slices.Concat(burst.UsableReplicas, burst.StallingReplicas), wire.ComputeProcessTag(replica, member.BootID))
}

// CanQueue reports whether a press may wait for the burst in progress, whose capacity it will take over.
// Ordinary presses may not while others are refused, or their backlog would outlast the overload.
func (s *Service) CanQueue(burst Burst) bool {
	class := burst.Class
	isOpen := func(cost Cost) bool {
		refusedAt, hasRefused := s.refusedAt[cost.Server]
		isRefusing := hasRefused && s.env.Scheduler.Since(refusedAt) < queueClosureTime
		estimate := s.getLoadEstimate(cost.Server)
		estimate.startup = 0 // It will be over by the press's turn.
		return (!isRefusing || class != ClassOrdinary) && estimate.canFit(0, class)
	}
	demand := s.topology.EstimateDemand(burst)
	costs := s.selectServers(demand, isOpen)
	lacking := listBlockingServers(costs, isOpen)
	if class == ClassPreferred && s.canRedistribute(demand, costs, lacking) {
		return true
	}
	if lacking = s.excludeOutliers(demand, lacking); len(lacking) == 0 {
		return true
	}
	s.logRefusal(burst, demand, lacking, true)
	return false
}

// listBlockingServers returns the costs that lack room. Gateways block a burst only if the servers without room have
// most of its cost: the pages of a group are spread over the ring, and leave a gateway that is busier than the others.
func listBlockingServers(costs []Cost, hasRoom func(Cost) bool) []Cost {
	lacking := slices.DeleteFunc(slices.Clone(costs), hasRoom)
	if 2*sumRates(lacking) > sumRates(costs) {
		return lacking
	}
	return slices.DeleteFunc(lacking, func(cost Cost) bool { return cost.IsGateway })
}

// excludeOutliers removes the servers from lacking that may take a burst because most servers of demand have ample room.
// A slow host is then no reason to refuse a group, and the margins for a general overload are not needed.
func (s *Service) excludeOutliers(demand Demand, lacking []Cost) []Cost {
	if len(lacking) == 0 {
		return nil
	}
	hasSpareLoad := map[wire.ID]bool{}
	for _, server := range demand.LiveReplicas {
		hasSpareLoad[server] = s.getLoadEstimate(server).getPeakLoad() < spareLoad
	}
	for _, cost := range demand.FanoutServers {
		hasSpareLoad[cost.Server] = s.getLoadEstimate(cost.Server).getPeakLoad() < spareLoad
	}
	spareCount := 0
	for server, isSpare := range hasSpareLoad {
		if isSpare && !slices.ContainsFunc(lacking, func(cost Cost) bool { return cost.Server == server }) {
			spareCount++
		}
	}
	if 2*spareCount <= len(hasSpareLoad) {
		return lacking
	}
	return slices.DeleteFunc(lacking, func(cost Cost) bool { return s.getLoadEstimate(cost.Server).canFitAsOutlier(cost.DatagramRate) })
}

func sumRates(costs []Cost) (datagramRate float64) {
	for _, cost := range costs {
		datagramRate += cost.DatagramRate
	}
	return datagramRate
}

// canRedistribute reports whether the other fan-out servers in costs have room for the listeners of the lacking ones
// besides their own. During a general overload they have none, so no listener moves then.
func (s *Service) canRedistribute(demand Demand, costs, lacking []Cost) bool {
	if len(lacking) == 0 || len(demand.Replicas) > 0 {
		return false
	}
	var spareRate float64
	for _, cost := range costs {
		spareRate -= cost.DatagramRate
		if estimate := s.getKnownLoad(cost.Server); !slices.Contains(lacking, cost) {
			spareRate += max(ordinaryLimit-estimate.getPeakLoad(), 0) * estimate.capacity
		}
	}
	return spareRate >= 0
}

// selectServers returns the costs that decide on demand: first that of the best replica, which satisfies hasRoom if any
// does, and then those of the fan-out servers. Streams leave a server that sheds, so it is omitted unless all do.
func (s *Service) selectServers(demand Demand, hasRoom func(Cost) bool) []Cost {
	hasFullWeight := func(cost Cost) bool { return !s.isShedding(cost.Server) }
	if len(demand.Replicas) == 0 {
		return filterIfAny(demand.FanoutServers, hasFullWeight)
	}
	isSteady := func(cost Cost) bool { return !cost.IsStalling }
	best := slices.MinFunc(filterIfAny(filterIfAny(filterIfAny(demand.Replicas, hasRoom), hasFullWeight), isSteady), func(a, b Cost) int {
		return cmp.Compare(s.predictPressure(a), s.predictPressure(b))
	})
	isOmitted := func(cost Cost) bool { return cost.Server == best.Server || !hasFullWeight(cost) }
	return append([]Cost{best}, slices.DeleteFunc(demand.FanoutServers, isOmitted)...)
}

// filterIfAny returns the costs that satisfy isKept, or all costs if none does.
func filterIfAny(costs []Cost, isKept func(Cost) bool) []Cost {
	if !slices.ContainsFunc(costs, isKept) {
		return costs
	}
	return slices.DeleteFunc(slices.Clone(costs), func(cost Cost) bool { return !isKept(cost) })
}

// predictPressure returns the load that cost would cause, with the headroom. Loads below nearCapacityLoad are equal, so
// that the nearest replica is chosen while it has ample room.
func (s *Service) predictPressure(cost Cost) float64 {
	estimate := s.getKnownLoad(cost.Server)
	share := cost.DatagramRate / cmp.Or(estimate.capacity, math.Inf(1))
	return max(estimate.getPeakLoad()+estimate.headroom+share, nearCapacityLoad)
}

// getKnownLoad is getLoadEstimate, but a server that reports no load counts as idle with its published capacity. So
// does this one, or it would always look busier than the others.
func (s *Service) getKnownLoad(server wire.ID) loadEstimate {
	if estimate := s.getLoadEstimate(server); estimate.getPeakLoad() >= busyLoad {
		return estimate
	}
	member, _ := s.ring.GetMember(server)
	return loadEstimate{capacity: float64(member.Capacity)}
}

// GetTypicalLoad returns the median load of the other live servers. One that sends no reports counts as idle.
func (s *Service) GetTypicalLoad() float64 {
	if len(s.reports) == 0 {
		return 0
	}
	var loads []float64
	for _, server := range s.ring.ListPeers() {
		if s.ring.IsAlive(server) {
			loads = append(loads, s.getLoadEstimate(server).load)
		}
	}
	if len(loads) == 0 {
		return 0
	}
	slices.Sort(loads)
	return loads[(len(loads)-1)/2]
}

// isShedding reports whether the weight of server is below 1. Its load report can precede its record.
func (s *Service) isShedding(server wire.ID) bool {
	member, _ := s.ring.GetMember(server)
	capacity := selectLimit(float64(member.Capacity), capacityStep*s.getLoadEstimate(server).capacity)
	return s.ring.GetWeight(uint32(min(capacity, math.MaxUint32))) < 1
}
