package directoryservice

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/registrar"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

// Any server opens a private call. It reads both handsets' records and checks the policy. Then it stores the call in the
// range of its group, and an entry in each record, which the registrars push. The caller gets one reply when
// that is stored, and another when the callee has confirmed its notice.

const (
	// A handset may send callRequestBurst requests at once to one server, and then one per callRequestInterval.
	callRequestBurst    = 10
	callRequestInterval = 500 * time.Millisecond
	// callSetupDuration exceeds the time for which a handset repeats a request.
	callSetupDuration = 2 * time.Second
	maxCallSetupCount = 2048

	callAccepted = wire.CallReply_REFUSAL_UNSPECIFIED
)

type callRequestKey struct {
	session *transport.Session
	id      uint64
}

// callSetup is a request for a call, until callSetupDuration after its arrival.
type callSetup struct {
	callRequestKey
	// reply is nil until the call is stored or refused.
	reply *wire.CallReply
	// peer is empty until the dispatcher of the caller's profile is known.
	peer                      string
	awaitsPeer, isPeerReached bool
	// isOpened says that the call's range has stored the request. Until then, the callee may have joined an earlier call
	// that takes no press.
	isOpened bool
}

// callRequests is a server's state of the requests for calls.
type callRequests struct {
	setups map[callRequestKey]*callSetup
	// awaitingPeer has the setups by the ID of their CallNotice.
	awaitingPeer map[uint64]*callSetup
	// budgetFullAt is when each handset may send callRequestBurst requests again.
	budgetFullAt           map[wire.ID]clock.Time
	isOverloaded           func() bool
	listSubscribedSessions SessionSource
}

func (s *Service) serveCalls() {
	s.calls = callRequests{
		setups: map[callRequestKey]*callSetup{}, awaitingPeer: map[uint64]*callSetup{},
		budgetFullAt: map[wire.ID]clock.Time{}, isOverloaded: func() bool { return false },
		listSubscribedSessions: func(_, _ wire.ID) []*transport.Session { return nil },
	}
	transport.HandleProto(s.Endpoint, wire.KindCallRequest, transport.FromHandsets, s.handleCallRequest)
	s.ServeCallLists(s.handleCallListRequest)
	s.serveCallNotices()
	s.Env.Scheduler.AfterFunc(callExpiryInterval, s.expireCalls)
}

// SetOverloadCheck sets the condition under which this server refuses the calls of crews.
func (s *Service) SetOverloadCheck(isOverloaded func() bool) { s.calls.isOverloaded = isOverloaded }

func (c *callSetup) sendReply() {
	if c.reply != nil {
		c.reply.IsPeerReached = c.isPeerReached
		c.session.SendProto(wire.KindCallReply, c.reply)
	}
}

func (c *callSetup) finish(refusal wire.CallReply_Refusal) {
	c.reply = &wire.CallReply{Id: c.id, Refusal: refusal, Peer: c.peer}
	c.sendReply()
}

// finishIfReached replies without waiting for the members' records.
func (c *callSetup) finishIfReached() {
	if c.isOpened && c.isPeerReached {
		c.finish(callAccepted)
	}
}

func (s *Service) handleCallRequest(session *transport.Session, request *wire.CallRequest) {
	key := callRequestKey{session, request.Id}
	if known := s.calls.setups[key]; known != nil {
		known.sendReply()
		return
	}
	setup := &callSetup{callRequestKey: key, peer: request.Peer, awaitsPeer: request.AwaitsPeer}
	switch {
	case s.GetCallPolicy() == directory.CallsOff:
		setup.finish(wire.CallReply_REFUSAL_NOT_PERMITTED)
	case request.Peer != "" && identity.ValidateName(request.Peer) != nil:
		setup.peer = ""
		setup.finish(wire.CallReply_REFUSAL_NO_SUCH_HANDSET)
	case !s.tryAdmitCall(session.Peer()):
		setup.finish(wire.CallReply_REFUSAL_OVERLOADED)
	default:
		s.calls.setups[key] = setup
		s.Env.Scheduler.AfterFunc(callSetupDuration, func() { delete(s.calls.setups, key) })
		s.openCall(setup)
	}
}

func (s *Service) tryAdmitCall(caller identity.Identity) bool {
	now := s.Env.Scheduler.Now()
	fullAt := max(s.calls.budgetFullAt[caller.ID], now).Add(callRequestInterval)
	isShed := s.GetRole(caller) == identity.RoleCrew && s.calls.isOverloaded()
	if isShed || fullAt.Sub(now) > callRequestBurst*callRequestInterval || len(s.calls.setups) >= maxCallSetupCount {
		return false
	}
	s.calls.budgetFullAt[caller.ID] = fullAt
	return true
}

func (s *Service) openCall(setup *callSetup) {
	caller, peer := setup.session.Peer(), setup.peer
	names := slices.Compact([]string{caller.Name, cmp.Or(peer, caller.Name)})
	s.FetchHandsetsByName(names, true, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		own, callee := records[caller.Name], records[peer]
		if callee == nil && peer == directory.FirstOperatorName { // Its certificate needs no record.
			callee = &wire.HandsetRecord{Name: peer}
		}
		switch dispatcher := own.GetSelectionProfile().GetDispatcher(); {
		case len(errs) > 0 || s.calls.setups[setup.callRequestKey] != setup:
			setup.finish(wire.CallReply_REFUSAL_NO_QUORUM)
		case peer == "" && dispatcher == "":
			setup.finish(wire.CallReply_REFUSAL_NO_DISPATCHER)
		case peer == "":
			setup.peer = dispatcher
			s.openCall(setup)
		case peer == caller.Name || !s.GetCallPolicy().Permits(s.GetRole(caller), own, callee):
			setup.finish(wire.CallReply_REFUSAL_NOT_PERMITTED)
		case !directory.IsCallable(callee, s.Overlay.GetRingTime().UnixMilli()):
			setup.finish(wire.CallReply_REFUSAL_NO_SUCH_HANDSET)
		default:
			if s.storeCall(setup, own, callee); setup.awaitsPeer {
				s.notifyPeer(setup, callee)
			}
		}
	})
}

// storeCall writes to up to three ranges at once. An entry without its call only makes a handset try to join.
func (s *Service) storeCall(setup *callSetup, own, callee *wire.HandsetRecord) {
	caller, changes := setup.session.Peer().Name, map[wire.RangeID][]*wire.DirectoryChange{}
	group, opening := wire.FormatCallGroup(caller, callee.Name), &wire.CallRecord{FirstMember: caller, SecondMember: callee.Name}
	if s.Overlay.ClusterVersion() >= wire.ProtocolVersion5 {
		opening.HolderVersions = []uint64{computeHolderVersion(own), computeHolderVersion(callee)}
		if wire.FindCallMember(group, caller) > 0 {
			slices.Reverse(opening.HolderVersions)
		}
	}
	callRange := s.FindRange(wire.GroupID(group))
	changes[callRange] = append(changes[callRange], wrapCallChange(&wire.CallChange{Change: &wire.CallChange_Opening{Opening: opening}}))
	for _, entry := range []*wire.CallChange_Entry{{Handset: callee.Name, Peer: caller}, {Handset: caller, Peer: callee.Name}} {
		entry.KeepsEarlierCalls = s.Overlay.ClusterVersion() >= wire.ProtocolVersion5
		rangeID := s.FindRange(wire.HandsetID(entry.Handset))
		changes[rangeID] = append(changes[rangeID], wrapCallChange(&wire.CallChange{Change: &wire.CallChange_Entry_{Entry: entry}}))
	}
	refusal := callAccepted
	rpc.VisitAll(slices.Sorted(maps.Keys(changes)), func(rangeID wire.RangeID, finish func()) {
		s.StoreCommand(rangeID, &wire.DirectoryCommand{Changes: changes[rangeID]}, func(result *wire.DirectoryResult, err error) {
			if err != nil || len(result.Failures) > 0 {
				refusal = wire.CallReply_REFUSAL_NO_QUORUM
			} else if rangeID == callRange {
				setup.isOpened = true
				setup.finishIfReached()
			}
			finish()
		})
	}, func() {
		if !setup.isOpened || !setup.isPeerReached {
			setup.finish(refusal)
		}
	})
}

func (s *Service) handleCallListRequest(path registrar.HandsetPath, request *wire.CallListRequest) {
	handset := path.HandsetID
	if local := s.Shards[s.FindRange(handset)]; local != nil {
		if calls, isCurrent := local.ListEarlierCalls(handset, request, s.Overlay.GetRingTime().UnixMilli()); isCurrent {
			path.SendProto(wire.KindCallListReply, &wire.CallListReply{Request: request, Calls: calls})
		}
	}
}

func wrapCallChange(change *wire.CallChange) *wire.DirectoryChange {
	return &wire.DirectoryChange{Change: &wire.DirectoryChange_Call{Call: change}}
}

// IsClosedCall reports whether the local replica has group as a call whose latest request is older than
// wire.CallPressWindow. So no conversation outlasts the policy, and the last recording of a call has a known age.
func (s *Service) IsClosedCall(group wire.ID) bool {
	local := s.Shards[s.FindRange(group)]
	if local == nil || local.Calls[group] == nil {
		return false
	}
	// The stored time comes from a wall clock, which can be wrong.
	call := local.Calls[group]
	return s.Env.Scheduler.Since(call.AppliedAt) > wire.CallPressWindow ||
		!call.IsAppliedOnTime && s.Overlay.MeasureLeastAge(call.GetOpeningTime()) > wire.CallPressWindow
}

// SetCallPolicy needs a majority of range 0.
func (s *Service) SetCallPolicy(actor string, policy directory.CallPolicy, done func(error)) {
	if err := policy.Validate(); err != nil {
		done(err)
		return
	}
	s.FetchCallPolicy(func(_ directory.CallPolicy, err error) {
		store := func(done func(error)) { s.StoreCallPolicy(policy, s.storeSetting, done) }
		s.replaceSetting(err, s.GetCallPolicyVersion(), store, actor, "private calls "+string(policy), done)
	})
}
