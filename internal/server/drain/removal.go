package drain

import (
	"fmt"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/status"
)

// serverStatusMethod asks a peer for its view of the named server.
const serverStatusMethod method.Name[string, status.Server] = "server_status"

// revokedMemberDelay lets the server that has revoked a member announce the removal first.
const revokedMemberDelay = 2 * time.Second

// watchRevokedMembers removes each member that has announced itself with a revoked certificate, as it can through a
// peer that has missed the revocation.
func (s *Service) watchRevokedMembers() {
	isRevoked := func(member overlay.Member) bool {
		return member.State != overlay.StateLeft && s.Status.HasRevokedCertificate(member)
	}
	timer := s.env.Scheduler.NewTimer(func() {
		for _, member := range s.Overlay.Members() {
			if isRevoked(member) && s.Overlay.RemoveMember(member.ID) == nil {
				s.env.Logger.Warn("removing a server whose keys are revoked", "peer", member.Name)
			}
		}
	})
	scheduleCheck := func() { timer.ResetIfEarlier(s.env.Scheduler.Now().Add(revokedMemberDelay)) }
	s.Directory.OnRevocationChange(scheduleCheck)
	s.Overlay.OnMemberChange(func(id wire.ID) {
		if member, _ := s.Overlay.GetMember(id); isRevoked(member) {
			scheduleCheck()
		}
	})
}

// RemoveServer revokes a server's certificates and removes it from the ring. It passes the earliest valid
// issue date of a new one to done. Unless isForced, it refuses a server that is in service or unknown.
// It changes nothing once isAbandoned returns true, since the server may have new certificates by then.
func (s *Service) RemoveServer(name string, isForced bool, isAbandoned func() bool, done func(validFrom time.Time, err error)) {
	member, err := s.Methods.FindServer(name)
	if err != nil && isForced && !isAbandoned() {
		s.revokeServer(name, func() error { return nil }, done)
		return
	} else if err != nil {
		done(time.Time{}, err)
		return
	}
	s.checkRemovable(member, isForced, func(err error) {
		switch {
		case err != nil:
			done(time.Time{}, err)
		case isAbandoned():
			done(time.Time{}, fmt.Errorf("the request for the removal of server %s has ended", name))
		case member.ID == s.Overlay.SelfID():
			// This is no refusal, so that the client tries its next server.
			done(time.Time{}, fmt.Errorf("server %s cannot remove itself; send the request to another server", name))
		case s.Overlay.Self().State == overlay.StateLeft:
			// Its own removal may be in progress, and a revoked server cannot pass on what it has done.
			done(time.Time{}, fmt.Errorf("server %s is drained; send the request to another server", s.Overlay.Self().Name))
		default:
			// Once it is revoked, the server cannot refute its removal.
			s.revokeServer(name, func() error { return s.Overlay.RemoveMember(member.ID) }, done)
		}
	})
}

// revokeServer runs removeMember after the revocation. It succeeds once range 0 or, without a majority, this
// server's disk has the revocation.
func (s *Service) revokeServer(name string, removeMember func() error, done func(time.Time, error)) {
	s.Directory.RevokeServer(name, func(validFrom time.Time, storeErr error) {
		if err := removeMember(); err != nil || storeErr == nil || s.SaveRevocations == nil {
			done(validFrom, err)
			return
		}
		s.SaveRevocations(func(err error) {
			if err != nil {
				err = fmt.Errorf("the revocation of %s is not stored, and may not outlast a restart: %s; %w",
					name, storeErr.Error(), err)
			}
			done(validFrom, err)
		})
	})
}

// checkRemovable refuses a member that is in service according to this server or to any peer. If they are no
// majority, the member's silence proves nothing, and the result is majority.ErrPartialView.
func (s *Service) checkRemovable(member overlay.Member, isForced bool, done func(error)) {
	if isForced {
		done(nil)
		return
	}
	witnesses := append(s.Overlay.ListPeers(), s.Overlay.SelfID())
	serverStatusMethod.CallAll(s.Methods, witnesses, member.Name, func(views map[wire.ID]status.Server) {
		hasLeft := false // member.State may predate the cancellation of a drain.
		for _, view := range views {
			if view.IsInService() {
				done(NewRunningServerError(member.Name))
				return
			}
			hasLeft = hasLeft || view.IsReachable
		}
		if hasLeft {
			done(nil)
			return
		}
		tally := majority.NewTally(s.Overlay)
		for witness := range views {
			if witness != s.Overlay.SelfID() {
				tally.AddServer(witness)
			}
		}
		done(tally.CheckMajority())
	})
}

// NewRunningServerError returns the refusal to remove a server that is in service.
func NewRunningServerError(name string) error {
	return newRefusal(apierror.CodeConflict, "server %s is running; drain it instead", name)
}
