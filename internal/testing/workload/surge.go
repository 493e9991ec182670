package workload

import "math"

// findSurgeFactor returns the factor of the press rate at the given time, and when it next changes.
func (t Talk) findSurgeFactor(at Seconds) (factor float64, change Seconds) {
	factor, change = 1, Seconds(math.Inf(1))
	for _, surge := range t.Surges {
		if end := surge.At + surge.Duration; at < surge.At {
			change = min(change, surge.At)
		} else if at < end {
			factor, change = factor*surge.Factor, min(change, end)
		}
	}
	return factor, change
}

// addInterval returns the time of the press that follows one at the given time, if they would be
// interval apart without surges.
func (t Talk) addInterval(at, interval Seconds) Seconds {
	for {
		factor, change := t.findSurgeFactor(at)
		if next := at + interval/Seconds(factor); next < change {
			return next
		}
		at, interval = change, interval-(change-at)*Seconds(factor)
	}
}

// integrateSurgeFactor returns how many seconds without surges have as many presses as duration.
func (t Talk) integrateSurgeFactor(duration Seconds) (integral float64) {
	for at := Seconds(0); at < duration; {
		factor, change := t.findSurgeFactor(at)
		integral += factor * float64(min(change, duration)-at)
		at = change
	}
	return integral
}
