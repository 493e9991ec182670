package transport

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

const (
	// maxUnflushedSessions bounds the datagram buffers of an endpoint whose link has room. Reaching it flushes early.
	maxUnflushedSessions = 1024
	// maxRedundantFill is the size up to which redundant messages join a datagram that waits for the link.
	maxRedundantFill = maxUnsealedSize * 3 / 4
)

// SendOptions modifies the delivery of one message.
type SendOptions struct {
	// IsDeferrable lets the receiver delay the message by up to machine.MaxDeferral, unless it
	// shares a datagram with a message that is not deferrable.
	IsDeferrable bool
	// IsProtected puts the datagram in a queue of the receiving server that an overload does not
	// fill. All datagrams between servers, and the kinds of wire.Kind.IsProtected, are protected anyway.
	IsProtected bool
	// IsRedundant marks a repair or a copy. On a full link it joins a later message's datagram, or is dropped.
	IsRedundant bool
	isAudio     bool
	priority    priority
}

// Send queues one message and does not retain payload. Messages to one session share a datagram
// until the next flush. They may be lost or reordered, but are never duplicated, and are dropped
// while the session is not established.
//
// A payload above MaxUnfragmentedSize is fragmented and retransmitted. Such messages arrive in
// order among themselves, and are lost only if the peer restarts or stops acknowledging. One that
// equals an unacknowledged message is a retransmission of the caller, and is omitted.
func (s *Session) Send(kind wire.Kind, payload []byte) {
	s.SendWithOptions(kind, payload, SendOptions{})
}

// SendWithOptions is Send with options, which a fragmented payload ignores.
func (s *Session) SendWithOptions(kind wire.Kind, payload []byte, options SendOptions) {
	switch {
	case s.isLoopback():
		s.endpoint.queueLoopbackMessage(kind, payload)
	case !s.IsEstablished(), s.IsDialed() && s.dialer.areKeysSuspect && s.dialer.isWaiting():
		s.endpoint.CountDrop(DropUndeliverable)
	case len(payload) > MaxUnfragmentedSize:
		s.sendFragmented(kind, payload)
	default:
		s.appendMessage(kind, payload, options)
	}
}

func (s *Session) appendMessage(kind wire.Kind, payload []byte, options SendOptions) {
	options.IsProtected, options.isAudio = options.IsProtected || kind.IsProtected(), kind == wire.KindTalk
	options.priority = s.selectPriority(kind, options)
	size := len(s.buffer) + maxRecordHeaderSize + len(payload)
	// A waiting datagram keeps room for the next batch, and a second copy in it would be lost with the first.
	if options.IsRedundant && s.buffer != nil && s.mustWait() && (size > maxRedundantFill || bytes.Contains(s.buffer, payload)) {
		s.endpoint.CountDrop(DropOverloaded)
		return
	}
	if size > maxUnsealedSize {
		s.flushNow()
	}
	if s.ticket != 0 && options.priority > s.options.priority {
		s.ticket, s.endpoint.unflushed = 0, append(s.endpoint.unflushed, s)
	}
	if s.buffer != nil {
		options = s.options.mergeOptions(options)
	}
	s.beginDatagram()
	s.buffer, s.options = appendRecord(s.buffer, kind, payload), options
}

// SendProto encodes message and passes it to Send.
func (s *Session) SendProto(kind wire.Kind, message proto.Message) {
	s.SendProtoWithOptions(kind, message, SendOptions{})
}

// SendProtoWithOptions encodes message and passes it to SendWithOptions.
func (s *Session) SendProtoWithOptions(kind wire.Kind, message proto.Message, options SendOptions) {
	e := s.endpoint
	payload, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(e.protoBuffer[:0], message)
	if err != nil {
		e.env.Logger.Error("cannot encode message", "kind", kind, "error", err)
		e.CountDrop(DropMalformed)
		return
	}
	if len(payload) <= MaxUnfragmentedSize || e.mayKeepBuffer(payload) {
		e.protoBuffer = payload
	}
	s.SendWithOptions(kind, payload, options)
}

// Flush ends the current datagram, so that the next message travels in another one, unless the link has no room for that.
func (s *Session) Flush() {
	if !s.isPeerServer || s.endpoint.hasRoom(priorityRedundant) {
		s.flushOrEnqueue()
	}
}

func (s *Session) flushNow() {
	buffer, options := s.buffer, s.options
	if buffer == nil {
		return
	}
	s.buffer, s.options, s.ticket = nil, SendOptions{}, 0
	s.transmit(s.sendKeys, buffer, options)
	s.endpoint.freeBuffers = append(s.endpoint.freeBuffers, buffer)
}

func (s *Session) discardDatagram() {
	s.endpoint.freeBuffers = append(s.endpoint.freeBuffers, s.buffer)
	s.buffer, s.options, s.ticket = nil, SendOptions{}, 0
}

func (s *Session) transmit(keys *sessionKeys, buffer []byte, options SendOptions) {
	e := s.endpoint
	if keys == nil || keys.sendCounter == maxCounter {
		e.CountDrop(DropUndeliverable)
		return
	}
	packetType := packetData
	if s.peerClock.isRecordDue(e.now()) || s.IsDialed() && s.peerClock.isWide() {
		packetType, buffer = packetDataWithClock, s.peerClock.appendRecord(buffer, e.now())
	} else if s.needsPeerRecord() {
		packetType, buffer, s.recordRequestedAt = packetDataWithClock, s.peerClock.appendTimes(buffer, e.now(), 0), e.now()
	}
	e.sendEncrypted(s.selectDestination(len(buffer)+authTagSize), keys, packetType|s.selectFlags(options), buffer)
	s.checkCounter(keys, keys.sendCounter)
}

// checkCounter starts a rekey once counter, which was used with keys, reaches rekeyCounter.
func (s *Session) checkCounter(keys *sessionKeys, counter uint32) {
	if counter >= rekeyCounter && s.IsDialed() && keys == s.newestKeys {
		s.dialer.requestHandshake()
	}
}

// beginDatagram makes the next flush send a datagram, even one without messages.
func (s *Session) beginDatagram() {
	if s.buffer != nil {
		return
	}
	e := s.endpoint
	if len(e.unflushed) >= maxUnflushedSessions {
		e.flushSessions()
	}
	e.unflushed = append(e.unflushed, s)
	s.prefetchSendKeys()
	if lastIndex := len(e.freeBuffers) - 1; lastIndex >= 0 {
		s.buffer, e.freeBuffers = e.freeBuffers[lastIndex][:dataHeaderSize], e.freeBuffers[:lastIndex]
	} else {
		s.buffer = newDatagramBuffer()
	}
	s.buffer = s.appendStamp(s.buffer)
}

func newDatagramBuffer() []byte { return make([]byte, dataHeaderSize, machine.MaxDatagramSize) }

func (e *Endpoint) flushSessions() {
	e.chargeExternalDatagrams()
	for _, session := range e.unflushed {
		if e.isServer && session.isPeerServer {
			session.flushWhenDue()
		} else {
			session.flushOrEnqueue()
		}
	}
	clear(e.unflushed)
	e.unflushed = e.unflushed[:0]
}
