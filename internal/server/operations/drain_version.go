package operations

import (
	"fmt"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
)

// cancelDrainIfUpgraded is for a member whose last record has less than the cluster version. A drained server does not
// limit that version, so the ranges may hold formats that it cannot apply. Nor does it announce its upgrade.
func (s *Service) cancelDrainIfUpgraded(member overlay.Member, done func(ServerStatus, error)) {
	s.FetchServerStatus(member.Name, func(status ServerStatus, err error) {
		switch version, required := status.ProtocolVersion, s.Overlay.ClusterVersion(); {
		case err != nil:
			done(status, err)
		case !status.IsReachable:
			done(status, fmt.Errorf("server %s does not answer", member.Name))
		case version < required:
			done(status, newRefusal(directory.CodeConflict,
				"server %s has protocol version %d, and the others use %d; upgrade it before it returns", member.Name, version, required))
		default:
			drainMethod.call(s, member.ID, false, done)
		}
	})
}
