package recording

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/media/recording/location"
	"ringtalk/internal/network/transport"
)

// queryTimeout applies to a call that reads the index, and transferTimeout to one with audio or a commit.
const (
	queryTimeout    = 3 * time.Second
	transferTimeout = 15 * time.Second
)

type (
	callTable = rpc.Table[*wire.ArchiveCall, *wire.ArchiveResult]
	replyFunc = func(*wire.ArchiveResult)
)

func (s *Service) newCallTable() *callTable {
	endpoint, ring := s.layers.Endpoint, s.layers.Overlay
	return rpc.NewTable(s.env, endpoint, ring, rpc.Protocol[*wire.ArchiveCall, *wire.ArchiveResult]{
		RequestKind: wire.KindArchiveCall, ResponseKind: wire.KindArchiveResult,
		RequestID:  func(request *wire.ArchiveCall) *uint64 { return &request.Id },
		ResponseID: func(result *wire.ArchiveResult) *uint64 { return &result.Id },
		Serve: func(
			session *transport.Session, request *wire.ArchiveCall, reply func(*wire.ArchiveResult, rpc.ReplyOptions),
		) {
			s.serveCall(session.Peer().ID, request, func(result *wire.ArchiveResult) {
				reply(result, rpc.ReplyOptions{IsDeferrable: isWrite(request)})
			})
		},
	})
}

func isWrite(request *wire.ArchiveCall) bool {
	return request.GetCopy() != nil || request.GetReports() != nil
}

// call runs request on server, which may be this one. The result has the refusal unavailable if there was no answer.
func (s *Service) call(server wire.ID, request *wire.ArchiveCall, done replyFunc) {
	call := rpc.Call[*wire.ArchiveCall, *wire.ArchiveResult]{
		Server: server, Request: &wire.ArchiveCall{Method: request.Method, Locate: request.Locate},
		Timeout: queryTimeout,
	}
	switch s.stats.Calls++; {
	case (isWrite(request) || request.GetRead() != nil) && server == s.layers.Overlay.SelfID():
		s.serveCall(server, request, done) // The loopback would copy the audio three times.
		return
	case !s.layers.Overlay.IsAlive(server):
		s.env.Scheduler.AfterFunc(0, func() { done(&wire.ArchiveResult{Refusal: unavailable}) })
		return
	case isWrite(request) || request.GetExtend() != nil:
		call.Timeout, call.ServiceTime = transferTimeout, commitInterval
	case request.GetRead() != nil:
		call.Timeout = transferTimeout
	}
	s.calls.Start(call, func(result *wire.ArchiveResult, err error) {
		if err != nil {
			result = &wire.ArchiveResult{Refusal: unavailable}
		}
		done(result)
	})
}

func (s *Service) serveCall(caller wire.ID, request *wire.ArchiveCall, send replyFunc) {
	reply := func(result *wire.ArchiveResult) {
		if id := wire.ParseID(request.Locate.GetGroup()); request.Locate != nil && s.hasCurrentReplica(id) {
			result.IsLocated = true
			result.Stores = location.ListStores(s.locations.GetLocation(id),
				request.Locate.AfterToken, request.Locate.LastToken)
		}
		if !isWrite(request) {
			result.AwaitedPeers = s.listAwaitedPeers()
		}
		send(result)
	}
	switch method := request.Method.(type) {
	case *wire.ArchiveCall_Lookup_:
		s.serveLookup(caller, method.Lookup, reply)
	case *wire.ArchiveCall_Read_:
		s.serveRead(method.Read, reply)
	case *wire.ArchiveCall_Copy_:
		s.serveCopy(caller, method.Copy, reply)
	case *wire.ArchiveCall_Search_:
		s.serveSearch(method.Search, reply)
	case *wire.ArchiveCall_Receipts_:
		s.serveReceipts(method.Receipts, reply)
	case *wire.ArchiveCall_Ticket_:
		reply(s.serveTicket(method.Ticket))
	case *wire.ArchiveCall_Digests_:
		s.serveDigests(caller, method.Digests, reply)
	case *wire.ArchiveCall_Reports_:
		s.serveReports(caller, method.Reports, reply)
	case *wire.ArchiveCall_Extend_:
		s.serveExtend(method.Extend, reply)
	case *wire.ArchiveCall_CatchUp_:
		reply(s.serveCatchUp(caller, method.CatchUp))
	case *wire.ArchiveCall_Handover:
		reply(&wire.ArchiveResult{Refusal: s.acceptFrames(method.Handover)})
	default:
		reply(&wire.ArchiveResult{Refusal: unavailable})
	}
}
