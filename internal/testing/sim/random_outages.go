package sim

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/workload"
)

// FirstOutageSeed is the first of the seeds that select kindOutage.
const FirstOutageSeed = 4_000_000_000

const (
	// kindOutage has sequences of long failures, in which voters are replaced and servers reboot.
	kindOutage          scenarioKind = "outage"
	outagePhaseDuration              = 30 * time.Second
	// toleratedOutage is how long after the hold-down period of one server another may reboot.
	toleratedOutage = 10 * time.Second
	shortHoldDown   = 3 * time.Second
	// resumptionTimeout is how long after a start every range must have a leader.
	resumptionTimeout = 3 * time.Second
)

// startOutage runs one sequence at a time, on servers of three replicas in random order.
func (s *scenario) startOutage() {
	replicas := sampleElements(s.random, s.sampleReplicas(), 3)
	if len(replicas) < 3 || !s.areServersRecovered() || s.hasMissingVoter() {
		return
	}
	sequences := []func([]*Server){s.failAroundSuspension, s.rollBackDuringOutage}
	hasDurableMarkers := s.config.DurableMarkerCount >= len(s.Servers)
	if hasDurableMarkers || s.config.HoldDown <= shortHoldDown {
		sequences = append(sequences, s.rebootDuringOutage)
	}
	if hasDurableMarkers && s.config.SiteCount == 3 {
		sequences = append(sequences, s.cutPowerOfTwoSites, s.cutPowerOfTwoSites)
	}
	sampleElement(s.random, sequences...)(replicas)
}

func (s *scenario) hasMissingVoter() bool {
	for rangeID := range wire.RangeID(s.config.RangeCount) {
		if descriptor := s.LocateRange(rangeID); len(descriptor.Replicas) != 3 || len(descriptor.ListVoters()) != 3 {
			return true
		}
	}
	return false
}

func (s *scenario) injectOutage(target *Server) *Fault {
	return s.InjectServerFault(sampleElement(s.random,
		workload.ActionKill, ActionPowerLoss, workload.ActionPause, workload.ActionIsolate), target)
}

// rebootDuringOutage requires that the ranges resume without the server that has failed first.
func (s *scenario) rebootDuringOutage(replicas []*Server) {
	s.coverage["reboot_during_outage"]++
	outage := s.injectOutage(replicas[0])
	// After a short hold-down period the replacement of the failed server may still be in progress.
	s.AfterFunc(toleratedOutage+min(s.config.HoldDown, shortHoldDown), func() {
		s.requireResumptionAfter(s.InjectServerFault(ActionPowerLoss, replicas[1]), outage)
	})
}

func (s *scenario) cutPowerOfTwoSites(replicas []*Server) {
	s.coverage["power_loss_in_two_sites"]++
	cutPower := func(member *Server) *Fault {
		return s.InjectServerFault(ActionPowerLoss,
			selectElements(s.Servers, func(server *Server) bool { return server.Site() == member.Site() })...)
	}
	s.requireResumptionAfter(cutPower(replicas[0]), cutPower(replicas[1]))
}

// requireResumptionAfter ends reboot, checks the ranges, and ends outage.
func (s *scenario) requireResumptionAfter(reboot, outage *Fault) {
	duration := s.sampleFaultDuration()
	reboot.EndAfter(duration)
	s.AfterFunc(duration+resumptionTimeout, func() {
		for rangeID := range wire.RangeID(s.config.RangeCount) {
			if !slices.ContainsFunc(selectElements(s.Servers, (*Server).IsHealthy), func(server *Server) bool {
				local := server.Node.Host.GetRange(rangeID)
				return local != nil && local.IsCurrent() && !local.Leader().IsZero()
			}) {
				s.logReplicas()
				s.resumptionErr = fmt.Errorf("range %d has no leader %v after the start of %v at %v",
					rangeID, resumptionTimeout, reboot.Record.Targets, s.Now()-resumptionTimeout)
			}
		}
		outage.EndAfter(s.sampleFaultDuration())
	})
}

// failAroundSuspension fails a second server near the return of the first, which a short hold-down period has deprived of its vote.
func (s *scenario) failAroundSuspension(replicas []*Server) {
	s.coverage["failure_around_suspension"]++
	duration := sampleDuration(s.random, 7*time.Second, toleratedOutage)
	s.injectOutage(replicas[0]).EndAfter(duration)
	s.AfterFunc(duration+sampleDuration(s.random, -time.Second, time.Second), func() {
		s.injectOutage(replicas[1]).EndAfter(s.sampleFaultDuration())
	})
}

// rollBackDuringOutage leaves a returned server with one whose disk predates that outage.
func (s *scenario) rollBackDuringOutage(replicas []*Server) {
	s.coverage["rollback_during_outage"]++
	replicas[1].SaveDiskCopy()
	outage := s.injectOutage(replicas[0])
	s.AfterFunc(sampleDuration(s.random, 7*time.Second, toleratedOutage), func() {
		s.InjectServerFault(workload.ActionRollback, replicas[1]).End()
		s.InjectServerFault(workload.ActionIsolate, replicas[2]).EndAfter(2*time.Second + s.sampleFaultDuration())
		outage.End()
	})
}
