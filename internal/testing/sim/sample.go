package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// sampleDuration returns a uniformly distributed duration from minimum to maximum.
func sampleDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}

// sampleElement returns one of candidates, which must not be empty.
func sampleElement[T any](random *rand.Rand, candidates ...T) T {
	return candidates[random.IntN(len(candidates))]
}

// sampleElements returns up to count distinct candidates.
func sampleElements[T any](random *rand.Rand, candidates []T, count int) []T {
	shuffled := slices.Clone(candidates)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:min(count, len(shuffled))]
}

// selectElements returns the elements that satisfy predicate.
func selectElements[T any](elements []T, predicate func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return !predicate(element) })
}
