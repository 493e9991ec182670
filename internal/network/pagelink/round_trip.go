package pagelink

const (
	// fixedPointScale keeps the averages in integers, which Go and JavaScript round alike.
	fixedPointScale = 16
	// initialDeviation applies until there are several samples.
	initialDeviation Millis = 10
	// minTimeoutMargin covers the timers and the polling of both ends on a link without jitter.
	minTimeoutMargin Millis = 15
	// A round trip of maxQueueingDelay above the least one shows a queue, which copies would lengthen.
	maxQueueingDelay Millis = 100
	// Above maxUsableRoundTrip no frame arrives within its lifetime. That counts as a queue even if it is the least
	// round trip, because a path can open behind one.
	maxUsableRoundTrip Millis = 800
	// Above maxFastRoundTrip, a repair on this link and a batch of four frames take most of a frame's lifetime. The least
	// round trip must be near it too, because the further datagrams for a slow link would add to a load that delays them.
	maxFastRoundTrip, maxFastLeastRoundTrip Millis = 110, 95
	// An answer after maxRoundTrip may come from a page that was suspended, and does not enter the averages.
	maxRoundTrip Millis = 2000
)

// roundTrip estimates the round trip of the datagram path, without the time for which the peer held its answer.
type roundTrip struct {
	hasSample bool
	// mean and deviation are multiplied by fixedPointScale.
	mean, deviation Millis
	least, latest   Millis
}

func (r *roundTrip) addSample(sample Millis) {
	if r.latest = sample; sample > maxRoundTrip {
		return
	}
	scaled := sample * fixedPointScale
	if !r.hasSample {
		r.hasSample, r.mean, r.deviation, r.least = true, scaled, initialDeviation*fixedPointScale, sample
	}
	r.deviation += (max(scaled-r.mean, r.mean-scaled) - r.deviation) / 8
	r.mean += (scaled - r.mean) / 8
	r.least = min(r.least+1, sample) // The increment follows a move to a slower network.
}

func (r *roundTrip) getMean() Millis { return r.mean / fixedPointScale }

func (r *roundTrip) isSlow() bool {
	return r.getMean() > maxFastRoundTrip && r.least > maxFastLeastRoundTrip
}

// getTimeout is shorter than that of TCP, because a needless first repair costs only one datagram.
func (r *roundTrip) getTimeout() Millis {
	return r.getMean() + max(3*r.deviation/fixedPointScale, minTimeoutMargin)
}

func (r *roundTrip) isQueueing() bool { return r.latest > r.least+maxQueueingDelay || r.isUnusable() }

func (r *roundTrip) isUnusable() bool { return r.latest > maxUsableRoundTrip }
