package transport

import (
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
)

// maxUnflushedSessions bounds the datagram buffers of an endpoint. Reaching it flushes early.
const maxUnflushedSessions = 1024

// SendOptions modifies the delivery of one message.
type SendOptions struct {
	// IsDeferrable lets the receiver delay the message by up to machine.MaxDeferral, unless it
	// shares a datagram with a message that is not deferrable.
	IsDeferrable bool
	// IsProtected puts the datagram in a queue of the receiving server that an overload does not
	// fill. All datagrams between servers, and the kinds of wire.Kind.IsProtected, are protected anyway.
	IsProtected bool
	isAudio     bool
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
		if len(s.buffer)+maxRecordHeaderSize+len(payload) > maxUnsealedSize {
			s.Flush()
		}
		options.IsProtected, options.isAudio = options.IsProtected || kind.IsProtected(), kind == wire.KindTalk
		if s.buffer != nil {
			options = s.options.mergeOptions(options)
		}
		s.beginDatagram()
		s.buffer, s.options = appendRecord(s.buffer, kind, payload), options
	}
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

// Flush ends the current datagram now, so that the next message travels in another one.
func (s *Session) Flush() {
	buffer, options := s.buffer, s.options
	if buffer == nil {
		return
	}
	s.buffer, s.options = nil, SendOptions{}
	s.transmit(s.sendKeys, buffer, options)
	s.endpoint.freeBuffers = append(s.endpoint.freeBuffers, buffer)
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
	if len(e.unflushed) == maxUnflushedSessions {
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
	for _, session := range e.unflushed {
		if e.isServer && session.isPeerServer {
			session.flushWhenDue()
		} else {
			session.Flush()
		}
	}
	clear(e.unflushed)
	e.unflushed = e.unflushed[:0]
}
