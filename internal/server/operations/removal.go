package operations

import (
	"fmt"
	"time"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
)

// RemoveServer revokes a server's certificates and removes it from the ring. It passes the earliest valid
// issue date of a new one to done. Unless isForced, it refuses a server that is in service or unknown.
func (s *Service) RemoveServer(name string, isForced bool, done func(validFrom time.Time, err error)) {
	member, err := s.findServer(name)
	if err != nil && isForced {
		s.Directory.RevokeServer(name, func(validFrom time.Time) { done(validFrom, nil) })
		return
	} else if err != nil {
		done(time.Time{}, err)
		return
	}
	reportMethod.call(s, member.ID, false, func(result report, err error) {
		switch {
		case err == nil && !isForced && result.Server.State != overlay.StateLeft.String():
			done(time.Time{}, newRefusal(directory.CodeConflict, "server %s is running; drain it instead", name))
		case member.ID == s.Overlay.SelfID():
			// This is no refusal, so that the client tries its next server.
			done(time.Time{}, fmt.Errorf("server %s cannot remove itself; send the request to another server", name))
		default:
			// Once it is revoked, the server cannot refute its removal.
			s.Directory.RevokeServer(name, func(validFrom time.Time) {
				done(validFrom, s.Overlay.RemoveMember(member.ID))
			})
		}
	})
}
