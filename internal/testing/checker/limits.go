package checker

import (
	"math"

	"ringtalk/internal/testing/history"
)

const (
	millisecond history.Time = 1000
	second                   = 1000 * millisecond
	// never is the time of an event that did not occur. Adding a limit to it does not overflow.
	never history.Time = math.MaxInt64 / 4
)

// The limits that the promises and the benchmark contract state.
const (
	frameDuration = 20 * millisecond
	// maxFailureLoss is the audio that one failure may cost one listener (P3).
	maxFailureLoss = second
	// maxPlannedGap is the longest playout gap that a planned change may cause (P4).
	maxPlannedGap = 200 * millisecond
	// answerTimeout is the time within which a press must be answered (P5).
	answerTimeout = 2 * second
	// joinAllowance is how long after joining or coming online a member is expected to hear bursts.
	joinAllowance = second
	// minPlayedPercent is the share of a burst's frames below which a listener has missed it.
	minPlayedPercent = 99
)

// The checker's own parameters, for which the promises give no value.
const (
	// recoveryAllowance is how long after its end a fault still counts as a cause.
	recoveryAllowance = 5 * second
	// minUnansweredWait is how long a user must have waited before a cancelled press that has no
	// acknowledgement counts as unanswered.
	minUnansweredWait = second
	// silentHolderTimeout is how long the floor may stay taken after its holder went offline.
	silentHolderTimeout = 4 * second
	// maxSamplesPerRule and maxMissSamples bound the examples in a report. Counts are not bounded.
	maxSamplesPerRule = 10
	maxMissSamples    = 50
)
