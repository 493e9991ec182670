package eventloop

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
)

// timerSpacing is the least time between a wake-up and one for a timer, while the loop defers.
const timerSpacing = 4 * time.Millisecond

// deferral decides whether deferrable datagrams wake the loop. They stop doing so once two have
// been read within machine.MaxDeferral; deferring rarer ones would add wake-ups.
type deferral struct {
	polledAt clock.Time
	// readTimes has the times at which the last two deferrable datagrams were read, oldest first.
	readTimes [2]clock.Time
}

// recordPoll notes a poll that ended at now and read deferrableCount deferrable datagrams.
func (d *deferral) recordPoll(now clock.Time, deferrableCount int) {
	d.polledAt = now
	for range min(deferrableCount, len(d.readTimes)) {
		d.readTimes = [2]clock.Time{d.readTimes[1], now}
	}
}

func (d *deferral) isActive() bool {
	return d.readTimes[0] != 0 && d.polledAt.Sub(d.readTimes[0]) < machine.MaxDeferral
}

// adjustDeadline returns when a wait that starts at now must end, given the deadline of the timers.
func (d *deferral) adjustDeadline(now, deadline clock.Time) clock.Time {
	if !d.isActive() || deadline <= now {
		return deadline
	}
	return min(max(deadline, d.polledAt.Add(timerSpacing)), d.polledAt.Add(machine.MaxDeferral))
}
