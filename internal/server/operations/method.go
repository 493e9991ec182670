package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

const (
	callTimeout = 2 * time.Second
	// callServiceTime covers a handshake with a server that has left or is thought to be down.
	callServiceTime = 250 * time.Millisecond
)

// method names a function that one server calls on another. Its argument and result travel as JSON.
type method[Argument, Result any] string

// handler calls reply exactly once, now or later.
type handler func(caller identity.Identity, argument []byte, reply func(result any, err error))

type methodTable struct {
	handlers map[string]handler
	calls    *rpc.Table[*wire.OperationRequest, *wire.OperationReply]
}

func (s *Service) initializeMethods() {
	s.handlers = map[string]handler{}
	s.calls = rpc.NewTable(s.env, s.Endpoint, s.Overlay, rpc.Protocol[*wire.OperationRequest, *wire.OperationReply]{
		RequestKind: wire.KindOperationRequest, ResponseKind: wire.KindOperationReply, Serve: s.serveRequest,
		RequestID:  func(request *wire.OperationRequest) *uint64 { return &request.CallId },
		ResponseID: func(reply *wire.OperationReply) *uint64 { return &reply.CallId },
	})
}

func (m method[Argument, Result]) register(s *Service, handle func(Argument) (Result, error)) {
	m.registerAsync(s, func(argument Argument, done func(Result, error)) { done(handle(argument)) })
}

func (m method[Argument, Result]) registerAsync(s *Service, handle func(argument Argument, done func(Result, error))) {
	m.registerWithCaller(s, func(_ identity.Identity, argument Argument, done func(Result, error)) {
		handle(argument, done)
	})
}

func (m method[Argument, Result]) registerWithCaller(
	s *Service, handle func(identity.Identity, Argument, func(Result, error)),
) {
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
	if err != nil {
		done(result, err)
		return
	}
	call := rpc.Call[*wire.OperationRequest, *wire.OperationReply]{
		Server: server, Request: &wire.OperationRequest{Method: string(m), Argument: encoded},
		Timeout: callTimeout, ServiceTime: callServiceTime,
	}
	if isOrderSensitive(call.Request) {
		call.Deadline = &call.Request.Deadline
	}
	s.calls.Start(call, func(reply *wire.OperationReply, err error) {
		switch {
		case errors.Is(err, rpc.ErrNoResponse):
			err = fmt.Errorf("server %s does not answer", s.getServerName(server))
		case err != nil:
		case reply.Refusal != "":
			err = newRefusal(directory.CodeConflict, "server %s refuses: %s", s.getServerName(server), reply.Refusal)
		default:
			err = json.Unmarshal(reply.Result, &result)
		}
		done(result, err)
	})
}

// callAll calls every server, and passes the results of those that answered to done.
func (m method[Argument, Result]) callAll(
	s *Service, servers []wire.ID, argument Argument, done func(map[wire.ID]Result),
) {
	results := make(map[wire.ID]Result, len(servers))
	rpc.VisitAll(servers, func(server wire.ID, finish func()) {
		m.call(s, server, argument, func(result Result, err error) {
			if err == nil {
				results[server] = result
			}
			finish()
		})
	}, func() { done(results) })
}

// isOrderSensitive reports whether a late or repeated execution of request could undo a later one.
func isOrderSensitive(request *wire.OperationRequest) bool {
	return request.Method == string(drainMethod)
}

func (s *Service) serveRequest(
	session *transport.Session, request *wire.OperationRequest, reply func(*wire.OperationReply, rpc.ReplyOptions),
) {
	encodeReply := func(result any, err error) {
		encoded := &wire.OperationReply{}
		if err == nil {
			encoded.Result, err = json.Marshal(result)
		}
		if err != nil {
			encoded.Refusal = err.Error()
		}
		reply(encoded, rpc.ReplyOptions{IsCached: isOrderSensitive(request)})
	}
	if s.env.Scheduler.Now() >= rpc.ConvertDeadline(session, request.Deadline) {
		encodeReply(nil, fmt.Errorf("the request for method %q arrived after its deadline", request.Method))
		return
	}
	if handle := s.handlers[request.Method]; handle != nil {
		handle(session.Peer(), request.Argument, encodeReply)
	} else {
		encodeReply(nil, fmt.Errorf("method %q is unknown to this release", request.Method))
	}
}
