package page

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/network/pagelink"
	"ringtalk/internal/testing/knownissue"
)

// pagesProfile is the network of workloads/pages.json.
var pagesProfile = netem.Profile{Delay: 33 * time.Millisecond, Jitter: 20 * time.Millisecond, LossPercent: 1, LossBurst: 2}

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
}

func startModelLink(scheduler *clock.Scheduler, profile netem.Profile, seed uint64) (gateway, page *modelEnd) {
	gateway = &modelEnd{scheduler: scheduler, link: netem.NewLink(profile, 2*seed)}
	page = &modelEnd{scheduler: scheduler, link: netem.NewLink(profile, 2*seed+1), peer: gateway, slots: &pagelink.SlotQueue{}}
	gateway.Stream, page.Stream = pagelink.NewStream(pagelink.GatewayRole, gateway), pagelink.NewStream(pagelink.PageRole, page)
	gateway.peer, gateway.timer = page, scheduler.NewTimer(gateway.advanceStream)
	schedulePeriodically(scheduler, client.FrameDuration, page.advanceStream)
	schedulePeriodically(scheduler, time.Duration(pagelink.SlotInterval.ConvertToTime()), func() {
		if !page.slots.IsEmpty() {
			page.transmitDatagram(page.slots.Take())
		}
	})
	gateway.OpenPath(gateway.readMillis())
	page.OpenPath(page.readMillis())
	gateway.advanceStream()
	return gateway, page
}

func schedulePeriodically(scheduler *clock.Scheduler, interval time.Duration, task func()) {
	scheduler.AfterFunc(interval, func() {
		schedulePeriodically(scheduler, interval, task)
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
func (*modelEnd) AllowsRepeatedRepair() bool         { return true }

// measureMaxGap returns the longest time between the starts of two frames, while a page talks for 10 s to one in another
// site. It models the gateways as a fixed batch size and delay, and omits the standby.
func measureMaxGap(profile netem.Profile, seed uint64) (maxGap time.Duration) {
	const (
		framesPerBatch, frameSize = 3, 90
		siteDelay, frameLifetime  = 15 * time.Millisecond, 390 * time.Millisecond
		burstStart, burstEnd      = 2 * time.Second, 12 * time.Second
	)
	scheduler := clock.NewScheduler(0)
	talkerGateway, talker := startModelLink(scheduler, profile, 2*seed)
	listenerGateway, listener := startModelLink(scheduler, profile, 2*seed+1)
	scheduler.AfterFunc(burstStart, func() {
		schedulePeriodically(scheduler, client.FrameDuration, func() {
			content := make([]byte, frameSize)
			binary.BigEndian.PutUint64(content, uint64(scheduler.Now()))
			talker.Queue(pagelink.Message{IsBinary: true, Content: content})
			talker.advanceStream()
		})
	})
	var waitingFrames [][]byte
	talkerGateway.onMessage = func(content []byte) {
		if waitingFrames = append(waitingFrames, slices.Clone(content)); len(waitingFrames) < framesPerBatch {
			return
		}
		batch := waitingFrames
		waitingFrames = nil
		scheduler.AfterFunc(siteDelay, func() {
			for _, frame := range batch {
				listenerGateway.Queue(pagelink.Message{IsBinary: true, Content: frame})
			}
			listenerGateway.AnnounceNext(pagelink.ConvertToMillis(scheduler.Now().Add(framesPerBatch * client.FrameDuration)))
			listenerGateway.advanceStream()
		})
	}
	buffer := jitterBuffer{spread: new(linkSpread(initialSpread))}
	var previousStart client.Time
	var sequence uint32
	listener.onMessage = func(content []byte) {
		now := client.Time(scheduler.Now())
		for len(buffer.queue) > 0 && buffer.computeStart() <= now {
			start := buffer.computeStart()
			if _, isPlayed := buffer.startFrame(start); isPlayed {
				maxGap, previousStart = max(maxGap, start.Sub(cmp.Or(previousStart, start))), start
			}
		}
		if expiry := client.Time(binary.BigEndian.Uint64(content)).Add(frameLifetime); now < expiry {
			buffer.addFrame(bufferedFrame{Frame: client.Frame{Sequence: sequence}, arrival: now, expiry: expiry})
		}
		sequence++
	}
	for scheduler.Now() < clock.Time(burstEnd) {
		scheduler.Advance(scheduler.NextDeadline())
	}
	return maxGap
}

// P4 forbids such a gap during a planned change, whatever its cause. These are the failing seeds of 1 to 54,000. A change
// of the link's datagrams moves the losses, so search that range again before you close the issue.
func TestPacketLossAloneCausesNoGapAbove200Milliseconds(t *testing.T) {
	const gapLimit = 200 * time.Millisecond
	losslessProfile := pagesProfile
	losslessProfile.LossPercent = 0
	var gaps []time.Duration
	for _, seed := range []uint64{6745, 12835, 21514, 23823} {
		losslessGap := measureMaxGap(losslessProfile, seed)
		require.Positive(t, losslessGap)
		require.Less(t, losslessGap, gapLimit/2)
		gaps = append(gaps, measureMaxGap(pagesProfile, seed))
	}
	knownissue.ExpectFailure(t, "gateway-3", func(t knownissue.T) { assert.LessOrEqual(t, slices.Max(gaps), gapLimit, gaps) })
}
