package revocation

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/state"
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

func (l *List) findRevocation(peer identity.Identity) *wire.Revocation {
	if peer.IsServer() {
		return l.entries[wire.HandsetID(serverEntryPrefix+peer.Name)]
	}
	return l.entries[peer.ID]
}

// Authorize returns an error if peer's certificate is revoked or its access has expired. It wraps an
// *Error with the reason. It also wraps identity.ErrRevoked, which ends the handset's calls, unless the
// list may lack a new enrollment.
func (l *List) Authorize(peer identity.Identity) error {
	revocation, isReplacedServer := l.findRevocation(peer), peer.IsServer() && peer.IssuedAt.Before(l.serversValidFrom)
	if revocation == nil && !isReplacedServer {
		return nil
	}
	refusal := directory.CheckExpiry(peer.Name, revocation.GetExpiresAtMs(), l.Overlay.GetRingTime().UnixMilli())
	if isReplacedServer || peer.IssuedAt.Unix() < revocation.GetMinIssuedAtS() {
		refusal = apierror.NewForbidden(apierror.ReasonRevoked, "%s %q, issued at %s",
			peer.Kind, peer.Name, peer.IssuedAt.Format(time.RFC3339))
	}
	switch {
	case refusal == nil:
		return nil
	case l.Env.Scheduler.Now() < l.provisionalUntil:
		return fmt.Errorf("%w: %w", errRevokedInStoredList, refusal)
	case l.mayLackEnrollment(peer, revocation):
		return fmt.Errorf("%w: %w", errEnrollmentUnknown, refusal)
	default:
		return fmt.Errorf("%w: %w", identity.ErrRevoked, refusal)
	}
}

// mayLackEnrollment reports whether peer's certificate was issued after revocation, and the entry that replaces
// revocation may be in transit or beyond a partition. An entry's version is a Unix time in microseconds.
func (l *List) mayLackEnrollment(peer identity.Identity, revocation *wire.Revocation) bool {
	if revocation.GetMinIssuedAtS() != math.MaxInt64 || peer.IssuedAt.UnixMicro() <= int64(revocation.Version) {
		return false
	}
	return l.Overlay.GetRingTime().Sub(peer.IssuedAt).Abs() < enrollmentGracePeriod ||
		!l.IsMajorityAlive(l.Overlay.LocateRange(state.RevocationRange).ListVoters())
}

// GetRole returns the role in peer's certificate, unless it has been changed since.
func (l *List) GetRole(peer identity.Identity) identity.Role {
	if role, err := identity.ParseRole(l.findRevocation(peer).GetRole()); err == nil {
		return role
	}
	return l.getUnlistedRole(peer)
}

// OnRevocationChange adds an observer that runs when this server's revocation list changes.
func (l *List) OnRevocationChange(observer func()) {
	l.observers = append(l.observers, observer)
}

// RevokeServer invalidates the certificates of a server that were issued until now, and passes the
// earliest valid issue date to done. After an error, the revocation is only in the copies of the reachable
// servers, which enforce it and keep it until the list can store it.
func (l *List) RevokeServer(name string, done func(validFrom time.Time, err error)) {
	now, previous := l.Overlay.GetRingTime(), l.findRevocation(identity.Identity{Kind: identity.KindServer, Name: name})
	member, _ := l.Overlay.GetMember(wire.ServerID(name)) // A wrong clock may have dated its certificate later.
	revocation := &wire.Revocation{
		Handset: serverEntryPrefix + name, Version: max(previous.GetVersion()+1, uint64(now.UnixMicro())),
		MinIssuedAtS: max(previous.GetMinIssuedAtS(), now.Unix(), member.CertificateIssuedAtS) + 1, RevokedAtMs: now.UnixMilli(),
	}
	entries := []*wire.Revocation{revocation}
	l.announceRevocations(entries)
	l.StoreRevocations(entries, func(err error) { done(time.Unix(revocation.MinIssuedAtS, 0), err) })
}

// announceRevocations gives entries to this server and to every reachable one.
func (l *List) announceRevocations(entries []*wire.Revocation) {
	list := &wire.RevocationList{Revocations: entries}
	l.adoptList(list)
	for _, server := range l.Overlay.ListPeers() {
		l.Overlay.SendProto(server, wire.KindRevocationList, list)
	}
}

// RevokeServersBefore makes this server refuse all server certificates that were issued before validFrom.
func (l *List) RevokeServersBefore(validFrom time.Time) { l.serversValidFrom = validFrom }

// GetServerRevocationVersion returns a number that rises whenever a server is revoked, or zero.
func (l *List) GetServerRevocationVersion() uint64 { return l.serverVersion }

// ConfirmServer is Authorize for a server, with the committed list, because the local copy may be old.
// It needs a majority of the list's range.
func (l *List) ConfirmServer(peer identity.Identity, done func(error)) {
	l.fetchRevocation(state.RevocationRange, serverEntryPrefix+peer.Name, func(err error) {
		done(cmp.Or(err, l.Authorize(peer)))
	})
}

// RefreshRevocation updates a handset's entry of this server's list, which is old just after a restart or
// a partition, from the leader of any range that has a majority. It fails if none of those asked answers.
func (l *List) RefreshRevocation(handset string, done func(error)) {
	rangeIDs := l.selectRefreshRanges()
	pendingCount := len(rangeIDs)
	for _, rangeID := range rangeIDs {
		l.fetchRevocation(rangeID, handset, func(err error) {
			if pendingCount--; pendingCount == 0 || pendingCount > 0 && err == nil {
				pendingCount = -1
				done(err)
			}
		})
	}
}

// selectRefreshRanges prefers ranges whose voters are all alive, because a live voter that has rebooted may not vote.
// A server that has just failed still counts as alive, so it also avoids ranges that all share two voters.
func (l *List) selectRefreshRanges() []wire.RangeID {
	rangeCount := l.Overlay.RangeCount()
	rangeIDs, offset := []wire.RangeID{state.RevocationRange}, l.Env.Random.IntN(rangeCount)
	sharedVoters := l.Overlay.LocateRange(state.RevocationRange).ListVoters()
	var overlapping, degraded []wire.RangeID
	isDown := func(server wire.ID) bool { return !l.Overlay.IsAlive(server) }
	for index := 0; index < rangeCount && len(rangeIDs) < refreshRangeCount; index++ {
		rangeID := wire.RangeID((offset + index) % rangeCount)
		voters := l.Overlay.LocateRange(rangeID).ListVoters()
		isNotVoter := func(server wire.ID) bool { return !slices.Contains(voters, server) }
		switch {
		case rangeID == state.RevocationRange || !l.IsMajorityAlive(voters):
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

func (l *List) fetchRevocation(rangeID wire.RangeID, name string, done func(error)) {
	query := &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Revocation{Revocation: name}}
	l.FetchAnswer(rangeID, query, func(answer *wire.DirectoryAnswer, err error) {
		l.adoptList(&wire.RevocationList{Revocations: answer.Revocations})
		done(err)
	})
}

// GetServersValidFrom returns the argument of RevokeServersBefore. It is zero unless this overlay has replaced another.
func (l *List) GetServersValidFrom() time.Time { return l.serversValidFrom }
