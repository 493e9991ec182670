package clock

import "time"

// peakWindow is the least time for which a Peak remembers a sample. The most is twice that.
const peakWindow = 20 * time.Second

// Peak is the largest of the recent samples of a duration. The zero value has no samples.
type Peak struct {
	previous, current time.Duration
	windowEnd         Time
}

// Observe adds a sample.
func (p *Peak) Observe(now Time, sample time.Duration) {
	p.advanceWindow(now)
	p.current = max(p.current, sample)
}

// Get returns the largest recent sample, or zero.
func (p *Peak) Get(now Time) time.Duration {
	p.advanceWindow(now)
	return max(p.previous, p.current)
}

func (p *Peak) advanceWindow(now Time) {
	switch {
	case now >= p.windowEnd.Add(peakWindow):
		*p = Peak{windowEnd: now.Add(peakWindow)}
	case now >= p.windowEnd:
		*p = Peak{previous: p.current, windowEnd: p.windowEnd.Add(peakWindow)}
	}
}
