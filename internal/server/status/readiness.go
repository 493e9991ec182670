package status

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// A server without replicas is unready once all peers have been silent for maxSilentHeartbeatCount intervals.
const maxSilentHeartbeatCount = 3

// resumptionDelay covers the messages that waited during a pause of the process, and the news that peers send after it.
const resumptionDelay = 500 * time.Millisecond

// electionGracePeriod covers a change of leader, which would otherwise make all replicas of the range unready at once.
const electionGracePeriod = time.Second

// ownRevocation is what a server knows about its own removal.
type ownRevocation struct {
	// rejectedAt is when a peer last rejected this server's certificate as revoked, or zero.
	rejectedAt clock.Time
}

func (s *Service) watchOwnRevocation() {
	s.Endpoint.OnRejected(func(_ *transport.Session, err error) {
		if errors.Is(err, transport.ErrRejectedByPeer) && errors.Is(err, identity.ErrRevoked) {
			s.rejectedAt = s.env.Scheduler.Now()
		}
	})
}

// CheckMembership returns majority.ErrPartialView if a peer has rejected this server as revoked, and none has
// answered since.
func (s *Service) CheckMembership() error {
	if s.rejectedAt == 0 || s.rejectedAt < s.Overlay.GetLastContact() {
		return nil
	}
	return fmt.Errorf("%w: server %s was removed, and its keys are revoked",
		majority.ErrPartialView, s.Overlay.Self().Name)
}

// checkContact returns an error if the other servers can commit changes that this one does not receive.
func (s *Service) checkContact() error {
	if err := s.CheckMembership(); err != nil {
		return err
	}
	resumedAt := s.env.Scheduler.ResumedAt()
	if resumedAt != 0 && s.Overlay.GetLastContact() < resumedAt.Add(resumptionDelay) &&
		slices.ContainsFunc(s.Overlay.ListPeers(), s.Overlay.IsAlive) {
		return errors.New("no other server has answered since a pause of the process")
	}
	localRanges := s.Host.ListLocalRanges()
	for _, local := range localRanges {
		if hasMajority, _ := s.assessRangeWithGrace(local, electionGracePeriod); !hasMajority {
			return fmt.Errorf("the replica of range %d reaches no leader with a majority", local.ID())
		}
	}
	contactTimeout := maxSilentHeartbeatCount * s.Overlay.GetHeartbeatInterval()
	isSilent := s.env.Scheduler.Since(s.Overlay.GetLastContact()) > contactTimeout
	if len(localRanges) == 0 && isSilent && len(s.Overlay.ListPeers()) > 0 {
		return fmt.Errorf("no other server has answered for %s", contactTimeout)
	}
	return nil
}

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
		return fmt.Errorf("not all replicas have caught up with a leader (%d replicas, %d recovering)",
			stats.ReplicaCount, stats.RecoveringCount)
	default:
		return cmp.Or(s.checkContact(), s.checkAlarmCatchUp(), s.Audit.CheckCatchUp(),
			s.Recordings.Store.CheckCatchUp(), s.checkWarmUp())
	}
}

func (s *Service) checkWarmUp() error {
	if !s.Admission.HasWarmedUp() {
		return errors.New("handsets are still connecting after the start")
	}
	return nil
}
