package directory

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

// serverEntryPrefix precedes a server's name in the revocation list. No handset's name has a semicolon.
const serverEntryPrefix = ";server "

// refreshRangeCount is how many ranges RefreshRevocation asks at once.
const refreshRangeCount = 4

// enrollmentGracePeriod is how long after a certificate's issue date a connected server's list may lack its enrollment.
const enrollmentGracePeriod = 5 * time.Second

var (
	errRevokedInStoredList = errors.New("certificate revoked before the server's restart")
	errEnrollmentUnknown   = errors.New("this server has not received the handset's new enrollment")
)

func (s *Service) findRevocation(peer identity.Identity) *wire.Revocation {
	if peer.IsServer() {
		return s.revocations.entries[wire.HandsetID(serverEntryPrefix+peer.Name)]
	}
	return s.revocations.entries[peer.ID]
}

// Authorize returns an error if peer's certificate is revoked or its access has expired. It wraps an
// *Error with the reason. It also wraps identity.ErrRevoked, which ends the handset's calls, unless the
// list may lack a new enrollment.
func (s *Service) Authorize(peer identity.Identity) error {
	revocation, isReplacedServer := s.findRevocation(peer), peer.IsServer() && peer.IssuedAt.Before(s.serversValidFrom)
	if revocation == nil && !isReplacedServer {
		return nil
	}
	refusal := checkExpiry(peer.Name, revocation.GetExpiresAtMs(), s.overlay.GetRingTime().UnixMilli())
	if isReplacedServer || peer.IssuedAt.Unix() < revocation.GetMinIssuedAtS() {
		refusal = newAccessError(ReasonRevoked, "%s %q, issued at %s",
			peer.Kind, peer.Name, peer.IssuedAt.Format(time.RFC3339))
	}
	switch {
	case refusal == nil:
		return nil
	case s.env.Scheduler.Now() < s.revocations.provisionalUntil:
		return fmt.Errorf("%w: %w", errRevokedInStoredList, refusal)
	case s.mayLackEnrollment(peer, revocation):
		return fmt.Errorf("%w: %w", errEnrollmentUnknown, refusal)
	default:
		return fmt.Errorf("%w: %w", identity.ErrRevoked, refusal)
	}
}

// mayLackEnrollment reports whether peer's certificate was issued after revocation, and the entry that replaces
// revocation may be in transit or beyond a partition. An entry's version is a Unix time in microseconds.
func (s *Service) mayLackEnrollment(peer identity.Identity, revocation *wire.Revocation) bool {
	if revocation.GetMinIssuedAtS() != math.MaxInt64 || peer.IssuedAt.UnixMicro() <= int64(revocation.Version) {
		return false
	}
	return s.overlay.GetRingTime().Sub(peer.IssuedAt).Abs() < enrollmentGracePeriod ||
		!s.isMajorityAlive(s.overlay.LocateRange(revocationRange).ListVoters())
}

// GetRole returns the role in peer's certificate, unless it has been changed since.
func (s *Service) GetRole(peer identity.Identity) identity.Role {
	if role, err := identity.ParseRole(s.findRevocation(peer).GetRole()); err == nil {
		return role
	}
	return s.getUnlistedRole(peer)
}

// OnRevocationChange adds an observer that runs when this server's revocation list changes.
func (s *Service) OnRevocationChange(observer func()) {
	s.revocations.observers = append(s.revocations.observers, observer)
}

// RevokeServer invalidates the certificates of a server that were issued until now, and passes the
// earliest valid issue date to done. After an error, the revocation is only in the copies of the reachable
// servers, which enforce it and keep it until the list can store it.
func (s *Service) RevokeServer(name string, done func(validFrom time.Time, err error)) {
	now, previous := s.env.WallClock(), s.findRevocation(identity.Identity{Kind: identity.KindServer, Name: name})
	revocation := &wire.Revocation{
		Handset: serverEntryPrefix + name, Version: max(previous.GetVersion()+1, uint64(now.UnixMicro())),
		MinIssuedAtS: max(previous.GetMinIssuedAtS(), now.Unix()) + 1, RevokedAtMs: now.UnixMilli(),
	}
	entries := []*wire.Revocation{revocation}
	s.announceRevocations(entries)
	s.storeRevocations(entries, func(err error) { done(time.Unix(revocation.MinIssuedAtS, 0), err) })
}

// announceRevocations gives entries to this server and to every reachable one.
func (s *Service) announceRevocations(entries []*wire.Revocation) {
	list := &wire.RevocationList{Revocations: entries}
	s.revocations.adoptList(list)
	for _, server := range s.overlay.ListPeers() {
		s.overlay.SendProto(server, wire.KindRevocationList, list)
	}
}

// RevokeServersBefore makes this server refuse all server certificates that were issued before validFrom.
func (s *Service) RevokeServersBefore(validFrom time.Time) { s.serversValidFrom = validFrom }

// GetServerRevocationVersion returns a number that rises whenever a server is revoked, or zero.
func (s *Service) GetServerRevocationVersion() uint64 { return s.revocations.serverVersion }

// ConfirmServer is Authorize for a server, with the committed list, because the local copy may be old.
// It needs a majority of the list's range.
func (s *Service) ConfirmServer(peer identity.Identity, done func(error)) {
	s.fetchRevocation(revocationRange, serverEntryPrefix+peer.Name, func(err error) {
		done(cmp.Or(err, s.Authorize(peer)))
	})
}

// RefreshRevocation updates a handset's entry of this server's list, which is old just after a restart or
// a partition, from the leader of any range that has a majority. It fails if none of those asked answers.
func (s *Service) RefreshRevocation(handset string, done func(error)) {
	rangeIDs := s.selectRefreshRanges()
	pendingCount := len(rangeIDs)
	for _, rangeID := range rangeIDs {
		s.fetchRevocation(rangeID, handset, func(err error) {
			if pendingCount--; pendingCount == 0 || pendingCount > 0 && err == nil {
				pendingCount = -1
				done(err)
			}
		})
	}
}

// selectRefreshRanges prefers ranges whose voters are all alive, because a live voter that has rebooted may not vote.
// A server that has just failed still counts as alive, so it also avoids ranges that all share two voters.
func (s *Service) selectRefreshRanges() []wire.RangeID {
	rangeCount := s.overlay.RangeCount()
	rangeIDs, offset := []wire.RangeID{revocationRange}, s.env.Random.IntN(rangeCount)
	sharedVoters := s.overlay.LocateRange(revocationRange).ListVoters()
	var overlapping, degraded []wire.RangeID
	isDown := func(server wire.ID) bool { return !s.overlay.IsAlive(server) }
	for index := 0; index < rangeCount && len(rangeIDs) < refreshRangeCount; index++ {
		rangeID := wire.RangeID((offset + index) % rangeCount)
		voters := s.overlay.LocateRange(rangeID).ListVoters()
		isNotVoter := func(server wire.ID) bool { return !slices.Contains(voters, server) }
		switch {
		case rangeID == revocationRange || !s.isMajorityAlive(voters):
		case slices.ContainsFunc(voters, isDown):
			degraded = append(degraded, rangeID)
		case len(sharedVoters) > 1 && !slices.ContainsFunc(sharedVoters, isNotVoter):
			overlapping = append(overlapping, rangeID)
		default:
			rangeIDs, sharedVoters = append(rangeIDs, rangeID), slices.DeleteFunc(sharedVoters, isNotVoter)
		}
	}
	rangeIDs = slices.Concat(rangeIDs, overlapping, degraded)
	return rangeIDs[:min(len(rangeIDs), refreshRangeCount)]
}

func (s *Service) fetchRevocation(rangeID wire.RangeID, name string, done func(error)) {
	query := &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Revocation{Revocation: name}}
	s.fetchAnswer(rangeID, query, func(answer *wire.DirectoryAnswer, err error) {
		s.revocations.adoptList(&wire.RevocationList{Revocations: answer.Revocations})
		done(err)
	})
}
