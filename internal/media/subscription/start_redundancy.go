package subscription

// A listener has no reserve for a repair during the first frames of a burst. journal/playout.md has the measurements.
const (
	maxRedundantSequence = 6
	redundantFrameCount  = 4
)

// AddStartRedundancy extends a single frame at the start of a burst by its predecessors. The next datagram then
// repairs a loss without a request. It is not for delegated groups, whose relays lack the bandwidth.
func AddStartRedundancy(span Span) Span {
	if span.End == span.First+1 && span.First <= maxRedundantSequence {
		span.First -= min(span.First, redundantFrameCount)
	}
	return span
}

// HasStartRedundancy reports whether AddStartRedundancy applies to the current burst.
func (r *Receiver) HasStartRedundancy() bool {
	return r.buffer.burst.FramesPerDatagram == 1 && !r.route.GetDelegated()
}
