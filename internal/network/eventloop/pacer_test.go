package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

func TestPacerDelaysOnlyWhileEventsAreFrequent(t *testing.T) {
	p, now := pacer{interval: 2 * time.Millisecond}, clock.Time(1)
	recordWakeUps := func(period time.Duration, datagramCount int) {
		for range 2 * loadWindow / period {
			now = now.Add(period)
			p.recordWakeUp(now, datagramCount)
		}
	}
	recordWakeUps(time.Millisecond, 5)
	require.Equal(t, p.interval, p.computeDelay(now))
	require.LessOrEqual(t, p.limitDeadline(clock.Never), now.Add(loadWindow))

	recordWakeUps(p.interval, 0)
	require.Zero(t, p.computeDelay(now), "empty intervals must end coalescing")

	recordWakeUps(20*time.Millisecond, 1)
	require.Equal(t, clock.Never, p.limitDeadline(clock.Never))
}
