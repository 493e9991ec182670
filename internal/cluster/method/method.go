// Package method lets servers call each other's functions by name, with arguments and results in JSON. It serves
// operators' requests and other rare calls. The package is deterministic and not safe for concurrent use.
package method

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

const (
	callTimeout = 2 * time.Second
	// callServiceTime covers a handshake with a server that has left or is thought to be down.
	callServiceTime = 250 * time.Millisecond
)

// Name identifies a function that one server calls on another.
type Name[Argument, Result any] string

// handler calls reply exactly once, now or later.
type handler func(caller identity.Identity, argument []byte, reply func(result any, err error))

// Table holds a server's methods and its calls in progress.
type Table struct {
	env      machine.Environment
	overlay  *overlay.Overlay
	handlers map[string]handler
	// orderSensitive has the methods whose late or repeated execution could undo a later one.
	orderSensitive map[string]bool
	calls          *rpc.Table[*wire.OperationRequest, *wire.OperationReply]
}

// NewTable returns a Table without methods, and registers its message handlers.
func NewTable(env machine.Environment, endpoint *transport.Endpoint, ring *overlay.Overlay) *Table {
	t := &Table{env: env, overlay: ring, handlers: map[string]handler{}, orderSensitive: map[string]bool{}}
	t.calls = rpc.NewTable(env, endpoint, ring, rpc.Protocol[*wire.OperationRequest, *wire.OperationReply]{
		RequestKind: wire.KindOperationRequest, ResponseKind: wire.KindOperationReply, Serve: t.serveRequest,
		RequestID:  func(request *wire.OperationRequest) *uint64 { return &request.CallId },
		ResponseID: func(reply *wire.OperationReply) *uint64 { return &reply.CallId },
	})
	return t
}

// FindServer returns the member with name, or a refusal.
func (t *Table) FindServer(name string) (overlay.Member, error) {
	member, isKnown := t.overlay.GetMember(wire.ServerID(name))
	if !isKnown {
		return member, &apierror.Error{Code: apierror.CodeNotFound, Message: fmt.Sprintf("no server is named %q", name)}
	}
	return member, nil
}

// Register serves the method with a function that returns its result.
func (m Name[Argument, Result]) Register(t *Table, handle func(Argument) (Result, error)) {
	m.RegisterAsync(t, func(argument Argument, done func(Result, error)) { done(handle(argument)) })
}

// RegisterAsync serves the method with a function that calls done exactly once.
func (m Name[Argument, Result]) RegisterAsync(t *Table, handle func(argument Argument, done func(Result, error))) {
	m.RegisterWithCaller(t, func(_ identity.Identity, argument Argument, done func(Result, error)) {
		handle(argument, done)
	})
}

// RegisterWithCaller is RegisterAsync for a function that needs the identity of the calling server.
func (m Name[Argument, Result]) RegisterWithCaller(
	t *Table, handle func(identity.Identity, Argument, func(Result, error)),
) {
	t.handlers[string(m)] = func(caller identity.Identity, encoded []byte, reply func(any, error)) {
		var argument Argument
		if err := json.Unmarshal(encoded, &argument); err != nil {
			reply(nil, err)
			return
		}
		handle(caller, argument, func(result Result, err error) { reply(result, err) })
	}
}

// Call runs the method on server, which may be this one. The method's error arrives as a *apierror.Error.
func (m Name[Argument, Result]) Call(t *Table, server wire.ID, argument Argument, done func(Result, error)) {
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
	if t.orderSensitive[call.Request.Method] {
		call.Deadline = &call.Request.Deadline
	}
	t.calls.Start(call, func(reply *wire.OperationReply, err error) {
		switch {
		case errors.Is(err, rpc.ErrNoResponse):
			err = fmt.Errorf("server %s does not answer", t.overlay.GetServerName(server))
		case err != nil:
		case reply.Refusal != "":
			err = &apierror.Error{
				Code:    apierror.CodeConflict,
				Message: fmt.Sprintf("server %s refuses: %s", t.overlay.GetServerName(server), reply.Refusal),
			}
		default:
			err = json.Unmarshal(reply.Result, &result)
		}
		done(result, err)
	})
}

// CallAll calls every server, and passes the results of those that answered to done.
func (m Name[Argument, Result]) CallAll(
	t *Table, servers []wire.ID, argument Argument, done func(map[wire.ID]Result),
) {
	results := make(map[wire.ID]Result, len(servers))
	rpc.VisitAll(servers, func(server wire.ID, finish func()) {
		m.Call(t, server, argument, func(result Result, err error) {
			if err == nil {
				results[server] = result
			}
			finish()
		})
	}, func() { done(results) })
}

// MarkOrderSensitive makes a server execute each call at most once, and only before the caller's timeout.
func (m Name[Argument, Result]) MarkOrderSensitive(t *Table) { t.orderSensitive[string(m)] = true }

func (t *Table) serveRequest(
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
		reply(encoded, rpc.ReplyOptions{IsCached: t.orderSensitive[request.Method]})
	}
	if t.env.Scheduler.Now() >= rpc.ConvertDeadline(session, request.Deadline) {
		encodeReply(nil, fmt.Errorf("the request for method %q arrived after its deadline", request.Method))
		return
	}
	if handle := t.handlers[request.Method]; handle != nil {
		handle(session.Peer(), request.Argument, encodeReply)
	} else {
		encodeReply(nil, fmt.Errorf("method %q is unknown to this release", request.Method))
	}
}
