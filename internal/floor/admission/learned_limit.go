package admission

import (
	"time"

	"ringtalk/internal/base/clock"
)

// Without a symptom, a learned limit grows slowly per sample, and fast after symptomMemory. It ends at maxLimitRatio
// times the traffic.
const (
	slowLimitGrowth, fastLimitGrowth = 1.003, 1.015
	symptomMemory                    = 15 * time.Second
	maxLimitRatio                    = 4
)

// learnedLimit is a rate that only a symptom of overload reveals, and that only further traffic can test.
type learnedLimit struct {
	// rate is zero for no limit.
	rate      float64
	loweredAt clock.Time
}

func (l *learnedLimit) lowerLimit(now clock.Time, rate float64) {
	l.rate, l.loweredAt = selectLimit(l.rate, rate), now
}

func (l *learnedLimit) isRecent(now clock.Time) bool { return now.Sub(l.loweredAt) < symptomMemory }

// growLimit runs for each sample without the symptom.
func (l *learnedLimit) growLimit(now clock.Time, trafficRate float64) {
	switch {
	case l.isRecent(now):
		l.rate *= slowLimitGrowth
	case l.rate < maxLimitRatio*trafficRate:
		l.rate *= fastLimitGrowth
	default:
		l.rate = 0
	}
}
