package path

import "time"

// delaySampleWindow is the inverse of the weight of a new sample.
const delaySampleWindow = 8

// Delay is the distribution of a delay: its moving mean and mean deviation. The zero value has no
// samples.
type Delay struct {
	mean, deviation time.Duration
	sampleCount     int
}

// Restart lets the next samples replace the mean. If there has been none, the distribution is that
// of mean and deviation until then.
func (d *Delay) Restart(mean, deviation time.Duration) {
	if d.mean == 0 {
		d.mean, d.deviation = mean, deviation
	}
	d.sampleCount = 0
}

// Observe adds a sample.
func (d *Delay) Observe(sample time.Duration) {
	difference := sample - d.mean
	if d.sampleCount > 0 {
		d.deviation += (difference.Abs() - d.deviation) / (2 * delaySampleWindow)
	}
	d.sampleCount = min(d.sampleCount+1, delaySampleWindow)
	d.mean += difference / time.Duration(d.sampleCount)
}

// Mean returns the moving mean.
func (d *Delay) Mean() time.Duration { return d.mean }

// Deviation returns the mean deviation.
func (d *Delay) Deviation() time.Duration { return d.deviation }

// UpperBound returns a delay that few samples exceed.
func (d *Delay) UpperBound() time.Duration { return d.mean + 3*d.deviation }
