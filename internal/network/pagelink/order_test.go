package pagelink

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/clock"
)

// A frame is held up if its first copy arrives in time, but an earlier message does not.
func TestLostDatagramsRarelyHoldUpALaterFramePastItsDeadline(t *testing.T) {
	const maxDelay = 220 * time.Millisecond
	for _, link := range []struct {
		name      string
		lossBurst float64
		outage    time.Duration
	}{
		{"runs of 2", 2, 0}, {"runs of 8", 8, 0},
		{"outages of 200 ms", 2, 200 * time.Millisecond}, {"outages of 500 ms", 2, 500 * time.Millisecond},
	} {
		scheduler := clock.NewScheduler(0)
		gateway, page := startTestLink(t, scheduler, cellularProfile)
		gateway.socketDelay, gateway.link.Profile.LossBurst = 600*time.Millisecond, link.lossBurst
		if link.outage > 0 {
			repeatTask(scheduler, 10_007*time.Millisecond, func() {
				gateway.link.Blocked = true
				scheduler.AfterFunc(link.outage, func() { gateway.link.Blocked = false })
			})
		}
		timelyBatches := map[clock.Time]bool{}
		page.record = func(operation string, datagram []byte, _ bool) {
			if operation != "datagram" {
				return
			}
			for _, messages, _ := parseHeader(datagram); len(messages) > 0; {
				var frame Message
				frame, messages, _ = parseMessage(messages)
				if sentAt := clock.Time(binary.BigEndian.Uint64(frame.Content)); scheduler.Since(sentAt) <= maxDelay {
					timelyBatches[sentAt] = true
				}
			}
		}
		delays := measureDelays(gateway, 4, 20*time.Minute)
		lateCount := 0
		for delays[len(delays)-1-lateCount] > maxDelay {
			lateCount++
		}
		heldUpCount := lateCount - (len(delays) - 4*len(timelyBatches))
		t.Logf("%s: %d of %d frames are late, %d of them held up", link.name, lateCount, len(delays), heldUpCount)
		assert.LessOrEqual(t, heldUpCount, lateCount/10, link.name)
	}
}
