package forwarder

import (
	"time"

	"ringtalk/internal/base/wire"
)

const (
	// maxRampLoad is the share of a capacity up to which bursts may start with single frames. Those cost three times
	// what admission reserves, and a surge admits many before the load shows it.
	maxRampLoad = 0.08
	// maxPageRampLoad applies to a page in a group without fan-out servers. Its ramp ends after half as many frames, and
	// the connections of idle pages alone exceed maxRampLoad.
	maxPageRampLoad = 0.3
)

// needsLargeBatches reports whether a datagram per frame of talker and subscriber might overload this server or its link.
func (t *stream) needsLargeBatches(talker *subscriber) bool {
	maxLoad := maxRampLoad
	if talker.isLocal() && len(t.layout.fanoutServers) == 0 {
		maxLoad = maxPageRampLoad
	}
	linkTime := time.Duration(len(t.subscribers)) * t.service.load.GetLinkInterval()
	return linkTime.Seconds() > maxRampLoad*wire.FrameDuration.Seconds() || t.service.load.Stats().Load > maxLoad
}
