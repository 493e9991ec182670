package pagelink

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/netem"
)

const (
	pageTickInterval = 20 * time.Millisecond
	// expeditedSize selects the messages for which an end calls Expedite.
	expeditedSize = 7
)

var cellularProfile = netem.Profile{
	Delay: 33 * time.Millisecond, Jitter: 20 * time.Millisecond, LossPercent: 2, LossBurst: 2,
}

// testEnd is one end of a simulated link, with its outgoing paths.
type testEnd struct {
	stream    *Stream
	scheduler *clock.Scheduler
	peer      *testEnd
	link      *netem.Link
	// socketDelay applies to the next messages on the WebSocket, which arrive in order.
	socketDelay     time.Duration
	socketArrivalAt clock.Time
	// bottleneck is nil for unlimited bandwidth.
	bottleneck *bottleneck
	// timer is that of a gateway. A page has a tick, and slots.
	timer           *clock.Timer
	slots           SlotQueue
	hasHalfTheSlots bool

	onDeliver                         func(Message)
	datagramCount, socketMessageCount int
	refusesRepeatedRepairs            bool
	// record is called with each input before the stream gets it, and with each output.
	record func(operation string, content []byte, isBinary bool)
}

func newTestLink(scheduler *clock.Scheduler, profile netem.Profile, seed uint64) (gateway, page *testEnd) {
	newEnd := func(role Role, seed uint64) *testEnd {
		end := &testEnd{scheduler: scheduler, link: netem.NewLink(profile, seed), socketDelay: profile.Delay}
		end.stream, end.onDeliver, end.record = NewStream(role, end), func(Message) {}, func(string, []byte, bool) {}
		return end
	}
	gateway, page = newEnd(GatewayRole, 2*seed), newEnd(PageRole, 2*seed+1)
	gateway.peer, page.peer, gateway.timer = page, gateway, scheduler.NewTimer(gateway.advance)
	repeatTask(scheduler, pageTickInterval, page.advance)
	slotCount := 0
	repeatTask(scheduler, time.Duration(SlotInterval.ConvertToTime()), func() {
		if slotCount++; !page.slots.IsEmpty() && (!page.hasHalfTheSlots || slotCount%2 == 0) {
			page.record("take", nil, false)
			payload := page.slots.Take()
			page.record("slot", payload, true)
			page.transmit(payload)
		}
	})
	return gateway, page
}

func repeatTask(scheduler *clock.Scheduler, interval time.Duration, task func()) {
	var timer *clock.Timer
	timer = scheduler.AfterFunc(interval, func() {
		timer.ResetAfter(interval)
		task()
	})
}

func runFor(scheduler *clock.Scheduler, duration time.Duration) {
	end := scheduler.Now().Add(duration)
	for scheduler.NextDeadline() < end {
		scheduler.Advance(scheduler.NextDeadline())
	}
	scheduler.Advance(end)
}

func (e *testEnd) readMillis() Millis { return ConvertToMillis(e.scheduler.Now()) }

func (e *testEnd) openPath() {
	e.record("open", nil, false)
	e.stream.OpenPath(e.readMillis())
	e.advance()
}

func (e *testEnd) send(messages ...Message) {
	for _, message := range messages {
		e.record("queue", message.Content, message.IsBinary)
		if e.stream.Queue(message); len(message.Content) == expeditedSize {
			e.record("expedite", nil, false)
			e.stream.Expedite()
		}
	}
	e.record("flush", nil, false)
	e.stream.Flush(e.readMillis())
	e.advance()
}

func (e *testEnd) advance() {
	e.record("advance", nil, false)
	if e.stream.Advance(e.readMillis()); e.timer != nil && e.stream.NextDeadline() != Never {
		e.timer.ResetAt(e.stream.NextDeadline().ConvertToTime())
	}
}

func (e *testEnd) WriteSocket(message Message) {
	e.record("write", message.Content, message.IsBinary)
	e.socketMessageCount++
	message.Content = slices.Clone(message.Content)
	e.socketArrivalAt = max(e.socketArrivalAt+1, e.scheduler.Now().Add(e.socketDelay+e.bottleneck.enqueue(len(message.Content))))
	e.scheduler.NewTimer(func() {
		e.peer.record("socket", message.Content, message.IsBinary)
		e.peer.stream.ReceiveSocketMessage(message)
	}).ResetAt(e.socketArrivalAt)
}

func (e *testEnd) SendDatagram(datagram []byte) {
	if e.record("send", datagram, true); e.timer == nil {
		e.slots.Add(datagram)
	} else {
		e.transmit(slices.Clone(datagram))
	}
}

func (e *testEnd) transmit(datagram []byte) {
	if e.datagramCount++; len(datagram) > MaxDatagramSize {
		panic(fmt.Sprintf("a datagram has %d bytes", len(datagram)))
	}
	delivery, queueingDelay := e.link.Transmit(), e.bottleneck.enqueue(len(datagram))
	for _, delay := range delivery.Delays[:delivery.Count] {
		e.scheduler.AfterFunc(queueingDelay+delay, func() { e.peer.receiveDatagram(datagram) })
	}
}

func (e *testEnd) receiveDatagram(datagram []byte) {
	e.record("datagram", datagram, true)
	e.stream.ReceiveDatagram(e.readMillis(), datagram)
	e.advance()
}

func (e *testEnd) Deliver(message Message) {
	e.record("deliver", message.Content, message.IsBinary)
	e.onDeliver(message)
}

func (e *testEnd) AllowsRepeatedRepair() bool { return !e.refusesRepeatedRepairs }

func (e *testEnd) AllowsPrecaution() bool { return !e.refusesRepeatedRepairs }

func startTestLink(t *testing.T, scheduler *clock.Scheduler, profile netem.Profile) (gateway, page *testEnd) {
	gateway, page = newTestLink(scheduler, profile, 1)
	gateway.openPath()
	page.openPath()
	runFor(scheduler, 2*time.Second)
	require.True(t, gateway.stream.UsesDatagrams() && page.stream.UsesDatagrams())
	return gateway, page
}

// runRandomSteps sends random messages under random faults, and checks that each end gets exactly the other's.
func runRandomSteps(t *testing.T, gateway, page *testEnd, random *rand.Rand, stepCount, maxSize int) {
	ends, expected := []*testEnd{gateway, page}, map[*testEnd][]Message{}
	for _, end := range ends {
		end.onDeliver = func(message Message) {
			require.NotEmpty(t, expected[end])
			require.Equal(t, expected[end][0], message)
			expected[end] = expected[end][1:]
		}
		end.scheduler.AfterFunc(time.Duration(random.IntN(500))*time.Millisecond, end.openPath)
	}
	for step := range stepCount {
		switch end := ends[random.IntN(2)]; random.IntN(50) {
		case 0:
			end.link.Blocked = random.IntN(2) == 0
			end.scheduler.AfterFunc(time.Duration(random.IntN(900))*time.Millisecond, func() { end.link.Blocked = false })
		case 1:
			end.socketDelay = time.Duration(random.IntN(900)) * time.Millisecond
		case 2:
			end.link.Profile.Delay = time.Duration(random.IntN(13)*random.IntN(13)) * time.Millisecond
		case 3:
			end.record("fallBack", nil, false)
			end.stream.FallBack(end.readMillis())
			end.advance()
		default:
			var messages []Message
			for range 1 + random.IntN(8)/7*random.IntN(8) {
				size := random.IntN(20) + random.IntN(30)/29*random.IntN(maxSize)
				messages = append(messages, Message{random.IntN(2) == 0, bytes.Repeat([]byte{'a' + byte(step%26)}, size)})
			}
			if end == gateway {
				end.stream.AnnounceNext(Millis(min(random.IntN(4), 1)) * (end.readMillis() + Millis(random.IntN(100))))
			}
			expected[end.peer] = append(expected[end.peer], messages...)
			end.send(messages...)
			runFor(end.scheduler, time.Duration(random.IntN(60))*time.Millisecond)
		}
	}
	runFor(gateway.scheduler, 5*time.Second)
	require.Empty(t, slices.Concat(expected[gateway], expected[page]))
}

func TestMessagesArriveOnceAndInOrderUnderRandomFaults(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			profile := cellularProfile
			profile.LossPercent, profile.DuplicatePercent = float64(seed%30), 5
			gateway, page := newTestLink(clock.NewScheduler(clock.Time(63*time.Second)), profile, seed)
			runRandomSteps(t, gateway, page, rand.New(rand.NewPCG(seed, 1)), 600, []int{1100, 1300, 30_000}[seed%3])
		})
	}
}

// measureDelays sends batches of frames, and returns the sorted delay of each frame.
func measureDelays(sender *testEnd, framesPerBatch int, duration time.Duration) (delays []time.Duration) {
	const frameSize, frameDuration = 90, 20 * time.Millisecond
	scheduler := sender.scheduler
	sender.peer.onDeliver = func(frame Message) {
		delays = append(delays, scheduler.Since(clock.Time(binary.BigEndian.Uint64(frame.Content))))
	}
	for end := scheduler.Now().Add(duration); scheduler.Now() < end; {
		content := binary.BigEndian.AppendUint64(make([]byte, 0, frameSize), uint64(scheduler.Now()))
		if sender.timer != nil {
			sender.stream.AnnounceNext(ConvertToMillis(scheduler.Now().Add(time.Duration(framesPerBatch) * frameDuration)))
		}
		sender.send(slices.Repeat([]Message{{true, content[:frameSize]}}, framesPerBatch)...)
		runFor(scheduler, time.Duration(framesPerBatch)*frameDuration)
	}
	runFor(scheduler, 5*time.Second)
	slices.Sort(delays)
	return delays
}

func TestLossesAreRepairedInTimeWithoutTheSocket(t *testing.T) {
	gateway, page := startTestLink(t, clock.NewScheduler(0), cellularProfile)
	gateway.socketDelay, page.socketDelay = time.Second, time.Second
	downlink := measureDelays(gateway, 4, time.Hour)
	require.Less(t, downlink[len(downlink)-len(downlink)/10_000], 220*time.Millisecond)
	require.Less(t, gateway.datagramCount, len(downlink)/4*3/2, "repairs add less than half")
	uplink := measureDelays(page, 1, 20*time.Minute)
	require.Less(t, uplink[len(uplink)-len(uplink)/1000], 130*time.Millisecond)
}

func TestTalkersFramesCarryItsReportsOfOverdueMessages(t *testing.T) {
	gateway, page := startTestLink(t, clock.NewScheduler(0), cellularProfile)
	gateway.socketDelay, page.socketDelay = time.Second, time.Second
	repeatTask(page.scheduler, pageTickInterval, func() { page.send(Message{true, make([]byte, 90)}) })
	downlink := measureDelays(gateway, 4, 10*time.Minute)
	require.Less(t, downlink[len(downlink)-len(downlink)/1000], 220*time.Millisecond)
}

func TestTalkerBuildsNoQueueInABrowserThatIgnoresThePacketTime(t *testing.T) {
	_, page := startTestLink(t, clock.NewScheduler(0), cellularProfile)
	page.hasHalfTheSlots = true
	delays := measureDelays(page, 1, time.Minute)
	require.Less(t, delays[len(delays)*9/10], cellularProfile.Delay+cellularProfile.Jitter+pageTickInterval)
}

func TestCopiesOfABacklogDoNotDelayATalkersNextFrames(t *testing.T) {
	_, page := startTestLink(t, clock.NewScheduler(0), netem.Profile{Delay: 33 * time.Millisecond})
	page.send(slices.Repeat([]Message{{true, make([]byte, 90)}}, 15)...)
	runFor(page.scheduler, 20*time.Millisecond)
	delays := measureDelays(page, 1, time.Second)
	require.LessOrEqual(t, delays[len(delays)-15-1], page.link.Profile.Delay+pageTickInterval)
}

func TestTalkersBacklogNeedsNoRepairAfterAnotherUrgentMessage(t *testing.T) {
	gateway, page := startTestLink(t, clock.NewScheduler(0), netem.Profile{Delay: 33 * time.Millisecond})
	page.send(Message{Content: make([]byte, expeditedSize)})
	runFor(page.scheduler, 200*time.Millisecond)
	page.link.Blocked = true
	page.scheduler.AfterFunc(15*time.Millisecond, func() { page.link.Blocked = false })
	page.send(slices.Repeat([]Message{{true, make([]byte, 90)}}, 12)...)
	for range 4 {
		runFor(page.scheduler, pageTickInterval)
		page.send(Message{true, make([]byte, 90)})
	}
	require.Greater(t, gateway.stream.receiver.receivedCount, int64(12))
}

func TestLinkIsSlowBecauseOfItsDistanceAndNotItsLoad(t *testing.T) {
	var distant, loaded roundTrip
	for index := range Millis(100) {
		distant.addSample(105 + index%3*15)
		loaded.addSample(85 + index%3*45)
	}
	require.True(t, distant.isSlow())
	require.False(t, loaded.isSlow())
}

func TestCleanLinkSendsOneDatagramPerBatchAndKeepsItsSocketInUse(t *testing.T) {
	gateway, page := startTestLink(t, clock.NewScheduler(0), netem.Profile{Delay: 33 * time.Millisecond})
	gateway.datagramCount, page.datagramCount = 0, 0
	batchCount := len(measureDelays(gateway, 4, time.Minute)) / 4
	require.InDelta(t, batchCount+coldCopyCount-1, gateway.datagramCount, probeCount+1, "the last announcement is wrong")
	require.InDelta(t, batchCount/5, page.datagramCount, maxReportCount+2, "every fifth batch is acknowledged")
	require.Equal(t, 3, gateway.socketMessageCount)
	require.GreaterOrEqual(t, gateway.stream.cleanFlushCount, GatewayRole.cleanFlushCount, "the redundancy has stopped")
}

func TestSenderWithoutBudgetRepairsOnceAndThenUsesTheSocket(t *testing.T) {
	gateway, page := startTestLink(t, clock.NewScheduler(0), netem.Profile{Delay: 33 * time.Millisecond})
	gateway.datagramCount, gateway.link.Blocked, gateway.refusesRepeatedRepairs = 0, true, true
	gateway.send(Message{true, []byte("frame")})
	runFor(gateway.scheduler, 200*time.Millisecond)
	require.Equal(t, coldCopyCount+1, gateway.datagramCount)
	runFor(gateway.scheduler, time.Minute)
	require.EqualValues(t, 1, page.stream.receiver.receivedCount)
	require.Less(t, gateway.datagramCount, coldCopyCount+11)
	require.Equal(t, Never, gateway.stream.NextDeadline(), "a dead path is not tested for ever")
}

func TestFirstUrgentMessageOfAStandbyNeedsNoRepair(t *testing.T) {
	gateway, page := startTestLink(t, clock.NewScheduler(0), netem.Profile{Delay: 33 * time.Millisecond})
	gateway.onDeliver = func(Message) {
		gateway.scheduler.AfterFunc(0, func() {
			gateway.record = func(operation string, _ []byte, _ bool) {
				gateway.link.Blocked = operation != "send" || gateway.datagramCount < 2
			}
			gateway.datagramCount = 0
			gateway.send(Message{true, []byte("backlog")})
		})
	}
	page.link.Blocked = true
	page.scheduler.AfterFunc(15*time.Millisecond, func() { page.link.Blocked = false })
	page.send(Message{Content: make([]byte, expeditedSize)})
	runFor(page.scheduler, 100*time.Millisecond)
	require.EqualValues(t, 1, page.stream.receiver.receivedCount)
}

func FuzzReceiveDatagram(f *testing.F) {
	f.Add(appendMessage(header{flags: 0xff, receivedCount: 1, firstIndex: 1}.appendTo(nil), Message{true, []byte("a")}))
	f.Add(header{receivedCount: maxIndex, firstIndex: maxIndex}.appendTo(nil))
	f.Add(bytes.Repeat([]byte{0xff}, 80))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		gateway, _ := startTestLink(t, clock.NewScheduler(0), netem.Profile{})
		gateway.send(Message{Content: []byte("a")}, Message{Content: []byte("b")})
		gateway.receiveDatagram(datagram)
		runFor(gateway.scheduler, time.Second)
		require.Empty(t, gateway.stream.entries)
	})
}

func TestRequestedCopiesApplyToOneFlush(t *testing.T) {
	gateway, page := startTestLink(t, clock.NewScheduler(0), netem.Profile{Delay: cellularProfile.Delay})
	deliveredCount := 0
	page.onDeliver = func(Message) { deliveredCount++ }
	countDatagrams := func() int {
		initialCount := gateway.datagramCount
		gateway.send(Message{true, make([]byte, 90)})
		return gateway.datagramCount - initialCount
	}
	require.Equal(t, []int{coldCopyCount, 1}, []int{countDatagrams(), countDatagrams()})
	gateway.stream.RequestCopies()
	require.Equal(t, []int{coldCopyCount, 1}, []int{countDatagrams(), countDatagrams()})
	runFor(gateway.scheduler, time.Second)
	require.Equal(t, 4, deliveredCount)
}

func TestMessagesBehindAGapAreBounded(t *testing.T) {
	gateway, _ := startTestLink(t, clock.NewScheduler(0), netem.Profile{})
	for index := range int64(1000) {
		datagram := header{firstIndex: 1 + index}.appendTo(nil)
		gateway.receiveDatagram(appendMessage(datagram, Message{true, make([]byte, 1000)}))
	}
	require.Len(t, gateway.stream.receiver.early, maxEarlyBytes/1000)
}
