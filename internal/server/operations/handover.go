package operations

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const (
	drainMethod method[bool, ServerStatus] = "drain"

	handoverPollInterval = 50 * time.Millisecond
	// settlePeriod is how long a server must hold nothing before shutdown is safe. Meanwhile its
	// state and the new leaders spread by gossip, and it still redirects stale senders.
	settlePeriod = 750 * time.Millisecond
	// probeDuration is how long a drain request waits for the failure detector.
	probeDuration = 700 * time.Millisecond
	// maxStopDelay is how long a stop waits for the copies that a restarted partner lacks. The handover follows.
	maxStopDelay = 5 * time.Second
	// A stop hands over unstored frames once the talkers have moved, or after maxFrameHandoverDelay.
	maxFrameHandoverDelay = 2 * time.Second
)

var errDrainCancelled = errors.New("a later request cancelled the drain")

type handover struct {
	handoverTimer       *clock.Timer
	handoverStartedAt   clock.Time
	areFramesHandedOver bool
	// emptySince is since when the server has held nothing that its state requires it to hand over.
	emptySince clock.Time
	// busyAt is when the server last held anything but audit records. A drain waits for those up to finalArrival,
	// the newest settlePeriod after that, since API requests may add further ones for as long as the server runs.
	busyAt        clock.Time
	finalArrival  uint64
	hasBegunStop  bool
	stopDeadline  clock.Time
	isGatewayIdle func() bool
	// departure is replaced with each change of state.
	departure *departure
	// drainWaiters share the probe that probeTimer ends.
	drainWaiters []func(ServerStatus, error)
	probeTimer   *clock.Timer
}

func (s *Service) initializeHandover() {
	s.isGatewayIdle, s.departure = func() bool { return true }, &departure{}
	s.handoverTimer = s.env.Scheduler.AfterFunc(handoverPollInterval, s.pollHandover)
	s.probeTimer = s.env.Scheduler.NewTimer(func() { s.finishProbe(s.BeginDrain()) })
	s.Overlay.OnMemberChange(func(id wire.ID) {
		// The overlay resumes a drain that only the peers have stored.
		if id == s.Overlay.SelfID() && s.isLeaving() && !s.handoverTimer.IsArmed() {
			s.restartHandover()
		}
	})
}

// SetGatewayCheck makes every handover also wait until isIdle returns true.
func (s *Service) SetGatewayCheck(isIdle func() bool) { s.isGatewayIdle = isIdle }

// CheckReadiness returns nil if the server has joined, has recovered its replicas and stores, and is active.
// Only then is it safe to stop the next server of a rolling restart.
func (s *Service) CheckReadiness() error {
	switch self := s.Overlay.Self(); {
	case self.State != overlay.StateActive:
		return fmt.Errorf("the server's state is %s", self.State)
	case !s.Overlay.IsJoined():
		return errors.New("no other server has answered the join request")
	case s.Overlay.IsDiskStalled(self.ID):
		return errors.New("the disk is stalled or full")
	case !s.Host.IsReady():
		stats := s.Host.Stats()
		return fmt.Errorf("not all replicas have caught up with a leader (%d replicas, %d recovering)", stats.ReplicaCount, stats.RecoveringCount)
	default:
		return cmp.Or(s.checkContact(), s.checkAlarmCatchUp(), s.auditCatchUp.getError(), s.Recordings.Store.CheckCatchUp(), s.checkWarmUp())
	}
}

func (s *Service) checkWarmUp() error {
	if !s.Admission.HasWarmedUp() {
		return errors.New("handsets are still connecting after the start")
	}
	return nil
}

// BeginStop hands over leadership and subscribers before a restart. The replicas stay.
func (s *Service) BeginStop() {
	s.Overlay.IgnoreEarlierStates()
	if s.Overlay.Self().State == overlay.StateActive {
		s.stopDeadline = cmp.Or(s.stopDeadline, s.env.Scheduler.Now().Add(maxStopDelay))
		s.stopAfterRepair()
	} else if s.isLeaving() && !s.hasBegunStop && !s.isArchiveHandedOver(s.Archive.LastArrival()) {
		s.restartHandover()
	}
	s.hasBegunStop = true
}

// stopAfterRepair keeps the server active, until stopDeadline, while it may have the only copy of a recording.
func (s *Service) stopAfterRepair() {
	if s.Recordings.Store.ExpediteRepair() && s.env.Scheduler.Now() < s.stopDeadline {
		s.handoverTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(handoverPollInterval))
	} else {
		s.changeState(overlay.StateStopping)
	}
}

// BeginDrain hands over everything, and then announces that the server has left. It refuses if a
// range would lose its majority.
func (s *Service) BeginDrain() error {
	if s.isLeaving() {
		s.Overlay.IgnoreEarlierStates()
		return nil
	}
	if s.hasBegunStop {
		return errors.New("the server is stopping")
	}
	if err := s.Host.CheckRemoval(); err != nil {
		return err
	}
	s.changeState(overlay.StateDraining)
	return nil
}

// IsHandedOver reports whether the handover of BeginStop or BeginDrain has finished. Alarms can keep arriving,
// so they must be copied now, but do not restart settlePeriod.
func (s *Service) IsHandedOver() bool {
	return s.emptySince != 0 && s.env.Scheduler.Since(s.emptySince) >= settlePeriod && s.Alarms.CountUncopied() == 0 && s.areFramesHandedOver
}

// AnnounceExit tells the remaining handsets that this server exits now. An idle handset would otherwise
// send its next join here, and wait for the timeout.
func (s *Service) AnnounceExit() {
	s.Endpoint.CloseSessions(func(peer identity.Identity) bool { return !peer.IsServer() })
}

func (s *Service) isLeaving() bool {
	state := s.Overlay.Self().State
	return state == overlay.StateDraining || state == overlay.StateLeft
}

func (s *Service) changeState(state overlay.State) {
	s.env.Logger.Info("server state changed", "state", state.String())
	s.Overlay.SetState(state)
	s.restartHandover()
}

func (s *Service) restartHandover() {
	s.handoverStartedAt = s.env.Scheduler.Now()
	s.emptySince, s.busyAt, s.departure = 0, s.env.Scheduler.Now(), &departure{}
	s.handoverTimer.ResetAfter(handoverPollInterval)
}

func (s *Service) pollHandover() {
	state := s.Overlay.Self().State
	if state == overlay.StateActive {
		s.emptySince = 0 // The overlay may have cancelled a resumed drain.
		if s.stopDeadline != 0 {
			s.stopAfterRepair()
		}
		return
	}
	if state == overlay.StateDraining && !s.hasBegunStop && s.Overlay.IsJoined() && !s.hasRemainingServer() {
		s.env.Logger.Warn("every other server drains or has left; cancelling the drain")
		s.changeState(overlay.StateActive)
		return
	}
	s.handoverTimer.ResetAfter(handoverPollInterval)
	isDrained := !s.isLeaving() || s.Host.IsDrained() && s.Recordings.IsDrained()
	isEmpty := s.Host.IsHandedOver() && s.Forwarder.IsIdle() && s.isGatewayIdle() && isDrained
	isStopOverdue := state == overlay.StateStopping && s.env.Scheduler.Since(s.handoverStartedAt) > maxFrameHandoverDelay
	s.areFramesHandedOver = (isEmpty || isStopOverdue) && s.Recordings.Bursts.HandOverFrames()
	if !isEmpty {
		s.busyAt = s.env.Scheduler.Now()
	}
	if s.env.Scheduler.Since(s.busyAt) <= settlePeriod {
		s.finalArrival = s.Archive.LastArrival()
	}
	switch {
	case !isEmpty, s.isLeaving() && !s.isArchiveHandedOver(s.finalArrival):
		s.emptySince = 0
	case s.emptySince == 0:
		s.emptySince = s.env.Scheduler.Now()
	case state == overlay.StateDraining && s.reachesActiveServer() && s.IsHandedOver():
		s.changeState(overlay.StateLeft)
	}
	if s.Overlay.Self().State == overlay.StateLeft {
		s.confirmDeparture()
	}
}

// hasRemainingServer reports whether any member neither drains nor has left. Drains that start at the same time
// each count on the other servers.
func (s *Service) hasRemainingServer() bool {
	return slices.ContainsFunc(s.Overlay.Members(), func(member overlay.Member) bool {
		return member.State != overlay.StateDraining && member.State != overlay.StateLeft
	})
}

// reachesActiveServer probes an active server and reports whether it has answered recently. Without one,
// nobody would learn that this server has left, and placement would count on it until the hold-down.
func (s *Service) reachesActiveServer() bool {
	successors := s.Overlay.ListSuccessors(s.Overlay.SelfID(), "", 1)
	if len(successors) == 0 {
		return false
	}
	s.Overlay.Suspect(successors[0].ID)
	session := s.Overlay.GetSession(successors[0].ID)
	return session != nil && session.IsEstablished() && s.env.Scheduler.Since(session.LastReceived()) < settlePeriod/2
}

// SetDraining starts or cancels the drain of the named server.
func (s *Service) SetDraining(name string, isDraining bool, done func(ServerStatus, error)) {
	member, err := s.findServer(name)
	if err != nil {
		done(ServerStatus{}, err)
		return
	}
	if !isDraining && member.ProtocolVersion() < s.Overlay.ClusterVersion() {
		s.cancelDrainIfUpgraded(member, done)
		return
	}
	drainMethod.call(s, member.ID, isDraining, done)
}

func (s *Service) setLocalDraining(isDraining bool, done func(ServerStatus, error)) {
	if isDraining && !s.isLeaving() {
		s.drainAfterProbe(done)
		return
	}
	s.Overlay.IgnoreEarlierStates()
	if !isDraining {
		s.finishProbe(errDrainCancelled)
		if s.isLeaving() {
			s.changeState(overlay.StateActive)
		}
	}
	done(s.describeSelf(), nil)
}

// drainAfterProbe determines the liveness of the servers that share a range with this one, and then
// calls BeginDrain. Heartbeats alone miss a failure for over a second.
func (s *Service) drainAfterProbe(done func(ServerStatus, error)) {
	if s.drainWaiters = append(s.drainWaiters, done); s.probeTimer.IsArmed() {
		return
	}
	s.probeTimer.ResetAfter(probeDuration)
	for _, local := range s.Host.ListLocalRanges() {
		for _, peer := range local.Descriptor().ListServers() {
			s.Overlay.Suspect(peer)
		}
	}
}

func (s *Service) finishProbe(err error) {
	s.probeTimer.Stop()
	for _, done := range s.drainWaiters {
		done(s.describeSelf(), err)
	}
	s.drainWaiters = nil
}
