package drain

import (
	"fmt"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/status"
)

// cancelDrainIfUpgraded is for a member whose last record has less than the cluster version. A drained server does not
// limit that version, so the ranges may hold formats that it cannot apply. Nor does it announce its upgrade.
func (s *Service) cancelDrainIfUpgraded(member overlay.Member, cancel func(), done func(status.Server, error)) {
	s.Status.FetchServer(member.Name, func(server status.Server, err error) {
		switch version, required := server.ProtocolVersion, s.Overlay.ClusterVersion(); {
		case err != nil:
			done(server, err)
		case !server.IsReachable:
			done(server, fmt.Errorf("server %s does not answer", member.Name))
		case version < required:
			done(server, newRefusal(apierror.CodeConflict,
				"server %s has protocol version %d, and the others use %d; upgrade it before it returns", member.Name, version, required))
		default:
			cancel()
		}
	})
}
