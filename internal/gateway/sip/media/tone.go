package media

import (
	"math"
	"time"
)

const (
	toneSegmentSamples = 3 * narrowbandFrameSamples
	toneAmplitude      = 6000
)

// Tone is a sequence of 60 ms segments, each given by its frequency in Hz. Zero is silence.
type Tone []float64

// The tones that report floor events to a phone. Every segment has a whole number of periods.
var (
	ToneGranted = Tone{900, 1200}
	ToneQueued  = Tone{600, 0, 600}
	ToneRefused = Tone{400, 400, 400, 400, 400}
	ToneRevoked = Tone{1200, 900, 600}
)

// Duration returns how long t plays.
func (t Tone) Duration() time.Duration {
	return time.Duration(len(t)*toneSegmentSamples) * time.Second / narrowbandRate
}

func (t Tone) synthesizeSamples() []int16 {
	samples := make([]int16, 0, len(t)*toneSegmentSamples)
	for _, frequency := range t {
		for index := range toneSegmentSamples {
			samples = append(samples, int16(toneAmplitude*math.Sin(2*math.Pi*frequency*float64(index)/narrowbandRate)))
		}
	}
	return samples
}
