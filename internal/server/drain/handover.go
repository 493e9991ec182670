package drain

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/overlay"
)

const (
	handoverPollInterval = 50 * time.Millisecond
	// settlePeriod is how long a server must hold nothing before shutdown is safe. Meanwhile its
	// state and the new leaders spread by gossip, and it still redirects stale senders.
	settlePeriod = 750 * time.Millisecond
	// maxStopDelay is how long a stop waits for the copies that a restarted partner lacks. The handover follows.
	maxStopDelay = 5 * time.Second
	// A stop hands over unstored frames once the talkers have moved, or after maxFrameHandoverDelay.
	maxFrameHandoverDelay = 2 * time.Second
)

// SetGatewayCheck makes every handover also wait until isIdle returns true.
func (s *Service) SetGatewayCheck(isIdle func() bool) { s.isGatewayIdle = isIdle }

// BeginStop hands over leadership and subscribers before a restart. The replicas stay.
func (s *Service) BeginStop() {
	s.stopDeadline = cmp.Or(s.stopDeadline, s.env.Scheduler.Now().Add(maxStopDelay))
	if s.Overlay.Self().State == overlay.StateActive {
		s.stopAfterRepair()
	} else if s.isLeaving() && !s.hasBegunStop && !s.Audit.IsHandedOver(s.Audit.Archive.LastArrival()) {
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
		s.Overlay.RequestDrain(true)
		return nil
	}
	if s.hasBegunStop {
		return errors.New("the server is stopping")
	}
	if err := s.Host.CheckRemoval(); err != nil {
		return err
	}
	s.requestDrain(true)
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

func (s *Service) isLeaving() bool { return s.Overlay.Self().State.IsLeaving() }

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
		s.requestDrain(false)
		return
	}
	s.handoverTimer.ResetAfter(handoverPollInterval)
	s.isDataDrained = !s.isLeaving() || s.Host.IsDrained() && s.Recordings.IsDrained()
	isEmpty := s.Host.IsHandedOver() && s.Forwarder.IsIdle() && s.isGatewayIdle() && s.isDataDrained
	isStopOverdue := state == overlay.StateStopping && s.env.Scheduler.Since(s.handoverStartedAt) > maxFrameHandoverDelay
	s.areFramesHandedOver = (isEmpty || isStopOverdue) && s.Recordings.Bursts.HandOverFrames()
	if !isEmpty {
		s.busyAt = s.env.Scheduler.Now()
	}
	if s.env.Scheduler.Since(s.busyAt) <= settlePeriod {
		s.finalArrival = s.Audit.Archive.LastArrival()
	}
	switch {
	case !isEmpty, s.isLeaving() && !s.Audit.IsHandedOver(s.finalArrival), s.isLastIntermediary():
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

// isLastIntermediary reports whether a range may lose its majority with this server's detours. No stop waits for that.
func (s *Service) isLastIntermediary() bool {
	return s.Overlay.Self().State == overlay.StateDraining && !s.hasBegunStop && s.Overlay.CarriesOnlyMajority()
}

// hasRemainingServer reports whether any member neither drains nor has left. Drains that start at the same time
// each count on the other servers.
func (s *Service) hasRemainingServer() bool {
	return slices.ContainsFunc(s.Overlay.Members(), func(member overlay.Member) bool {
		return !member.State.IsLeaving()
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
