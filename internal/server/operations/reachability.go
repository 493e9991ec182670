package operations

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

// contactTimeout is the silence of all peers, in three heartbeats, that makes a server without replicas unready.
const contactTimeout = 3 * time.Second

// resumptionDelay covers the messages that waited during a pause of the process, and the news that peers send after it.
const resumptionDelay = 500 * time.Millisecond

// electionGracePeriod covers a change of leader, which would otherwise make all replicas of the range unready at once.
const electionGracePeriod = time.Second

// pingMethod does nothing. Its name is the one that the previous release calls.
const pingMethod method[struct{}, struct{}] = "release_2"

// ErrPartialView means that other servers may know a different answer than this one.
var ErrPartialView = errors.New("the answer may be incomplete")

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

// CheckMembership returns ErrPartialView if a peer has rejected this server as revoked, and none has answered since.
func (s *Service) CheckMembership() error {
	if s.rejectedAt == 0 || s.rejectedAt < s.Overlay.GetLastContact() {
		return nil
	}
	return fmt.Errorf("%w: server %s was removed, and its keys are revoked", ErrPartialView, s.Overlay.Self().Name)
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
	isSilent := s.env.Scheduler.Since(s.Overlay.GetLastContact()) > contactTimeout
	if len(localRanges) == 0 && isSilent && len(s.Overlay.ListPeers()) > 0 {
		return fmt.Errorf("no other server has answered for %s", contactTimeout)
	}
	return nil
}

// majorityTally decides whether the servers that have answered, with this one, have a majority of the voters in
// most ranges. At most one side of a partition does. A count of servers would favor a large site that is cut off.
type majorityTally struct {
	service       *Service
	rangesByVoter map[wire.ID][]wire.RangeID
	// missingCounts has, for each range, the number of further voters that its majority needs.
	missingCounts           []int
	rangeCount, serverCount int
}

func (s *Service) newMajorityTally() *majorityTally {
	tally := &majorityTally{service: s, rangesByVoter: map[wire.ID][]wire.RangeID{}}
	for rangeID := range wire.RangeID(s.Overlay.RangeCount()) {
		voters := s.Overlay.LocateRange(rangeID).ListVoters()
		tally.missingCounts = append(tally.missingCounts, len(voters)/2+1)
		for _, voter := range voters {
			tally.rangesByVoter[voter] = append(tally.rangesByVoter[voter], rangeID)
		}
	}
	tally.addServer(s.Overlay.SelfID())
	return tally
}

func (t *majorityTally) addServer(server wire.ID) {
	t.serverCount++
	for _, rangeID := range t.rangesByVoter[server] {
		if t.missingCounts[rangeID]--; t.missingCounts[rangeID] == 0 {
			t.rangeCount++
		}
	}
	delete(t.rangesByVoter, server)
}

// checkMajority returns ErrPartialView unless the servers are such a majority, or are all the members.
func (t *majorityTally) checkMajority() error {
	ring := t.service.Overlay
	if ring.KnowsRing() && 2*t.rangeCount > len(t.missingCounts) {
		return nil
	}
	memberCount := len(ring.ListPeers()) + 1
	if !ring.IsJoined() {
		return fmt.Errorf("%w: server %s has not joined", ErrPartialView, ring.Self().Name)
	} else if t.serverCount >= memberCount {
		return nil
	}
	return fmt.Errorf("%w: %d of %d servers do not answer server %s",
		ErrPartialView, memberCount-t.serverCount, memberCount, ring.Self().Name)
}

// contactMajority calls every peer. It passes those that have answered to done as soon as they form a majority
// with this server, or with ErrPartialView once all calls have ended.
func (s *Service) contactMajority(done func(responders []wire.ID, err error)) {
	var responders []wire.ID
	tally, isDone := s.newMajorityTally(), false
	rpc.VisitAll(s.Overlay.ListPeers(), func(server wire.ID, finish func()) {
		pingMethod.call(s, server, struct{}{}, func(_ struct{}, err error) {
			if err == nil && !isDone {
				responders = append(responders, server)
				tally.addServer(server)
				if isDone = tally.checkMajority() == nil; isDone {
					done(responders, nil)
				}
			}
			finish()
		})
	}, func() {
		if !isDone {
			done(responders, tally.checkMajority())
		}
	})
}

// ConfirmMajority passes ErrPartialView to done unless this server reaches a majority now.
func (s *Service) ConfirmMajority(done func(error)) {
	s.contactMajority(func(_ []wire.ID, err error) { done(err) })
}
