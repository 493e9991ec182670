package pagelink

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/netem"
)

// bottleneck is one direction of a link of 32 kbit/s with an unlimited queue.
type bottleneck struct {
	scheduler *clock.Scheduler
	idleAt    clock.Time
	byteCount int
}

// enqueue returns the time until byteCount more bytes have passed.
func (b *bottleneck) enqueue(byteCount int) time.Duration {
	if b == nil {
		return 0
	}
	b.byteCount += byteCount
	b.idleAt = max(b.idleAt, b.scheduler.Now()).Add(time.Duration(byteCount) * time.Second / 4000)
	return time.Duration(b.idleAt - b.scheduler.Now())
}

// A console opens the paths of its two links while it downloads, so that their first round trips include the queue.
func TestRepairsDoNotFillASlowLink(t *testing.T) {
	const duration, pingInterval, pingSize, fragmentSize = 30 * time.Second, 500 * time.Millisecond, 75, 4096
	const messageBytes = 2 * int(duration/pingInterval) * pingSize
	maxUplinkBytes, maxDownlinkBytes := 0, 0
	for seed := range uint64(200) {
		scheduler, random := clock.NewScheduler(0), rand.New(rand.NewPCG(seed, 1))
		uplink, downlink := &bottleneck{scheduler: scheduler}, &bottleneck{scheduler: scheduler}
		for range 2 {
			gateway, page := newTestLink(scheduler, netem.Profile{Delay: 5 * time.Millisecond}, seed)
			gateway.bottleneck, page.bottleneck = downlink, uplink
			gateway.onDeliver = func(Message) {
				scheduler.AfterFunc(time.Millisecond, func() { gateway.send(Message{Content: make([]byte, pingSize)}) })
			}
			scheduler.AfterFunc(time.Duration(random.IntN(1000))*time.Millisecond, func() {
				gateway.openPath()
				page.openPath()
				repeatTask(scheduler, pingInterval, func() { page.send(Message{Content: make([]byte, pingSize)}) })
			})
		}
		downloadBytes := 0
		for range 3 {
			var timer *clock.Timer
			timer = scheduler.AfterFunc(time.Duration(random.IntN(1500))*time.Millisecond, func() {
				downloadBytes += fragmentSize
				timer.ResetAfter(downlink.enqueue(fragmentSize) + time.Duration(random.IntN(2000))*time.Millisecond)
			})
		}
		runFor(scheduler, duration)
		maxUplinkBytes = max(maxUplinkBytes, uplink.byteCount)
		maxDownlinkBytes = max(maxDownlinkBytes, downlink.byteCount-downloadBytes)
	}
	assert.Less(t, maxUplinkBytes, 4*messageBytes)
	assert.Less(t, maxDownlinkBytes, 4*messageBytes)
}
