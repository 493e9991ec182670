package page

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/network/pagelink"
)

var (
	// pagesProfile is the network of workloads/pages.json.
	pagesProfile = netem.Profile{Delay: 33 * time.Millisecond, Jitter: 20 * time.Millisecond, LossPercent: 1, LossBurst: 2}
	lossyProfile = netem.Profile{Delay: 40 * time.Millisecond, Jitter: 28 * time.Millisecond, LossPercent: 2, LossBurst: 2.5}
)

// modelEnd is one end of a page's link in simulated time.
type modelEnd struct {
	*pagelink.Stream
	scheduler *clock.Scheduler
	peer      *modelEnd
	link      *netem.Link
	// slots is nil at a gateway, and timer at a page.
	slots     *pagelink.SlotQueue
	timer     *clock.Timer
	onMessage func(content []byte)
	sentCount int
}

func startModelLink(scheduler *clock.Scheduler, profile netem.Profile, seed uint64) (gateway, page *modelEnd) {
	const loopDelay = 5 * time.Millisecond // Real processes add this much in each direction.
	profile.Delay += loopDelay
	gateway = &modelEnd{scheduler: scheduler, link: netem.NewLink(profile, 2*seed)}
	page = &modelEnd{scheduler: scheduler, link: netem.NewLink(profile, 2*seed+1), peer: gateway, slots: &pagelink.SlotQueue{}}
	gateway.Stream, page.Stream = pagelink.NewStream(pagelink.GatewayRole, gateway), pagelink.NewStream(pagelink.PageRole, page)
	gateway.peer, gateway.timer = page, scheduler.NewTimer(gateway.advanceStream)
	random := rand.New(rand.NewPCG(seed, 0))
	schedulePeriodically(scheduler, random, client.FrameDuration, page.advanceStream)
	schedulePeriodically(scheduler, random, time.Duration(pagelink.SlotInterval.ConvertToTime()), func() {
		if !page.slots.IsEmpty() {
			page.transmitDatagram(page.slots.Take())
		}
	})
	gateway.OpenPath(gateway.readMillis())
	page.OpenPath(page.readMillis())
	gateway.advanceStream()
	return gateway, page
}

func schedulePeriodically(scheduler *clock.Scheduler, random *rand.Rand, interval time.Duration, task func()) {
	var timer *clock.Timer
	timer = scheduler.AfterFunc(time.Duration(random.Int64N(int64(interval))), func() {
		timer.ResetAfter(interval)
		task()
	})
}

func (e *modelEnd) readMillis() pagelink.Millis { return pagelink.ConvertToMillis(e.scheduler.Now()) }

func (e *modelEnd) advanceStream() {
	e.Flush(e.readMillis())
	if e.Advance(e.readMillis()); e.timer != nil && e.NextDeadline() != pagelink.Never {
		e.timer.ResetAt(e.NextDeadline().ConvertToTime())
	}
}

func (e *modelEnd) transmitDatagram(datagram []byte) {
	e.sentCount++
	datagram, delivery := slices.Clone(datagram), e.link.Transmit()
	for _, delay := range delivery.Delays[:delivery.Count] {
		e.scheduler.AfterFunc(delay, func() {
			e.peer.ReceiveDatagram(e.readMillis(), datagram)
			e.peer.advanceStream()
		})
	}
}

func (e *modelEnd) SendDatagram(datagram []byte) {
	if e.slots == nil {
		e.transmitDatagram(datagram)
	} else {
		e.slots.Add(datagram)
	}
}

// WriteSocket loses nothing, which favors the page.
func (e *modelEnd) WriteSocket(message pagelink.Message) {
	message.Content = slices.Clone(message.Content)
	e.scheduler.AfterFunc(e.link.Profile.Delay, func() { e.peer.ReceiveSocketMessage(message) })
}

func (e *modelEnd) Deliver(message pagelink.Message) { e.onMessage(message.Content) }
func (*modelEnd) AllowsPrecaution() bool             { return true }
func (*modelEnd) AllowsRepeatedRepair() bool         { return true }

// modelResult describes the bursts of one listener.
type modelResult struct {
	missedCount, longGapCount, pauseCount, datagramCount int
	maxGap                                               time.Duration
}

const (
	modelBurstCount, modelFrameCount = 10, 200
	modelFrameSize                   = 90
)

// runModel lets a page talk to one in another site. It models the gateways as a batch size and a delay, and omits the standby.
func runModel(talkerProfile, listenerProfile netem.Profile, framesPerBatch int, seed uint64) (result modelResult) {
	const (
		siteDelay, frameLifetime = 15 * time.Millisecond, 393 * time.Millisecond
		keepaliveDelay, maxGap   = 95 * time.Millisecond, 200 * time.Millisecond
	)
	scheduler := clock.NewScheduler(0)
	runFor := func(duration time.Duration) {
		end := scheduler.Now().Add(duration)
		for scheduler.NextDeadline() < end {
			scheduler.Advance(scheduler.NextDeadline())
		}
		scheduler.Advance(end)
	}
	talkerGateway, talker := startModelLink(scheduler, talkerProfile, 2*seed)
	listenerGateway, listener := startModelLink(scheduler, listenerProfile, 2*seed+1)
	readExpiry := func(frame []byte) clock.Time { return clock.Time(binary.BigEndian.Uint64(frame)).Add(frameLifetime) }
	var keepaliveTimer *clock.Timer
	keepaliveTimer = scheduler.NewTimer(func() {
		listenerGateway.Queue(pagelink.Message{Content: []byte("keepalive")})
		listenerGateway.AnnounceNext(0)
		listenerGateway.advanceStream()
		keepaliveTimer.ResetAfter(40 * time.Millisecond)
	})
	var waitingFrames [][]byte
	var receivedCount int
	flushTimer := scheduler.NewTimer(func() {
		batch, isLast := waitingFrames, receivedCount%modelFrameCount == 0
		waitingFrames = nil
		scheduler.AfterFunc(siteDelay, func() {
			for _, frame := range batch {
				listenerGateway.Queue(pagelink.Message{IsBinary: true, Content: frame})
				listenerGateway.SetDeadline(pagelink.ConvertToMillis(readExpiry(frame).Add(-client.FrameDuration)))
			}
			listenerGateway.AnnounceNext(pagelink.ConvertToMillis(scheduler.Now().Add(time.Duration(min(len(batch), 4)) * client.FrameDuration)))
			if keepaliveTimer.ResetAfter(keepaliveDelay); isLast {
				keepaliveTimer.Stop()
				listenerGateway.AnnounceNext(0)
				listenerGateway.RequestCopies()
			}
			listenerGateway.advanceStream()
		})
	})
	talkerGateway.onMessage = func(content []byte) {
		waitingFrames, receivedCount = append(waitingFrames, slices.Clone(content)), receivedCount+1
		if len(waitingFrames) >= framesPerBatch || receivedCount%modelFrameCount <= 1 {
			flushTimer.ResetAt(scheduler.Now())
		}
		flushTimer.ResetIfEarlier(scheduler.Now().Add(time.Duration(framesPerBatch)*client.FrameDuration - client.FrameDuration/2))
	}
	spread := linkSpread(initialSpread)
	var buffer jitterBuffer
	var previousStart client.Time
	var playedCount, arrivedCount int
	playFrames := func() {
		for len(buffer.queue) > 0 && buffer.computeStart() <= client.Time(scheduler.Now()) {
			start := buffer.computeStart()
			if _, isPlayed := buffer.startFrame(start); isPlayed {
				gap := start.Sub(cmp.Or(previousStart, start))
				if gap > maxGap {
					result.longGapCount++
				}
				if gap > 45*time.Millisecond {
					result.pauseCount++
				}
				result.maxGap, previousStart, playedCount = max(result.maxGap, gap), start, playedCount+1
			}
		}
	}
	listener.onMessage = func(content []byte) {
		if len(content) != modelFrameSize {
			return
		}
		now := client.Time(scheduler.Now())
		playFrames()
		if expiry := client.Time(readExpiry(content)); now < expiry {
			buffer.addFrame(bufferedFrame{Frame: client.Frame{Sequence: uint32(arrivedCount)}, arrival: now, expiry: expiry})
		}
		if arrivedCount++; arrivedCount == modelFrameCount {
			buffer.end(now)
		}
	}
	runFor(2 * time.Second)
	for range modelBurstCount {
		buffer, previousStart, playedCount, arrivedCount = jitterBuffer{spread: &spread}, 0, 0, 0
		for range modelFrameCount {
			content := make([]byte, modelFrameSize)
			binary.BigEndian.PutUint64(content, uint64(scheduler.Now()))
			talker.Queue(pagelink.Message{IsBinary: true, Content: content})
			talker.advanceStream()
			runFor(client.FrameDuration)
		}
		runFor(1203 * time.Millisecond)
		// That is stricter than the limit of 1%, since most bursts are shorter.
		if playFrames(); playedCount < modelFrameCount-1 {
			result.missedCount++
		}
	}
	result.datagramCount = listenerGateway.sentCount + listener.sentCount
	return result
}

// P4 forbids a gap above 200 ms during a planned change, whatever its cause.
func TestPacketLossAloneCausesNoLongGapAndFewMisses(t *testing.T) {
	const seedCount = 300
	remoteProfile := lossyProfile
	remoteProfile.Delay += 13 * time.Millisecond
	for name, link := range map[string]struct {
		talker, listener         netem.Profile
		framesPerBatch           int
		maxMissedShare           float64
		maxDatagramCountPerFrame float64
	}{
		"1% loss":                                {pagesProfile, pagesProfile, 4, 0.0005, 0.44},
		"2% loss, and a gateway in another site": {lossyProfile, remoteProfile, 3, 0.005, 1.4},
		"2% loss":                                {lossyProfile, lossyProfile, 3, 0.0005, 0.65},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var missedCount, datagramCount int
			for seed := range uint64(seedCount) {
				result := runModel(link.talker, link.listener, link.framesPerBatch, seed)
				assert.LessOrEqual(t, result.maxGap, 200*time.Millisecond, "seed %d", seed)
				missedCount, datagramCount = missedCount+result.missedCount, datagramCount+result.datagramCount
			}
			const burstCount = seedCount * modelBurstCount
			assert.LessOrEqual(t, float64(missedCount)/burstCount, link.maxMissedShare)
			assert.LessOrEqual(t, float64(datagramCount)/burstCount/modelFrameCount, link.maxDatagramCountPerFrame)
		})
	}
}
