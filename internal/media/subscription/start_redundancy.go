package subscription

// A listener has no reserve for a repair during the first startFrameCount frames of a burst. journal/playout.md has the
// measurements.
const startFrameCount = 7

// AddStartRedundancy extends a batch of one or two frames at the start of a burst by its predecessors. The next datagram
// then repairs a loss without a request. It is not for delegated groups, whose relays lack the bandwidth.
func AddStartRedundancy(span Span) Span {
	if span.End <= startFrameCount && span.End-span.First <= 2 {
		span.First = 0
	}
	return span
}

// HasStartRedundancy reports whether AddStartRedundancy protects the start of the current burst. It does not suffice
// during a planned change, which permits no gap above 200 ms.
func (r *Receiver) HasStartRedundancy() bool {
	return r.isStartRegular && r.buffer.burst.FramesPerDatagram == 1 && !r.route.GetDelegated()
}
