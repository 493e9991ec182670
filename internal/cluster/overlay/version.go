package overlay

import (
	"time"

	"ringtalk/internal/base/wire"
)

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

// The cluster version rises once all servers that have not left, reachable or not, have announced a higher protocol
// version. It never falls. A server with a lower version gets no session from then on, so it neither votes, leads nor
// reads a range, whatever its state and its disk.

// departureTimeout is how long a drained server still counts. Its drain ends only once a peer has confirmed that it has
// stored the departure, for which it needs a session.
const departureTimeout = 10 * time.Second

type versionState struct {
	clusterVersion   wire.ProtocolVersion
	versionObservers []func()
}

// ClusterVersion returns the protocol version whose formats this server may send to other servers. It accepts those of its
// own version regardless, because servers learn of an upgrade at different times.
func (o *Overlay) ClusterVersion() wire.ProtocolVersion { return o.clusterVersion }

// OnClusterVersionChange adds an observer that runs inside RaiseClusterVersion.
func (o *Overlay) OnClusterVersionChange(observer func()) {
	o.versionObservers = append(o.versionObservers, observer)
}

// RaiseClusterVersion adopts the cluster version of a peer or of the disk, up to this server's own version.
func (o *Overlay) RaiseClusterVersion(version uint32) {
	if version = min(version, uint32(o.self.ProtocolVersion())); version <= uint32(o.clusterVersion) {
		return
	}
	o.clusterVersion = wire.ProtocolVersion(version)
	o.endpoint.RequireServerVersion(o.clusterVersion)
	for _, observer := range o.versionObservers {
		observer()
	}
}

// updateClusterVersion uses no stored table, whose servers may since have returned to an earlier release.
func (o *Overlay) updateClusterVersion() {
	lowest := o.self.ProtocolVersion()
	if !o.isJoined || lowest == o.clusterVersion {
		return
	}
	for _, entry := range o.ring {
		isDeparting := entry.drainedAt != 0 && o.env.Scheduler.Since(entry.drainedAt) < departureTimeout
		if version := entry.ProtocolVersion(); (entry.State != StateLeft || isDeparting) && version != 0 {
			lowest = min(lowest, version)
		}
	}
	o.RaiseClusterVersion(uint32(lowest))
}
