package overlay

import "ringtalk/internal/base/wire"

// A server announces its protocol version in the low byte of its boot ID, as twice the version. Servers of
// version 1 forward and store that field, whereas they would discard a new one; their own boot IDs are odd.

func newBootID(random uint64, version wire.ProtocolVersion) uint64 {
	if version == wire.ProtocolVersion1 {
		return random | 1
	}
	return random<<8 | uint64(version)<<1
}

// ProtocolVersion returns the version that the member announced at its latest start, or zero for a founder
// that has not announced itself.
func (m *Member) ProtocolVersion() wire.ProtocolVersion {
	if m.BootID&1 == 1 {
		return wire.ProtocolVersion1
	}
	return wire.ProtocolVersion(m.BootID) >> 1
}

// ClusterVersion returns the lowest protocol version of all servers that have not left, including those
// that are down, but at least wire.MinProtocolVersion: a server with a lower one must be upgraded before it returns.
// A server uses a format between servers only if ClusterVersion permits it, but accepts it
// regardless, because servers learn of an upgrade at different times. It takes constant amortized time.
func (o *Overlay) ClusterVersion() wire.ProtocolVersion {
	if o.clusterVersion == 0 {
		o.clusterVersion = o.computeClusterVersion()
	}
	return o.clusterVersion
}

func (o *Overlay) computeClusterVersion() wire.ProtocolVersion {
	lowest, isTableComplete := o.self.ProtocolVersion(), o.hasInitialMembers
	for _, entry := range o.ring {
		switch version := entry.ProtocolVersion(); {
		case entry.State == StateLeft:
		case version == 0:
			isTableComplete = false
		default:
			lowest = min(lowest, version)
		}
	}
	if !o.isJoined && !isTableComplete {
		return wire.MinProtocolVersion
	}
	return max(lowest, wire.MinProtocolVersion)
}
