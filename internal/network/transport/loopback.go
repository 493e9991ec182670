package transport

import (
	"bytes"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// maxLoopbackMessages bounds the messages that an endpoint has sent to itself and not yet handled.
const maxLoopbackMessages = 1 << 16

type loopback struct {
	session  *Session
	timer    *clock.Timer
	messages []loopbackMessage
}

type loopbackMessage struct {
	kind    wire.Kind
	payload []byte
}

// LoopbackSession returns the session whose peer is this endpoint. It is always established and
// cannot be closed. Its messages, of any size, reach the handlers in order during the next Advance.
func (e *Endpoint) LoopbackSession() *Session {
	if e.loopback.session == nil {
		e.loopback.session = &Session{endpoint: e, peer: e.config.Credentials.Identity, sendKeys: &sessionKeys{}}
		e.loopback.session.protocolVersion = e.ProtocolVersion()
		e.readEntropy(e.loopback.session.dialSecret[:])
		e.loopback.timer = e.env.Scheduler.NewTimer(e.dispatchLoopbackMessages)
	}
	return e.loopback.session
}

func (s *Session) isLoopback() bool { return s == s.endpoint.loopback.session }

func (e *Endpoint) queueLoopbackMessage(kind wire.Kind, payload []byte) {
	if len(e.loopback.messages) == maxLoopbackMessages {
		e.CountDrop(DropOverloaded)
		return
	}
	e.loopback.messages = append(e.loopback.messages, loopbackMessage{kind, bytes.Clone(payload)})
	e.loopback.timer.ResetIfEarlier(e.now())
}

func (e *Endpoint) dispatchLoopbackMessages() {
	messages := e.loopback.messages
	e.loopback.messages = nil
	for _, message := range messages {
		e.loopback.session.dispatchMessage(message.kind, message.payload)
	}
}
