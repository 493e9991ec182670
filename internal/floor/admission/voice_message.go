package admission

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

const (
	// The notices, listings and receipts of a voice message cost each server as much as messageDuration of a burst.
	messageDuration = 500 * time.Millisecond
	// Messages get the capacity below messageLimit, and maxMessageLead of it in advance.
	messageLimit   = nearCapacityLoad
	maxMessageLead = 250 * time.Millisecond
	// assumedLoad stands for that of a server which reports none.
	assumedLoad = busyLoad / 2
)

// TryAdmitMessage reserves capacity for a voice message to the listeners of burst, and reports whether there is any. It
// is false at a lower load than that which refuses an ordinary press.
func (s *Service) TryAdmitMessage(burst Burst) bool {
	demand, now := s.topology.EstimateDemand(burst), s.env.Scheduler.Now()
	costs := demand.FanoutServers
	for _, replica := range demand.LiveReplicas { // Each of them tells every listener.
		costs = append(slices.DeleteFunc(costs, func(cost Cost) bool { return cost.Server == replica }),
			Cost{Server: replica, DatagramRate: demand.Replicas[0].DatagramRate})
	}
	hasRoom := func(cost Cost) bool {
		return s.getLoadEstimate(cost.Server).getPeakLoad() < messageLimit && s.messagesEndAt[cost.Server].Sub(now) < maxMessageLead
	}
	if len(listBlockingServers(costs, hasRoom)) > 0 {
		return false
	}
	for _, cost := range costs {
		// The measured load follows only after seconds, so this controller counts its messages, and the reservation tells the others.
		estimate := s.getKnownLoad(cost.Server)
		spareRate := max(messageLimit-max(estimate.load, assumedLoad), reportStep) * cmp.Or(estimate.capacity, s.gauge.getCapacity())
		if spareRate == 0 { // No limit is known.
			continue
		}
		duration := time.Duration(float64(messageDuration) * cost.DatagramRate / spareRate)
		s.messagesEndAt[cost.Server] = max(s.messagesEndAt[cost.Server], now).Add(duration)
		cost.DatagramRate = spareRate * min(duration.Seconds()/(maxSilentSampleCount*sampleInterval).Seconds(), 1)
		s.reserve(wire.ID{}, cost, &wire.LoadReservation{})
	}
	return true
}
