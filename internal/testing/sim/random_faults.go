package sim

import (
	"fmt"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/testing/workload"
)

// maxServerCount bounds the servers that a scenario creates.
const maxServerCount = 9

var (
	serverActions = []workload.Action{
		workload.ActionKill, ActionPowerLoss, workload.ActionPause, workload.ActionIsolate, ActionIsolateInbound,
		ActionIsolateOutbound, ActionStallDisk, ActionFillDisk, ActionDisconnect, ActionDegrade, ActionRestart,
	}
	handsetActions = []workload.Action{
		workload.ActionKill, workload.ActionPause, workload.ActionRoam, workload.ActionDrain,
		ActionDisconnect, ActionBlockUplink, ActionBlockDownlink, ActionDegrade,
	}
	relayActions = []workload.Action{
		workload.ActionKill, workload.ActionDrain, workload.ActionPause, workload.ActionRoam,
		workload.ActionRelayDrop, workload.ActionRelayDelay, workload.ActionRelayReplay, workload.ActionRelayAlter,
	}
	handoffStepNames = map[replica.HandoffPhase]string{
		replica.PhaseLearner: "learner", replica.PhaseJoint: "joint",
		replica.PhaseTransfer: "transfer", replica.PhaseStable: "removal",
	}
)

// scheduleFaults enables a random subset of the fault kinds, so that some scenarios repeat one kind
// often enough to reach its rare interleavings.
func (s *scenario) scheduleFaults() {
	kinds := []func(){
		s.failServer, s.failServer, s.failServer, s.failSite, s.loseDisk, s.partitionController, s.cutAccess,
		s.changeMembership, s.interruptHandoff, s.interruptHandoff,
	}
	if s.kind == kindOverlapping {
		kinds = append(kinds, s.failReplicas, s.failReplicas, s.formStaleMajority)
	}
	kinds = sampleElements(s.random, kinds, 1+s.random.IntN(len(kinds)))
	s.repeatRandomly(sampleElement(s.random, time.Second, 3*time.Second), func() {
		sampleElement(s.random, kinds...)()
	})
	if s.random.IntN(2) == 0 {
		s.repeatRandomly(3*time.Second, s.failHandset)
	}
	s.repeatRandomly(3*time.Second, func() { s.failRelay(relayActions...) })
	s.repeatRandomly(5*time.Second, s.stepWallClocks)
	s.repeatRandomly(3*time.Second, func() { sampleElement(s.random, s.Servers...).SaveDiskCopy() })
}

// schedulePlannedChanges adds, drains and restarts servers, and lets relays depart.
func (s *scenario) schedulePlannedChanges() {
	s.repeatRandomly(sampleElement(s.random, time.Second, 3*time.Second), s.changeMembership)
	s.repeatRandomly(3*time.Second, s.restartServer)
	s.repeatRandomly(3*time.Second, func() { s.failRelay(workload.ActionDrain) })
}

func (s *scenario) restartServer() {
	if target := s.sampleServer(); target.isPermanent() && s.areServersRecovered() {
		s.InjectServerFault(ActionRestart, target).EndAfter(recoveryDuration + s.sampleFaultDuration())
	}
}

func (s *scenario) sampleFaultDuration() time.Duration {
	return sampleDuration(s.random, time.Millisecond,
		sampleElement(s.random, 300*time.Millisecond, 3*time.Second, 9*time.Second))
}

// areServersRecovered reports whether every server failure has ended and its servers are ready.
func (s *scenario) areServersRecovered() bool {
	return s.Now() >= s.exclusiveUntil && s.AreServersReady() && len(s.listUnrecoveredFaults()) == 0
}

func (s *scenario) permitsFailure(targets ...*Server) bool {
	if s.kind == kindOverlapping {
		return s.Now() >= s.exclusiveUntil
	}
	return s.kind == kindSingle && s.areServersRecovered() && !s.mayRemoveMajority(targets)
}

// injectIfPermitted applies action to the healthy targets for a random duration, and reports
// whether the scenario permitted that.
func (s *scenario) injectIfPermitted(action workload.Action, targets ...*Server) bool {
	targets = selectElements(targets, (*Server).IsHealthy)
	if len(targets) == 0 || !s.permitsFailure(targets...) {
		return false
	}
	s.InjectServerFault(action, targets...).EndAfter(s.sampleFaultDuration())
	return true
}

func (s *scenario) sampleReplicas() []*Server {
	return s.ListReplicas(sampleElement(s.random, s.groups...))
}

// sampleServer prefers controllers and fan-out servers.
func (s *scenario) sampleServer() *Server {
	fanoutServers := s.ListFanoutServers(s.groups[len(s.groups)-1])
	return sampleElement(s.random,
		sampleElement(s.random, s.Servers, s.Servers, s.sampleReplicas()[:1], fanoutServers)...)
}

func (s *scenario) failServer() {
	s.injectIfPermitted(sampleElement(s.random, serverActions...), s.sampleServer())
}

func (s *scenario) sampleSite() []*Server {
	site := s.sampleServer().Site()
	return selectElements(s.Servers, func(server *Server) bool { return server.Site() == site })
}

func (s *scenario) failSite() {
	s.injectIfPermitted(sampleElement(s.random, workload.ActionKill, workload.ActionIsolate, ActionDisconnect),
		s.sampleSite()...)
}

func (s *scenario) failReplicas() {
	s.injectIfPermitted(sampleElement(s.random, workload.ActionKill,
		ActionPowerLoss, workload.ActionPause, ActionCutLinks),
		sampleElements(s.random, s.sampleReplicas(), 2+s.random.IntN(2))...)
}

// partitionController leaves a controller with its talker and some other handsets.
func (s *scenario) partitionController() {
	group := sampleElement(s.random, s.groups...)
	controller, talker := s.FindController(group), s.FindTalker(group)
	if controller.IsHealthy() && s.permitsFailure(controller) {
		s.InjectPartition([]*Server{controller}, selectElements(s.Handsets, func(user *Handset) bool {
			return user.IsHealthy() && (user == talker || s.random.IntN(4) == 0)
		})).EndAfter(s.sampleFaultDuration() + s.sampleFaultDuration())
	}
}

func (s *scenario) cutAccess() {
	if server := s.sampleServer(); s.permitsFailure(server) {
		s.CutAccess(server,
			sampleElements(s.random, s.Handsets, 1+s.random.IntN(len(s.Handsets)))).EndAfter(s.sampleFaultDuration())
	}
}

// loseDisk overlaps no other failure, because a second lost or restarted replica can require an operator.
func (s *scenario) loseDisk() {
	if target := s.sampleServer(); target.IsHealthy() && s.areServersRecovered() {
		duration := s.sampleFaultDuration()
		s.InjectServerFault(sampleElement(s.random, workload.ActionWipe, workload.ActionRollback),
			target).EndAfter(duration)
		s.exclusiveUntil = s.Now() + duration + 3*recoveryDuration
	}
}

// formStaleMajority lets two replicas commit without the third, and then leaves that third with
// one of the two, which has restarted on an old disk.
func (s *scenario) formStaleMajority() {
	replicas := sampleElements(s.random, selectElements(s.sampleReplicas(), (*Server).isPermanent), 3)
	if len(replicas) < 3 || !s.areServersRecovered() {
		return
	}
	lagDuration := sampleDuration(s.random, time.Second, 3*time.Second)
	staleDuration := sampleDuration(s.random, 2*time.Second, 7*time.Second)
	s.exclusiveUntil = s.Now() + lagDuration + staleDuration
	replicas[0].SaveDiskCopy()
	lag := s.InjectServerFault(workload.ActionIsolate, replicas[1])
	s.AfterFunc(lagDuration, func() {
		s.InjectServerFault(workload.ActionRollback, replicas[0]).End()
		s.InjectServerFault(workload.ActionIsolate, replicas[2]).EndAfter(staleDuration)
		lag.End()
	})
}

// changeMembership adds or drains a server, and keeps at least three.
func (s *scenario) changeMembership() {
	if s.Now() < s.exclusiveUntil {
		return
	}
	target := s.sampleServer()
	if len(selectElements(s.Servers, (*Server).isPermanent)) > 3 && target.isPermanent() && s.random.IntN(3) > 0 {
		s.DrainServer(target)
	} else if len(s.Servers) < maxServerCount {
		s.AddServer(s.random.IntN(s.config.SiteCount))
	}
}

// interruptHandoff starts a handoff and fails one of its servers at a random step.
func (s *scenario) interruptHandoff() {
	step := sampleElement(s.random, replica.PhaseLearner,
		replica.PhaseJoint, replica.PhaseTransfer, replica.PhaseStable)
	inHandoff := map[wire.RangeID]bool{}
	s.OnRangeChange = func(observer *Server, rangeID wire.RangeID) {
		local := observer.Node.Host.GetRange(rangeID)
		if local == nil {
			return
		}
		phase := local.HandoffPhase()
		inHandoff[rangeID] = inHandoff[rangeID] || phase == replica.PhaseJoint
		if phase != step || (step == replica.PhaseStable && !inHandoff[rangeID]) {
			return
		}
		s.OnRangeChange = nil
		descriptor := local.Descriptor()
		participants := selectElements(s.Servers, func(server *Server) bool {
			return server == observer || descriptor.HasReplica(server.ID)
		})
		target := sampleElement(s.random, observer, sampleElement(s.random, participants...))
		action := sampleElement(s.random, workload.ActionKill,
			ActionPowerLoss, workload.ActionPause, workload.ActionIsolate)
		s.AfterFunc(sampleElement(s.random, 0, sampleDuration(s.random, 0, 50*time.Millisecond)), func() {
			if s.Now() < s.endTime && s.injectIfPermitted(action, target) {
				s.coverage[fmt.Sprintf("handoff_at_%s", handoffStepNames[step])]++
			}
		})
	}
	s.changeMembership()
}

func (s *scenario) failHandset() {
	target := sampleElement(s.random, s.FindTalker(sampleElement(s.random, s.groups...)), s.sampleUser())
	if target != nil && target.IsHealthy() {
		s.InjectHandsetFault(sampleElement(s.random, handsetActions...), target).EndAfter(s.sampleFaultDuration())
	}
}

func (s *scenario) failRelay(actions ...workload.Action) {
	relays := selectElements(s.Handsets, func(candidate *Handset) bool {
		return candidate.canRelay() && candidate.IsHealthy()
	})
	if len(relays) > 0 {
		s.InjectHandsetFault(sampleElement(s.random, actions...),
			sampleElement(s.random, relays...)).EndAfter(time.Second + s.sampleFaultDuration())
	}
}

// stepWallClocks records no fault, so the checker excuses nothing that a step causes.
func (s *scenario) stepWallClocks() {
	s.coverage["wall_clock_step"]++
	sampleElement(s.random, s.Servers...).StepWallClock(sampleElement(s.random, -time.Hour, time.Hour))
	s.sampleUser().StepWallClock(sampleElement(s.random, -time.Hour, time.Hour))
}
