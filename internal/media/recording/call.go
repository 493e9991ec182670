package recording

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

const (
	// An unanswered call probes its server after firstProbeDelay, and then every probeInterval. It fails
	// as soon as the server is known to be down.
	firstProbeDelay = 120 * time.Millisecond
	probeInterval   = 250 * time.Millisecond
	// queryTimeout applies to a call that reads the index, and transferTimeout to one with audio or a commit.
	queryTimeout    = 3 * time.Second
	transferTimeout = 15 * time.Second
	maxPendingCalls = 4 * overlay.MaxMemberCount
)

type callTable struct {
	calls      map[uint64]*pendingCall
	lastCallID uint64
	// serving has the calls of other servers that are being answered, whose repetitions are ignored.
	serving map[uint64]bool
}

type pendingCall struct {
	server   wire.ID
	request  *wire.ArchiveCall
	deadline clock.Time
	timer    *clock.Timer
	// isInTransit marks a large request on an established session, which the transport retransmits.
	isInTransit bool
	retryCount  int
	done        func(*wire.ArchiveResult)
}

func (s *Service) initializeCalls() {
	s.calls, s.serving, s.lastCallID = map[uint64]*pendingCall{}, map[uint64]bool{}, s.env.Random.Uint64()
	transport.HandleProto(s.layers.Endpoint, wire.KindArchiveCall, transport.FromServers, s.handleCall)
	transport.HandleProto(s.layers.Endpoint, wire.KindArchiveResult, transport.FromServers, s.handleResult)
	s.layers.Overlay.OnMemberChange(s.failCallsIfDown)
}

func (s *Service) handleResult(session *transport.Session, result *wire.ArchiveResult) {
	if call := s.calls[result.Id]; call != nil && call.server == session.Peer().ID {
		s.finishCall(call, result)
	}
}

// call runs method on server, which may be this one. done runs later, with the refusal unavailable
// if there was no answer.
func (s *Service) call(server wire.ID, request *wire.ArchiveCall, done func(*wire.ArchiveResult)) {
	timeout := queryTimeout
	if request.GetCopy() != nil || request.GetRead() != nil {
		timeout = transferTimeout
	}
	s.lastCallID++
	call := &pendingCall{
		server: server, request: &wire.ArchiveCall{Id: s.lastCallID, Method: request.Method},
		deadline: s.getTime().Add(timeout), done: done,
	}
	call.timer = s.env.Scheduler.NewTimer(func() { s.retryCall(call) })
	if len(s.calls) >= maxPendingCalls || !s.layers.Overlay.IsAlive(server) {
		call.deadline = 0
		call.timer.ResetAfter(0)
		return
	}
	s.calls[s.lastCallID] = call
	s.transmitCall(call)
	// A commit waits for others, so its delay says nothing about the server.
	if request.GetCopy() != nil {
		call.timer.ResetAfter(commitInterval + probeInterval)
	} else {
		call.timer.ResetAfter(firstProbeDelay)
	}
}

func (s *Service) transmitCall(call *pendingCall) {
	if call.server == s.layers.Overlay.SelfID() {
		call.isInTransit = true
	} else if proto.Size(call.request) > transport.MaxUnfragmentedSize {
		session := s.layers.Overlay.GetSession(call.server)
		if call.isInTransit = session != nil && session.IsEstablished(); !call.isInTransit {
			call.timer.ResetAfter(firstProbeDelay)
			return
		}
	}
	s.layers.Overlay.SendProto(call.server, wire.KindArchiveCall, call.request)
}

func (s *Service) retryCall(call *pendingCall) {
	if s.getTime() >= call.deadline || !s.layers.Overlay.IsAlive(call.server) {
		s.finishCall(call, &wire.ArchiveResult{Refusal: unavailable})
		return
	}
	s.layers.Overlay.Suspect(call.server)
	call.timer.ResetAfter(probeInterval)
	// Repetitions become rare, since each may cause a large result.
	if call.retryCount++; !call.isInTransit && call.retryCount&(call.retryCount-1) == 0 {
		s.transmitCall(call)
	}
}

func (s *Service) failCallsIfDown(server wire.ID) {
	if s.layers.Overlay.IsAlive(server) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.calls)) {
		if call := s.calls[id]; call.server == server {
			call.timer.ResetAfter(0)
		}
	}
}

func (s *Service) finishCall(call *pendingCall, result *wire.ArchiveResult) {
	call.timer.Stop()
	delete(s.calls, call.request.Id)
	call.done(result)
}

// callAll calls each of servers, passes each result to collect, and then runs done. If collect
// returns true, done runs at once and later results are dropped.
func (s *Service) callAll(
	servers []wire.ID, request *wire.ArchiveCall, collect func(wire.ID, *wire.ArchiveResult) bool, done func(),
) {
	remainingCount := len(servers)
	for _, server := range servers {
		s.call(server, request, func(result *wire.ArchiveResult) {
			if remainingCount == 0 {
				return
			}
			if remainingCount--; collect(server, result) {
				remainingCount = 0
			}
			if remainingCount == 0 {
				done()
			}
		})
	}
	if len(servers) == 0 {
		done()
	}
}

// listServers returns every server that may have recordings.
func (s *Service) listServers() (servers []wire.ID) {
	for _, member := range s.layers.Overlay.Members() {
		if member.State != overlay.StateLeft {
			servers = append(servers, member.ID)
		}
	}
	return servers
}

func (s *Service) handleCall(session *transport.Session, request *wire.ArchiveCall) {
	if s.serving[request.Id] {
		return
	}
	s.serving[request.Id] = true
	reply := func(result *wire.ArchiveResult) {
		delete(s.serving, request.Id)
		result.Id = request.Id
		session.SendProtoWithOptions(wire.KindArchiveResult, result, transport.SendOptions{IsDeferrable: request.GetCopy() != nil})
	}
	switch method := request.Method.(type) {
	case *wire.ArchiveCall_Lookup_:
		s.serveLookup(method.Lookup, reply)
	case *wire.ArchiveCall_Read_:
		s.serveRead(method.Read, reply)
	case *wire.ArchiveCall_Copy_:
		s.serveCopy(session.Peer().ID, method.Copy, reply)
	case *wire.ArchiveCall_Search_:
		s.serveSearch(method.Search, reply)
	case *wire.ArchiveCall_Receipts_:
		s.serveReceipts(method.Receipts, reply)
	default:
		reply(&wire.ArchiveResult{Refusal: unavailable})
	}
}

// readArchive runs read on a reader with the wall-clock time, and passes the result that it has
// filled to done. After an error, the result has the refusal unavailable.
func (s *Service) readArchive(read func(result *wire.ArchiveResult, now int64) error, done func(*wire.ArchiveResult)) {
	var err error
	result, now := &wire.ArchiveResult{}, s.getWallMillis()
	isStarted := s.volume.RunRead(func() { err = read(result, now) }, func() {
		if err != nil {
			s.reportDiskError(err)
			result.Refusal = unavailable
		}
		done(result)
	})
	if !isStarted {
		done(&wire.ArchiveResult{Refusal: unavailable})
	}
}

func (s *Service) reportDiskError(err error) {
	// The errors whose number is a power of two are logged, so that a broken disk does not flood the log.
	if s.stats.DiskErrors++; s.stats.DiskErrors&(s.stats.DiskErrors-1) == 0 {
		s.env.Logger.Error("the recordings' storage reports an error", "error", err, "error_count", s.stats.DiskErrors)
	}
}
