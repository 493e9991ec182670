package audio

import (
	"slices"
	"time"
)

// Repeating or removing one pitch period changes the duration of speech, but not its pitch.
const (
	// minPitchPeriod and maxPitchPeriod are those of voices of 400 Hz and 67 Hz.
	minPitchPeriod = 2500 * time.Microsecond
	maxPitchPeriod = 15 * time.Millisecond
	// maxMismatch is the greatest difference between two periods, relative to their energy, at which one can be removed
	// inaudibly. It excludes onsets and plosives.
	maxMismatch = 0.3
	// silenceEnergy is the mean squared sample at -45 dBFS. Below it, any part can be removed.
	silenceEnergy = 184 * 184
)

// StretchEnd repeats the last pitch period of samples. It may modify them.
func StretchEnd(samples []int16, sampleRate int) []int16 {
	period, _ := findLastPeriod(samples, sampleRate)
	lastIndex := len(samples) - period
	previous, last := samples[lastIndex-period:lastIndex], samples[lastIndex:]
	return slices.Insert(samples, lastIndex, crossfade(last, previous)...)
}

// CompressEnd merges the last two pitch periods of samples into one, unless they differ audibly. It may modify them.
func CompressEnd(samples []int16, sampleRate int) []int16 {
	period, mismatch := findLastPeriod(samples, sampleRate)
	if mismatch > maxMismatch {
		return samples
	}
	lastIndex := len(samples) - period
	previous, last := samples[lastIndex-period:lastIndex], samples[lastIndex:]
	return append(samples[:lastIndex-period], crossfade(previous, last)...)
}

// findLastPeriod returns the length at which the last two segments of samples are most alike, and their mismatch, from
// 0 for equal ones to 2 for opposite ones. The length is zero if samples are too few.
func findLastPeriod(samples []int16, sampleRate int) (bestPeriod int, bestMismatch float64) {
	countSamples := func(duration time.Duration) int { return int(duration * time.Duration(sampleRate) / time.Second) }
	bestMismatch = 2
	for period := min(countSamples(maxPitchPeriod), len(samples)/2); period >= countSamples(minPitchPeriod); period-- {
		var difference, energy float64
		for index := len(samples) - period; index < len(samples); index++ {
			earlier, later := float64(samples[index-period]), float64(samples[index])
			difference, energy = difference+(earlier-later)*(earlier-later), energy+earlier*earlier+later*later
		}
		if energy <= silenceEnergy*2*float64(period) {
			return period, 0
		}
		if mismatch := difference / energy; mismatch < bestMismatch {
			bestPeriod, bestMismatch = period, mismatch
		}
	}
	return bestPeriod, bestMismatch
}

// crossfade returns a segment that starts like from and ends like to.
func crossfade(from, to []int16) []int16 {
	mixed := make([]int16, len(from))
	for index := range mixed {
		mixed[index] = int16((int(from[index])*(len(mixed)-index) + int(to[index])*index) / len(mixed))
	}
	return mixed
}
