package generator

import (
	"time"

	"ringtalk/client"
)

// minQuietSeconds is how long after its last frame or press a handset starts to count as idle.
const minQuietSeconds = 2

// IdleTraffic adds up the seconds in which single handsets were idle, and their datagrams.
type IdleTraffic struct {
	Seconds   int64 `json:"seconds"`
	Datagrams int64 `json:"datagrams"`
}

// Add adds other to t.
func (t *IdleTraffic) Add(other IdleTraffic) {
	t.Seconds += other.Seconds
	t.Datagrams += other.Datagrams
}

// trafficMeter measures one handset second by second.
type trafficMeter struct {
	// datagramCount covers both directions in the current second.
	datagramCount int64
	quietSeconds  int
	// relayedBytes is the instance's counter a second ago, and peakRelayRate its largest increase.
	relayedBytes, peakRelayRate uint64
}

func (s *shard) startTrafficMeters(start client.Time) {
	s.startTicker(start, time.Second, func(client.Time) {
		for _, handset := range s.handsets {
			handset.measureTraffic()
		}
	})
}

func (h *simulatedHandset) measureTraffic() {
	meter := &h.traffic
	if h.state != stateOnline {
		meter.quietSeconds = 0
		return
	}
	if h.user.HasOpenPress() {
		meter.quietSeconds = 0
	}
	if meter.quietSeconds++; meter.quietSeconds > minQuietSeconds {
		h.shard.idleTraffic.Add(IdleTraffic{Seconds: 1, Datagrams: meter.datagramCount})
	}
	meter.datagramCount = 0
	if h.plan.CanRelay && h.udp != nil {
		total := h.udp.Stats().RelayBytesSent
		meter.peakRelayRate, meter.relayedBytes = max(meter.peakRelayRate, total-meter.relayedBytes), total
	}
}
