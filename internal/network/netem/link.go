// Package netem is a seeded model of an impaired link. The load generator applies it to real
// sockets and the simulator to simulated ones, so that both see the same network.
package netem

import (
	"math/rand/v2"
	"time"
)

// Profile describes one direction of a link. The zero value is a perfect link.
type Profile struct {
	Delay time.Duration
	// Jitter is the maximum of a uniformly distributed extra delay. It reorders packets.
	Jitter time.Duration
	// LossPercent is the long-run share of packets lost. 100 blocks the link.
	LossPercent float64
	// LossBurst is the mean number of consecutive packets lost. Up to 1, losses are independent.
	LossBurst        float64
	DuplicatePercent float64
}

// Delivery is the outcome of one transmission: Count copies arrive, copy i after Delays[i].
type Delivery struct {
	Count  int
	Delays [2]time.Duration
}

// AddDelay returns d with every copy later by delay.
func (d Delivery) AddDelay(delay time.Duration) Delivery {
	for index := range d.Count {
		d.Delays[index] += delay
	}
	return d
}

// Link is the state of one direction of a link. The zero value is a perfect link.
// It is not safe for concurrent use.
type Link struct {
	// Profile may be replaced between transmissions.
	Profile Profile
	// Blocked drops every packet.
	Blocked bool

	random      rand.PCG
	inLossBurst bool
}

// NewLink returns a link whose behavior is determined by profile and seed.
func NewLink(profile Profile, seed uint64) *Link {
	link := &Link{Profile: profile}
	link.random.Seed(seed, seed*0x9e3779b97f4a7c15)
	return link
}

// Transmit returns the outcome for the next packet. The caller adds any delay between sites.
func (l *Link) Transmit() Delivery {
	if l.Blocked || l.sampleLoss() {
		return Delivery{}
	}
	delivery := Delivery{Count: 1}
	if l.sampleBernoulli(l.Profile.DuplicatePercent / 100) {
		delivery.Count = 2
	}
	for index := range delivery.Count {
		delivery.Delays[index] = l.Profile.Delay + time.Duration(l.sampleUniform()*float64(l.Profile.Jitter))
	}
	return delivery
}

// sampleLoss steps a two-state (Gilbert) chain whose stationary loss rate is LossPercent and whose
// mean stay in the lossy state is LossBurst packets.
func (l *Link) sampleLoss() bool {
	lossRate, burstLength := l.Profile.LossPercent/100, l.Profile.LossBurst
	switch {
	case burstLength*(1-lossRate) <= 1: // Independent losses already form bursts this long.
		l.inLossBurst = l.sampleBernoulli(lossRate)
	case l.inLossBurst:
		l.inLossBurst = !l.sampleBernoulli(1 / burstLength)
	default:
		l.inLossBurst = l.sampleBernoulli(lossRate / (1 - lossRate) / burstLength)
	}
	return l.inLossBurst
}

func (l *Link) sampleBernoulli(probability float64) bool {
	return probability > 0 && l.sampleUniform() < probability
}

// sampleUniform returns a value in [0, 1).
func (l *Link) sampleUniform() float64 { return float64(l.random.Uint64()>>11) / (1 << 53) }
