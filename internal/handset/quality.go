package handset

import (
	"slices"

	"ringtalk/internal/base/quality"
	"ringtalk/internal/base/wire"
)

// qualityReporter implements registration.Reporter. See journal/call-quality.md.
type qualityReporter struct {
	handset *Handset
	// counters has what no interval contains yet.
	counters quality.Counters
	pending  []*wire.QualityInterval
	// receivedCount and missingCount are the endpoint's datagram counts that the intervals cover.
	receivedCount uint64
	missingCount  int64
}

// EndInterval implements registration.Reporter.
func (r *qualityReporter) EndInterval(server wire.ID) {
	h := r.handset
	isForServer := func(interval *wire.QualityInterval) bool { return wire.ParseID(interval.Server) == server }
	if slices.ContainsFunc(r.pending, isForServer) && !h.isClosed {
		return
	}
	// A reordered datagram decrements DatagramsMissing.
	traffic := h.endpoint.Stats()
	missingCount := max(traffic.DatagramsMissing, r.missingCount)
	r.counters[quality.DatagramsReceived] = traffic.DatagramsReceived - r.receivedCount
	r.counters[quality.DatagramsMissing] = uint64(missingCount - r.missingCount)
	r.receivedCount, r.missingCount = traffic.DatagramsReceived, missingCount
	if len(r.pending) == quality.MaxPendingIntervals {
		r.pending = slices.Delete(r.pending, 0, 1)
	}
	r.pending = append(r.pending, &wire.QualityInterval{
		Id: h.config.Instance + uint64(h.env.Scheduler.Now()), Server: server.Bytes(),
		Counts: slices.Clone(r.counters[:]),
	})
	r.counters = quality.Counters{}
}

// BuildReport implements registration.Reporter.
func (r *qualityReporter) BuildReport() *wire.QualityReport {
	return &wire.QualityReport{Site: r.handset.config.Site, UsesTunnel: r.handset.usesTunnel, Intervals: r.pending}
}

// RemoveIntervals implements registration.Reporter.
func (r *qualityReporter) RemoveIntervals(ids []uint64) {
	r.pending = slices.DeleteFunc(r.pending, func(sent *wire.QualityInterval) bool {
		return slices.Contains(ids, sent.Id)
	})
}

func (r *qualityReporter) countBurst(isMissed bool) {
	r.counters[quality.Bursts]++
	if isMissed {
		r.counters[quality.MissedBursts]++
	}
}

// countPressEvent omits the grant of a press that was queued, or that another gateway had begun to transmit.
func (r *qualityReporter) countPressEvent(p *press, event Event) {
	switch {
	case event.Type == EventGranted && p.position == 0 && p.firstSequence == 0 && !p.isEmergency():
		r.counters.ObserveDuration(quality.PressToGrant, p.call.getTime().Sub(p.phaseStart))
	case event.Type == EventRefused && (event.Reason == ReasonNoQuorum || event.Reason == ReasonOverloaded):
		r.counters[quality.FailedPresses]++
	}
}

// SetUsesTunnel sets whether the handset reaches a server through a tunnel, which also suspends relaying.
func (h *Handset) SetUsesTunnel(usesTunnel bool) {
	h.usesTunnel = usesTunnel
	h.SuspendRelay(usesTunnel)
}
