package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

const (
	callRetryInterval = 400 * time.Millisecond
	// A call makes maxCallAttempts attempts, and ends sooner if the server is known to be down.
	maxCallAttempts = 5
	maxPendingCalls = 2 * overlay.MaxMemberCount
	// unknownMethodText ends the refusal of a method that a later release added.
	unknownMethodText = "is unknown to this release"
)

var errTooManyCalls = errors.New("too many operator requests are pending")

// method names a function that one server calls on another.
type method[Argument, Result any] string

type pendingCall struct {
	server       wire.ID
	request      *wire.OperationRequest
	attemptCount int
	timer        *clock.Timer
	done         func(result []byte, err error)
}

// handler calls reply at most once, now or later. Each retransmission of a call runs it again.
type handler func(caller identity.Identity, argument []byte, reply func(result any, err error))

type callTable struct {
	handlers   map[string]handler
	calls      map[uint64]*pendingCall
	nextCallID uint64
}

func (s *Service) initializeCalls() {
	s.handlers = map[string]handler{}
	s.calls = map[uint64]*pendingCall{}
	s.nextCallID = s.env.Random.Uint64()
	transport.HandleProto(s.Endpoint, wire.KindOperationRequest, transport.FromServers, s.handleRequest)
	transport.HandleProto(s.Endpoint, wire.KindOperationReply, transport.FromServers, s.handleReply)
}

func (m method[Argument, Result]) register(s *Service, handle func(Argument) (Result, error)) {
	m.registerAsync(s, func(argument Argument, done func(Result, error)) { done(handle(argument)) })
}

func (m method[Argument, Result]) registerAsync(s *Service, handle func(argument Argument, done func(Result, error))) {
	m.registerWithCaller(s, func(_ identity.Identity, argument Argument, done func(Result, error)) { handle(argument, done) })
}

func (m method[Argument, Result]) registerWithCaller(s *Service, handle func(identity.Identity, Argument, func(Result, error))) {
	s.handlers[string(m)] = func(caller identity.Identity, encoded []byte, reply func(any, error)) {
		var argument Argument
		if err := json.Unmarshal(encoded, &argument); err != nil {
			reply(nil, err)
			return
		}
		handle(caller, argument, func(result Result, err error) { reply(result, err) })
	}
}

func (m method[Argument, Result]) call(s *Service, server wire.ID, argument Argument, done func(Result, error)) {
	var result Result
	encoded, err := json.Marshal(argument)
	if len(s.calls) >= maxPendingCalls {
		err = errTooManyCalls
	}
	if err != nil {
		done(result, err)
		return
	}
	s.nextCallID++
	call := &pendingCall{server: server, request: &wire.OperationRequest{CallId: s.nextCallID, Method: string(m), Argument: encoded}}
	call.done = func(encodedResult []byte, err error) {
		if err == nil {
			err = json.Unmarshal(encodedResult, &result)
		}
		done(result, err)
	}
	call.timer = s.env.Scheduler.NewTimer(func() { s.transmitCall(call) })
	s.calls[s.nextCallID] = call
	s.transmitCall(call)
}

// callAll calls every server, and passes the results of those that answered to done.
func (m method[Argument, Result]) callAll(s *Service, servers []wire.ID, argument Argument, done func(map[wire.ID]Result)) {
	results := make(map[wire.ID]Result, len(servers))
	countDown := newCountdown(len(servers)+1, func() { done(results) })
	for _, server := range servers {
		m.call(s, server, argument, func(result Result, err error) {
			if err == nil {
				results[server] = result
			}
			countDown()
		})
	}
	countDown()
}

// newCountdown returns a function whose call number count runs done.
func newCountdown(count int, done func()) func() {
	return func() {
		if count--; count == 0 {
			done()
		}
	}
}

func (s *Service) transmitCall(call *pendingCall) {
	if call.attemptCount == maxCallAttempts || (call.attemptCount > 0 && !s.Overlay.IsAlive(call.server)) {
		s.finishCall(call, nil, fmt.Errorf("server %s does not answer", s.getServerName(call.server)))
		return
	}
	if call.attemptCount++; call.attemptCount > 1 {
		s.Overlay.Suspect(call.server)
	}
	s.Overlay.SendProto(call.server, wire.KindOperationRequest, call.request)
	call.timer.ResetAfter(callRetryInterval)
}

func (s *Service) finishCall(call *pendingCall, result []byte, err error) {
	call.timer.Stop()
	delete(s.calls, call.request.CallId)
	call.done(result, err)
}

func (s *Service) handleRequest(session *transport.Session, request *wire.OperationRequest) {
	sendReply := func(result any, err error) {
		reply := &wire.OperationReply{CallId: request.CallId}
		if err == nil {
			reply.Result, err = json.Marshal(result)
		}
		if err != nil {
			reply.Refusal = err.Error()
		}
		session.SendProto(wire.KindOperationReply, reply)
	}
	if handle := s.handlers[request.Method]; handle != nil {
		handle(session.Peer(), request.Argument, sendReply)
	} else {
		sendReply(nil, fmt.Errorf("method %q %s", request.Method, unknownMethodText))
	}
}

func (s *Service) handleReply(session *transport.Session, reply *wire.OperationReply) {
	switch call := s.calls[reply.CallId]; {
	case call == nil || call.server != session.Peer().ID:
	case reply.Refusal != "":
		s.finishCall(call, nil, newRefusal(directory.CodeConflict, "server %s refuses: %s", session.Peer().Name, reply.Refusal))
	default:
		s.finishCall(call, reply.Result, nil)
	}
}

func isUnknownMethod(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), unknownMethodText)
}
