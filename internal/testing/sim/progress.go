package sim

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/handset"
)

// progressTimeout is how long the cluster may take to recover after the fault phase.
const progressTimeout = time.Minute

// verifyProgress requires that every fault and drain ends, that every node recovers, and that a
// burst in each group is then granted and heard by all members.
func (s *scenario) verifyProgress() error {
	if !s.WaitUntil(func() bool { return s.findObstacle() == nil }, progressTimeout) {
		s.logReplicas()
		return fmt.Errorf("no progress %v after the fault phase: %w", progressTimeout, s.findObstacle())
	}
	s.releasePresses()
	if len(s.hasLowerLimits) > 0 { // The request of a handset that crashed may fill the queue for two leases.
		s.RunFor(10 * time.Second)
	}
	for _, group := range s.groups {
		if err := s.VerifyBurst(group); err != nil {
			return fmt.Errorf("no progress after the fault phase: %w", err)
		}
	}
	return nil
}

// findObstacle returns why the cluster has not recovered yet, or nil.
func (s *scenario) findObstacle() error {
	if s.Now() < s.exclusiveUntil {
		return fmt.Errorf("a fault sequence runs until %v", s.exclusiveUntil)
	}
	if s.pendingOperationCount > 0 {
		return fmt.Errorf("%d operations of the operator have not succeeded", s.pendingOperationCount)
	}
	for _, server := range s.Servers {
		if !server.IsRemoved && !server.IsReady() {
			return fmt.Errorf("%s is not ready", server.Name())
		}
	}
	for _, fault := range s.faults {
		if !fault.isRecoveredAt(s.getHistoryTime()) {
			return fmt.Errorf("the %s of %v has not completed", fault.Record.Action, fault.Record.Targets)
		}
	}
	isCutOff := func(user *Handset) bool { return !user.isRevoked && !user.IsReceiving() }
	if index := slices.IndexFunc(s.Handsets, isCutOff); index >= 0 {
		return fmt.Errorf("%s does not receive all of its groups", s.Handsets[index].Name())
	}
	return nil
}

func (s *scenario) logReplicas() {
	for _, server := range selectElements(s.Servers, (*Server).IsRunning) {
		s.Logger().Info("final state", "host", server.Name(), "readiness", server.Node.Status.CheckReadiness())
		for _, local := range server.Node.Host.ListLocalRanges() {
			descriptor := local.Descriptor()
			replicas := selectElements(s.Servers, func(other *Server) bool { return descriptor.HasReplica(other.ID) })
			voters := selectElements(replicas, func(other *Server) bool {
				return slices.Contains(descriptor.ListVoters(), other.ID)
			})
			s.Logger().Info("final replica", "host", server.Name(),
				"range", local.ID(), "term", local.Term(), "is_leader", local.IsLeader(),
				"is_current", local.IsCurrent(), "configuration", descriptor.ConfigIndex,
				"replicas", listNames(replicas), "voters", listNames(voters))
		}
	}
}

// VerifyBurst lets a random member of group talk, and returns an error unless the floor is granted
// and every other healthy member hears all but 200 ms of the burst. No other press may be open.
func (c *Cluster) VerifyBurst(group *Group) error {
	// A handset that crashed while queued keeps its turn, which costs one lease.
	const burstTimeout, maxLostFrameCount = 30 * time.Second, 10
	members := selectElements(c.Handsets, func(user *Handset) bool {
		return user.IsHealthy() && !user.isRevoked && user.findMembership(group.Name) != nil
	})
	var playedBefore []int
	for _, member := range members {
		playedBefore = append(playedBefore, member.PlayedFrames)
	}
	talker := sampleElement(c.Random(), members...)
	press := talker.PressButton(group, PressConfig{Duration: 900 * time.Millisecond})
	if press == nil {
		return fmt.Errorf("%s still has an open press in %s", talker.Name(), group.Name)
	}
	if !c.WaitUntil(press.IsEnded, burstTimeout) || press.Reason != handset.ReasonReleased {
		return fmt.Errorf("the press of %s in %s ended with reason %q, expected released", talker.Name(), group.Name, press.Reason)
	}
	c.RunFor(time.Second)
	for index, member := range members {
		playedCount := member.PlayedFrames - playedBefore[index]
		if member != talker && playedCount < press.FrameCount-maxLostFrameCount {
			return fmt.Errorf("%s played %d of %d frames in %s",
				member.Name(), playedCount, press.FrameCount, group.Name)
		}
	}
	return nil
}
