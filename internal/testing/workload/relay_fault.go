package workload

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A faulty relay holds a message for a time that may or may not exceed the lifetime of its frames.
const (
	minRelayDelay = 100 * time.Millisecond
	maxRelayDelay = 2 * time.Second
)

// RelayFilter handles one message that a relay should forward unchanged.
type RelayFilter = func(message []byte, forward func([]byte))

// NewRelayFilter returns the behavior of a relay under ActionRelayDrop, ActionRelayDelay, ActionRelayReplay
// or ActionRelayAlter. callAfter runs a function inside the relay's machine.
func NewRelayFilter(action Action, random *rand.Rand, callAfter func(time.Duration, func())) RelayFilter {
	return func(message []byte, forward func([]byte)) {
		retained := slices.Clone(message)
		switch action {
		case ActionRelayReplay:
			forward(message)
			fallthrough
		case ActionRelayDelay:
			delay := minRelayDelay + time.Duration(random.Int64N(int64(maxRelayDelay-minRelayDelay)+1))
			callAfter(delay, func() { forward(retained) })
		case ActionRelayAlter:
			retained[random.IntN(len(retained))] ^= 1 << random.IntN(8)
			forward(retained)
		}
	}
}
