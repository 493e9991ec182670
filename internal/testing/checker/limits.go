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
	// maxRemovalDelay is how long a removed member may still listen and talk.
	maxRemovalDelay = 5 * second
	// maxAlarmDistribution is the time from a server to every dispatcher (P6).
	maxAlarmDistribution = second
	// maxAlarmDelay adds a second for the alarm to reach a server.
	maxAlarmDelay = maxAlarmDistribution + second
	// maxOverloadRecovery is the time from the end of an overload's cause to normal service (P9).
	maxOverloadRecovery = 30 * second
	// minPlayedPercent is the share of a burst's frames below which a listener has missed it.
	minPlayedPercent = 99
)

// The checker's own parameters, for which the promises give no value.
const (
	// recoveryAllowance is how long after its end a fault still counts as a cause.
	recoveryAllowance = 5 * second
	// electionAllowance is how long replicas may need to serve again once a majority is connected.
	electionAllowance = 2 * second
	// maxPacketLoss is the audio that one burst may lose without a failure. Random packet loss can
	// defeat any number of copies, so the limit cannot be zero; it is that of a planned change.
	maxPacketLoss = maxPlannedGap
	// minLeaseOutage is the shortest disconnection, allowances included, that may end a lease.
	minLeaseOutage = 1500 * millisecond
	// maxBurstExcess is how far a handset that does not stop by itself may exceed the maximum burst.
	maxBurstExcess = 5 * second
	// maxCancellationDelay is how long a request may stay queued after its handset has given it up.
	maxCancellationDelay = 60 * second
	// minUnansweredWait is how long a user must have waited before a cancelled press that has no
	// acknowledgement counts as unanswered.
	minUnansweredWait = second
	// silentHolderTimeout is how long the floor may stay taken after its holder went offline.
	silentHolderTimeout = 4 * second
	// maxSamplesPerRule and maxMissSamples bound the examples in a report. Counts are not bounded.
	maxSamplesPerRule = 10
	maxMissSamples    = 50
)
