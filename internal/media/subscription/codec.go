package subscription

import (
	"cmp"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// maxBatchBodySize is the space for the talker's name and the frames, such that a batch fits one
// datagram even inside a relay bundle.
const maxBatchBodySize = transport.MaxUnfragmentedSize - wire.MaxRelayBundleOverhead - wire.BatchHeaderSize

// maxTrustedRoundTrip covers two sites. The midpoint of such a session's clock bounds is wrong by at most half of it.
const maxTrustedRoundTrip = 50 * time.Millisecond

// Codec converts between media messages and batches without allocating. A node needs only one;
// each result is valid until the next call of the same method. The zero value is ready for use.
type Codec struct {
	// TrustsServerClocks omits the suspected bias of a server within maxTrustedRoundTrip. For 30 s after a handshake,
	// one late wake-up makes the distance between two sites count as a queue, which ages frames by 18 ms per hop.
	// A server with pages sets it, because they need that time for repairs, and keep a margin of their own. Other
	// servers gained nothing in the simulator (journal/browser-gateway.md).
	TrustsServerClocks bool

	batch   wire.FrameBatch
	message []byte
}

// Decode parses a batch whose times are on the clock of sender's peer, and converts them to the
// local clock. The expiry moves earlier by the uncertainty of the clock offset, and the capture
// time by its suspected bias.
func (c *Codec) Decode(now clock.Time, sender *transport.Session, message []byte) (*wire.FrameBatch, error) {
	if err := c.batch.Parse(message); err != nil {
		return nil, err
	}
	if len(c.batch.Frames) == 0 {
		return &c.batch, nil
	}
	peerTime := c.batch.Frames[0].Capture
	localTime, uncertainty := sender.ConvertPeerTime(peerTime)
	offset, bias := localTime.Sub(peerTime), sender.EstimateReceiveBias()
	if bias > 0 && c.TrustsServerClocks && sender.Peer().IsServer() && 2*uncertainty <= maxTrustedRoundTrip {
		bias = 0
	}
	for index := range c.batch.Frames {
		frame := &c.batch.Frames[index]
		frame.Capture = min(frame.Capture.Add(offset-bias), now)
		frame.Expiry = frame.Expiry.Add(offset - uncertainty - clock.MaxDrift(frame.Expiry.Sub(peerTime)))
	}
	return &c.batch, nil
}

// Encode returns the message of batch.
func (c *Codec) Encode(batch *wire.FrameBatch) []byte {
	c.message = batch.Append(c.message[:0])
	return c.message
}

// EncodeOptions modifies the batches of EncodeSpan.
type EncodeOptions struct {
	Flags wire.BatchFlags
	// AddedAge moves the capture times earlier, but not the expiries.
	AddedAge time.Duration
	// MaxExpiry, unless it is zero, limits the expiries.
	MaxExpiry clock.Time
}

// EncodeSpan passes to send the messages that carry the playable frames of buffer within span, and
// the end of the burst if span includes it.
func (c *Codec) EncodeSpan(
	now clock.Time, buffer *Buffer, span Span, options EncodeOptions, send func(message []byte),
) {
	batch := &buffer.burst
	batch.Flags, batch.Frames = options.Flags|batch.Flags&wire.BatchIsOrder, batch.Frames[:0]
	bodySize := 0
	// reserve sends the pending batch unless size more bytes at sequence can continue it.
	reserve := func(sequence uint32, size int) {
		if len(batch.Frames) > 0 && (sequence != batch.EndSequence() || bodySize+size > maxBatchBodySize) {
			send(c.Encode(batch))
			batch.Frames = batch.Frames[:0]
		}
		if len(batch.Frames) == 0 {
			batch.FirstSequence, bodySize = sequence, len(batch.Talker)
		}
		bodySize += size
	}
	for slot := buffer.FindPlayable(now, span.First); slot != nil &&
		slot.Sequence < span.End; slot = buffer.FindPlayable(now, slot.Sequence+1) {
		reserve(slot.Sequence, wire.FrameHeaderSize+len(slot.Payload))
		batch.Frames = append(batch.Frames, wire.Frame{
			Capture: slot.Capture.Add(-options.AddedAge), Payload: slot.Payload,
			Expiry: min(slot.Expiry, cmp.Or(options.MaxExpiry, clock.Never)),
		})
	}
	includesEnd := buffer.HasEnded() && span.First <= buffer.nextSequence && buffer.nextSequence < span.End
	if includesEnd {
		reserve(buffer.nextSequence, 0)
		batch.Flags |= wire.BatchEndsBurst
	}
	if includesEnd || len(batch.Frames) > 0 {
		send(c.Encode(batch))
	}
}

// SendRange sends a message whose payload is a wire.FrameRange.
func SendRange(session *transport.Session, kind wire.Kind, frames wire.FrameRange) {
	message := frames.Encode()
	session.SendWithOptions(kind, message[:], transport.SendOptions{IsDeferrable: kind == wire.KindBurstAck})
}

// NewFramesHandler returns the handler of wire.KindFrames, which decodes with c. receiveBatch reports
// whether the node subscribes to the batch's group; if not, the sender's subscription is ended.
func (c *Codec) NewFramesHandler(
	scheduler *clock.Scheduler, endpoint *transport.Endpoint,
	receiveBatch func(*transport.Session, *wire.FrameBatch) bool,
) func(*transport.Session, []byte) {
	return func(session *transport.Session, message []byte) {
		now := scheduler.Now()
		if batch, err := c.Decode(now, session, message); err != nil {
			endpoint.CountDrop(transport.DropMalformed)
		} else if !receiveBatch(session, batch) {
			Unsubscribe(now, session, batch.Group)
		}
	}
}

// HandleRange registers the handler of a kind whose payload is a wire.FrameRange.
func HandleRange(
	endpoint *transport.Endpoint, kind wire.Kind, access transport.Access,
	handler func(*transport.Session, wire.FrameRange),
) {
	handleParsed(endpoint, kind, access, wire.ParseFrameRange, handler)
}

// HandleTalkAck registers the handler of wire.KindTalkAck.
func HandleTalkAck(endpoint *transport.Endpoint, handler func(*transport.Session, wire.TalkAck)) {
	handleParsed(endpoint, wire.KindTalkAck, transport.FromServers, wire.ParseTalkAck, handler)
}

// SendTalkAck sends ack to a talker.
func SendTalkAck(session *transport.Session, ack wire.TalkAck) {
	message := ack.Encode()
	session.Send(wire.KindTalkAck, message[:])
}

// HandleLinkProbe registers the handler of wire.KindLinkProbe.
func HandleLinkProbe(
	endpoint *transport.Endpoint, access transport.Access, handler func(*transport.Session, wire.LinkProbe),
) {
	handleParsed(endpoint, wire.KindLinkProbe, access, wire.ParseLinkProbe, handler)
}

// SendLinkProbe sends probe in a datagram that no later message shares.
func SendLinkProbe(session *transport.Session, probe wire.LinkProbe) {
	session.SendWithOptions(wire.KindLinkProbe, probe[:], transport.SendOptions{IsRedundant: true})
	session.Flush()
}

func handleParsed[T any](
	endpoint *transport.Endpoint, kind wire.Kind, access transport.Access,
	parse func([]byte) (T, error), handler func(*transport.Session, T),
) {
	endpoint.Handle(kind, access, func(session *transport.Session, message []byte) {
		parsed, err := parse(message)
		if err != nil {
			endpoint.CountDrop(transport.DropMalformed)
			return
		}
		handler(session, parsed)
	})
}
