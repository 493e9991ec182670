package replication

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/location"
)

// queryTimeout applies to a call that reads the index, and transferTimeout to one with audio or a commit.
const (
	queryTimeout    = 3 * time.Second
	transferTimeout = 15 * time.Second
)

type callTable = rpc.Table[*wire.ArchiveCall, *wire.ArchiveResult]

// ReplyFunc receives the result of a call.
type ReplyFunc func(*wire.ArchiveResult)

func (s *Store) newCallTable() *callTable {
	endpoint, ring := s.Endpoint, s.Overlay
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

// Call runs request on server, which may be this one. The result has the refusal unavailable if there was no answer.
func (s *Store) Call(server wire.ID, request *wire.ArchiveCall, done ReplyFunc) {
	call := rpc.Call[*wire.ArchiveCall, *wire.ArchiveResult]{
		Server: server, Request: &wire.ArchiveCall{Method: request.Method, Locate: request.Locate},
		Timeout: queryTimeout,
	}
	switch s.stats.Calls++; {
	case (isWrite(request) || request.GetRead() != nil) && server == s.Overlay.SelfID():
		s.serveCall(server, request, done) // The loopback would copy the audio three times.
		return
	case !s.Overlay.IsAlive(server):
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

func (s *Store) serveCall(caller wire.ID, request *wire.ArchiveCall, send ReplyFunc) {
	reply := func(result *wire.ArchiveResult) {
		if id := wire.ParseID(request.Locate.GetGroup()); request.Locate != nil && s.Locations.HasCurrentReplica(id) {
			// A handset repeats a lookup, but nothing tells a dispatcher that a further store has receipts.
			result.IsLocated = request.GetReceipts() == nil || !s.Locations.MayLackRecentStores(id)
			result.Stores = location.ListStores(s.Locations.GetLocation(id),
				request.Locate.AfterToken, request.Locate.LastToken)
		}
		if !isWrite(request) {
			result.AwaitedPeers = s.listAwaitedPeers()
		}
		send(result)
	}
	switch method := request.Method.(type) {
	case *wire.ArchiveCall_Search_:
		s.serveSearch(method.Search, reply)
	case *wire.ArchiveCall_Receipts_:
		s.serveReceipts(method.Receipts, func(result *wire.ArchiveResult) {
			result.Outages = s.listOutages(method.Receipts)
			reply(result)
		})
	case *wire.ArchiveCall_Digests_:
		s.serveDigests(caller, method.Digests, reply)
	case *wire.ArchiveCall_Reports_:
		s.serveReports(caller, method.Reports, func(result *wire.ArchiveResult) {
			for _, report := range method.Reports.Reports {
				if method.Reports.HasAnswers && report.Token != 0 {
					s.Locations.PublishSoon(wire.ParseID(report.Group))
				}
			}
			reply(result)
		})
	case *wire.ArchiveCall_Extend_:
		s.serveExtend(method.Extend, reply)
	case *wire.ArchiveCall_CatchUp_:
		reply(s.serveCatchUp(caller, method.CatchUp))
	default:
		s.cache.ServeCall(caller, request, reply)
	}
}
