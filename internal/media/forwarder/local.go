package forwarder

import (
	"bytes"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/feed"
	"ringtalk/internal/media/playout"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// A local subscriber is the handset of a page on this server's own gateway. It subscribes and is authorized like any
// other, but has this server as its only parent in every group, and gets its frames through a feed.Output. The stream
// puts them in order once for all of its local subscribers.

// maxPageDelay is the longest time that a frame is assumed to need from this server to a page.
const maxPageDelay = 60 * time.Millisecond

// localOutput is one event loop of the gateway.
type localOutput struct {
	deliver feed.Output
	// listeners is a buffer of localFeed.deliver.
	listeners []feed.Listener
}

// AddLocalOutput makes the handsets that subscribe with key as their wire.Subscribe.FeedKey local subscribers.
// key must be random, secret and not zero.
func (s *Service) AddLocalOutput(key uint64, deliver feed.Output) {
	s.localOutputs[key], s.codec.TrustsServerClocks = &localOutput{deliver: deliver}, true
}

// RemoveLocalOutput ends the effect of AddLocalOutput on further subscriptions.
func (s *Service) RemoveLocalOutput(key uint64) { delete(s.localOutputs, key) }

func (c *subscriber) isLocal() bool { return c.output != nil }

// localFeed implements playout.Output for the local subscribers of one stream.
type localFeed struct {
	stream      *stream
	player      *playout.Player
	subscribers []*subscriber
	// pending has the frames that the player has released since the latest delivery. They alias the stream's buffer.
	pending feed.Delivery
	// flushTimer delivers the frames that the player's own timer has released.
	flushTimer *clock.Timer
	// paced calls flush when the server's link has room. The gateway sends each page one datagram per delivery.
	paced *transport.PacedOutput
	// isPlaying lasts from StartBurst to EndBurst, and isStarting until the first delivery.
	isPlaying, isStarting bool
	// outputs is a buffer of deliver.
	outputs []*localOutput
}

func (t *stream) addLocalSubscriber(child *subscriber) {
	if t.local == nil {
		scheduler := t.service.env.Scheduler
		t.local = &localFeed{stream: t}
		t.local.flushTimer = scheduler.NewTimer(t.local.requestFlush)
		t.local.paced = t.service.endpoint.NewPacedOutput(t.local.flush)
		t.local.player = playout.NewGatewayPlayer(scheduler, &t.buffer, maxPageDelay, t.local)
		t.local.advance()
	}
	t.local.subscribers = append(t.local.subscribers, child)
}

func (t *stream) removeLocalSubscriber(child *subscriber) {
	f := t.local
	index := slices.Index(f.subscribers, child)
	if f.subscribers = slices.Delete(f.subscribers, index, index+1); len(f.subscribers) == 0 {
		f.player.Close()
		f.flushTimer.Stop()
		f.paced.Cancel()
		t.local = nil
	}
}

// advance runs after each insertion into the stream's buffer.
func (f *localFeed) advance() {
	f.player.Advance()
	f.requestFlush()
}

func (f *localFeed) requestFlush() {
	f.flushTimer.Stop()
	if frames := f.pending.Batch.Frames; len(frames) > 0 && !f.paced.TrySend(len(f.subscribers)) {
		for index := range frames { // The next burst may overwrite the stream's buffer meanwhile.
			frames[index].Payload = bytes.Clone(frames[index].Payload)
		}
	}
}

// StartBurst implements playout.Output.
func (f *localFeed) StartBurst(burst *wire.FrameBatch) {
	batch := &f.pending.Batch
	talker, frames := batch.Talker[:0], batch.Frames[:0]
	talker, *batch = append(talker, burst.Talker...), *burst
	batch.Flags, batch.Talker, batch.Frames = burst.Flags&wire.BatchIsOrder, talker, frames
	f.isPlaying, f.isStarting = true, true
}

// PlayFrame implements playout.Output.
func (f *localFeed) PlayFrame(_ uint64, frame *subscription.Slot) {
	f.continueAt(frame.Sequence)
	f.pending.Batch.Frames = append(f.pending.Batch.Frames, frame.Frame)
	f.flushTimer.ResetIfEarlier(0)
}

// continueAt makes sequence the end of the pending frames.
func (f *localFeed) continueAt(sequence uint32) {
	if batch := &f.pending.Batch; len(batch.Frames) == 0 || batch.EndSequence() != sequence {
		f.flush()
		batch.FirstSequence = sequence
	}
}

// EndBurst implements playout.Output.
func (f *localFeed) EndBurst(_ uint64, frameCount int) {
	if frameCount > 0 {
		f.continueAt(uint32(frameCount))
		f.pending.Batch.Flags |= wire.BatchEndsBurst
	}
	f.deliver(feed.KindLastFrames, f.subscribers, true)
	f.isPlaying = false
}

func (f *localFeed) flush() {
	if len(f.pending.Batch.Frames) > 0 {
		f.pending.Batch.FramesPerDatagram = f.stream.buffer.Burst().FramesPerDatagram
		f.deliver(feed.KindFrames, f.subscribers, f.isStarting)
		f.isStarting = false
	}
	f.flushTimer.Stop()
}

// sendBacklog gives child the frames that the others have and that can still play.
func (f *localFeed) sendBacklog(child *subscriber) {
	t, batch, released := f.stream, &f.pending.Batch, f.player.History()
	if f.flush(); released.Token != batch.Token {
		return
	}
	hasSent, recipients := false, []*subscriber{child}
	findFrame := func(sequence uint32) *subscription.Slot { return t.buffer.FindPlayable(t.getTime(), sequence) }
	flags := batch.Flags
	batch.Flags &^= wire.BatchEndsBurst
	for frame := findFrame(0); frame != nil && frame.Sequence < released.NextSequence; {
		if len(batch.Frames) == 0 {
			batch.FirstSequence = frame.Sequence
		}
		batch.Frames = append(batch.Frames, frame.Frame)
		frame = findFrame(frame.Sequence + 1)
		if frame == nil || frame.Sequence != batch.EndSequence() || frame.Sequence >= released.NextSequence {
			f.deliver(feed.KindFrames, recipients, true)
			hasSent = true
		}
	}
	if batch.Flags = flags; hasSent && !f.isPlaying {
		batch.FirstSequence = t.buffer.NextSequence()
		f.deliver(feed.KindLastFrames, recipients, true)
	}
}

// announceGrant tells the gateway that the floor is about to be granted.
func (f *localFeed) announceGrant() {
	f.flush()
	f.pending.Batch.Group = f.stream.group
	f.deliver(feed.KindImminentGrant, f.subscribers, false)
}

// deliver passes the pending frames, once per event loop, to those of recipients whose authorization is in force.
func (f *localFeed) deliver(kind feed.Kind, recipients []*subscriber, includesStandbys bool) {
	var listenerCount int
	for _, child := range recipients {
		isStandby := child.mode == subscription.ModeStandby
		if child.mode == subscription.ModeNone || isStandby && !includesStandbys {
			continue
		}
		if !isStandby && len(f.pending.Batch.Frames) > 0 && !child.tryRecordDelivery(f.pending.Batch.Token) {
			continue
		}
		if len(child.output.listeners) == 0 {
			f.outputs = append(f.outputs, child.output)
		}
		listener := feed.Listener{Index: child.feedIndex, IsStandby: isStandby}
		child.output.listeners = append(child.output.listeners, listener)
		if !isStandby && child.id != f.stream.burst.talker {
			listenerCount++
		}
	}
	for _, output := range f.outputs {
		f.pending.Kind, f.pending.Listeners = kind, output.listeners
		output.deliver(&f.pending)
		output.listeners = output.listeners[:0]
	}
	f.stream.service.endpoint.AnnounceExternalDatagrams(listenerCount)
	f.stream.countSentFrames(uint64(listenerCount * len(f.pending.Batch.Frames)))
	f.outputs, f.pending.Batch.Frames = f.outputs[:0], f.pending.Batch.Frames[:0]
}

// needsEveryBatch is false for a local standby. While a stream has only those, it takes only the starts of bursts.
func (t *stream) needsEveryBatch(child *subscriber) bool {
	return t.needsUpstream(child) && (!child.isLocal() || child.requestedMode != subscription.ModeStandby)
}

// reachesAllListeners reports whether the frames that the local replica accepts need no other replica. A talker
// with other parents decides that itself, from the same facts.
func (t *stream) reachesAllListeners() bool {
	return t.estimateWarmUp() == 0 && slices.ContainsFunc(t.layout.replicas, t.service.isSelf) && !t.isIsolated(isolationPollCount)
}
