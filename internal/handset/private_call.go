package handset

import (
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/handset/registration"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// Both members of a private call listen to it for callActiveDuration after each request of either, which their profiles
// report. A member with an open press repeats the request, so the other listens whenever it talks.

// EventCallsChanged reports a change of the result of ListActiveCalls.
const EventCallsChanged EventType = "calls_changed"

const (
	callActiveDuration  = 30 * time.Second
	callRenewalInterval = 10 * time.Second
	// callHangTime keeps a call active after a burst, even if no renewal has arrived.
	callHangTime = 15 * time.Second
	// callCheckInterval is the resolution of the three above.
	callCheckInterval = time.Second
	// attemptsPerCallServer is how many unanswered requests precede a change of server.
	attemptsPerCallServer = 2
)

// Errors of StartCall.
var (
	ErrCallNotPermitted = errors.New("the policy of private calls does not permit this call")
	ErrNoSuchHandset    = errors.New("the called handset does not exist or has no access")
	ErrNoDispatcher     = errors.New("the handset's profile names no dispatcher")
	ErrUpgradePending   = errors.New("private calls need every server to run this release")
	ErrCallOverloaded   = errors.New("the servers are overloaded, or the handset has started too many calls")
	ErrCallUnavailable  = errors.New("no majority of the call's servers has answered")
)

var callErrors = map[wire.CallReply_Refusal]error{
	wire.CallReply_REFUSAL_NOT_PERMITTED:   ErrCallNotPermitted,
	wire.CallReply_REFUSAL_NO_SUCH_HANDSET: ErrNoSuchHandset,
	wire.CallReply_REFUSAL_NO_DISPATCHER:   ErrNoDispatcher,
	wire.CallReply_REFUSAL_UPGRADE_PENDING: ErrUpgradePending,
	wire.CallReply_REFUSAL_OVERLOADED:      ErrCallOverloaded,
}

var callRetryPolicy = exchange.Policy{Backoff: 30 * time.Millisecond, PromptCount: attemptsPerCallServer, MaxInterval: time.Second}

// PrivateCall is a group of the handset and Peer.
type PrivateCall struct{ Group, Peer string }

type activeCall struct {
	PrivateCall
	renewAt, activeUntil clock.Time
	// notice is nil unless it awaits its confirmation.
	notice        *wire.CallNotice
	noticeSession *transport.Session
}

type callRequest struct {
	message  *wire.CallRequest
	exchange *exchange.Exchange
	timeout  *clock.Timer
	done     func(PrivateCall, bool, error)
	// session is that of the latest of serverCount servers.
	session     *transport.Session
	serverCount int
	// call is empty until a server has stored it.
	call PrivateCall
}

// privateCalls is a handset's state of its private calls.
type privateCalls struct {
	handset *Handset
	timer   *clock.Timer
	active  []*activeCall
	// openedAtMillis has the calls of the latest profile, by peer. It is nil before the first.
	openedAtMillis map[string]int64
	// peers has the peer of each call that this run has learned of, by group.
	peers         map[string]string
	backlog       callBacklog
	startedAt     clock.Time
	requests      map[uint64]*callRequest
	lastRequestID uint64
}

func (h *Handset) startPrivateCalls() {
	p := &h.privateCalls
	*p = privateCalls{handset: h, timer: h.env.Scheduler.NewTimer(p.checkActiveCalls), startedAt: h.env.Scheduler.Now()}
	p.peers = map[string]string{}
	p.backlog.start(p)
	transport.HandleProto(h.endpoint, wire.KindCallNotice, transport.FromServers, p.handleNotice)
	transport.HandleProto(h.endpoint, wire.KindCallReply, transport.FromServers, p.handleReply)
}

// ListActiveCalls returns the calls that the caller should join, oldest first.
func (h *Handset) ListActiveCalls() (calls []PrivateCall) {
	for _, active := range h.privateCalls.active {
		calls = append(calls, active.PrivateCall)
	}
	return calls
}

// StartCall makes the call with peer active on both handsets. An empty peer is the dispatcher of the profile. It calls
// done once, within 2 s: at once after a refusal, and otherwise when the peer has joined the call.
func (h *Handset) StartCall(peer string, done func(call PrivateCall, isPeerReached bool, err error)) {
	if h.isClosed {
		done(PrivateCall{}, false, ErrClosed)
		return
	}
	h.privateCalls.startRequest(&wire.CallRequest{Peer: peer, AwaitsPeer: true}, done)
}

// AddCallPeer lets ResumeCall take the call with peer before the servers have sent a profile.
func (h *Handset) AddCallPeer(peer string) { h.privateCalls.addPeer(peer) }

// ResumeCall makes the call of group active again, so that the user can answer its recording. It ignores any other group.
func (h *Handset) ResumeCall(group string) {
	p := &h.privateCalls
	if active := p.findActiveCall(group); active != nil {
		active.activeUntil = max(active.activeUntil, h.env.Scheduler.Now().Add(callHangTime))
		return
	}
	if peer, isKnown := p.peers[group]; isKnown && !h.isClosed {
		p.activateCall(peer, callRenewalInterval)
		p.renewCall(group)
	}
}

// HasProfile reports whether the servers have sent a profile.
func (h *Handset) HasProfile() bool { return h.privateCalls.openedAtMillis != nil }

func (p *privateCalls) startRequest(message *wire.CallRequest, done func(PrivateCall, bool, error)) {
	h := p.handset
	if p.lastRequestID++; p.requests == nil {
		p.requests = map[uint64]*callRequest{}
	}
	message.Id = p.lastRequestID
	request := &callRequest{message: message, done: done}
	p.requests[message.Id] = request
	request.timeout = h.env.Scheduler.AfterFunc(noQuorumTimeout, func() {
		if request.call.Group == "" {
			p.finishRequest(request, false, ErrCallUnavailable)
		} else {
			p.finishRequest(request, false, nil)
		}
	})
	request.exchange = h.exchanges.NewExchange(func() { p.sendRequest(request) })
	request.exchange.Start(0)
}

// sendRequest keeps to one server while that may be at work, because each server that gets the request stores the call.
func (p *privateCalls) sendRequest(request *callRequest) {
	if attemptCount := request.exchange.AttemptCount(); request.session == nil || attemptCount >= attemptsPerCallServer {
		request.session = p.handset.pool.PickEntry(request.serverCount)
		request.serverCount++
		request.exchange.ResetAttempts()
	}
	if session := request.session; request.exchange.BeginAttempt(session, callRetryPolicy) {
		session.SendProto(wire.KindCallRequest, request.message)
	}
}

func (p *privateCalls) handleReply(session *transport.Session, reply *wire.CallReply) {
	request := p.requests[reply.Id]
	switch {
	case request == nil:
	case reply.Refusal == wire.CallReply_REFUSAL_UNSPECIFIED:
		request.call, request.session = p.activateCall(reply.Peer, 0), session
		if request.exchange.ResetAttempts(); reply.IsPeerReached || !request.message.AwaitsPeer {
			p.finishRequest(request, reply.IsPeerReached, nil)
		}
	case callErrors[reply.Refusal] != nil && request.call.Group == "":
		p.finishRequest(request, false, callErrors[reply.Refusal])
	case session == request.session: // Another server may still succeed.
		request.session = nil
	}
}

func (p *privateCalls) finishRequest(request *callRequest, isPeerReached bool, err error) {
	delete(p.requests, request.message.Id)
	request.timeout.Stop()
	request.exchange.Stop()
	request.done(request.call, isPeerReached, err)
}

func (p *privateCalls) handleNotice(session *transport.Session, notice *wire.CallNotice) {
	if !p.handset.isClosed {
		group := p.activateCall(notice.Caller, 0).Group
		active := p.findActiveCall(group)
		active.notice, active.noticeSession = notice, session
		p.confirmNotice(group)
	}
}

// confirmNotice returns the latest notice of a call once the user would hear a burst in it.
func (p *privateCalls) confirmNotice(group string) {
	h, active := p.handset, p.findActiveCall(group)
	if active == nil || active.notice == nil || h.user.state != wire.PresenceState_PRESENCE_STATE_LISTENING {
		return
	}
	if c, err := h.findJoinedCall(group); err == nil && c.subscription.State() == subscription.Joined {
		active.noticeSession.SendProto(wire.KindCallNoticeReceipt, active.notice)
		active.notice, active.noticeSession = nil, nil
	}
}

// activateCall takes the time since the call's latest request.
func (p *privateCalls) activateCall(peer string, age time.Duration) PrivateCall {
	h := p.handset
	now, call := h.env.Scheduler.Now(), PrivateCall{wire.FormatCallGroup(h.name, peer), peer}
	active := p.findActiveCall(call.Group)
	if active == nil {
		active = &activeCall{PrivateCall: call}
		p.active = append(p.active, active)
		h.recordings.ObserveCall(call.Group)
		h.emitEvent(Event{Type: EventCallsChanged})
	}
	active.renewAt, active.activeUntil = max(active.renewAt, now.Add(callRenewalInterval-age)), now.Add(callActiveDuration)
	p.timer.ResetIfEarlier(now.Add(callCheckInterval))
	return call
}

func (p *privateCalls) findActiveCall(group string) *activeCall {
	if index := slices.IndexFunc(p.active, func(active *activeCall) bool { return active.Group == group }); index >= 0 {
		return p.active[index]
	}
	return nil
}

// observeProfile also activates a call that has ended while the handset had no coverage. The join finds its bursts.
func (p *privateCalls) observeProfile(calls []registration.RecentCall) {
	known, maxAge := p.openedAtMillis, p.handset.env.Scheduler.Since(p.startedAt)+callActiveDuration
	maxMissedAge := p.handset.env.Scheduler.Since(p.handset.recordings.GetCallTrackingStart()) + callActiveDuration
	p.openedAtMillis = make(map[string]int64, len(calls))
	for _, call := range calls {
		openedAtMillis := call.OpenedAt.UnixMilli()
		if p.openedAtMillis[call.Peer] = openedAtMillis; openedAtMillis == known[call.Peer] {
			continue
		}
		if group := p.addPeer(call.Peer); known != nil || call.Age < maxAge {
			p.activateCall(call.Peer, call.Age)
		} else {
			p.handset.recordings.ReportUnjoinedCall(group)
			if call.Age < maxMissedAge {
				p.handset.recordings.FinishCall(group)
			}
		}
	}
	p.backlog.observeProfile(calls, maxMissedAge)
}

func (p *privateCalls) addPeer(peer string) (group string) {
	group = wire.FormatCallGroup(p.handset.name, peer)
	p.peers[group] = peer
	return group
}

// observeEarlierCall takes a call of the backlog. One that has ended stays inactive, so that it displaces no live one.
func (p *privateCalls) observeEarlierCall(peer string, age time.Duration) {
	if group := p.addPeer(peer); age < callActiveDuration {
		p.activateCall(peer, age)
	} else if p.findActiveCall(group) == nil {
		p.handset.recordings.FinishCall(group)
	}
}

// renewCall runs while the handset has an open press in group, or is about to.
func (p *privateCalls) renewCall(group string) {
	now := p.handset.env.Scheduler.Now()
	if active := p.findActiveCall(group); active != nil && now >= active.renewAt {
		active.renewAt = now.Add(noQuorumTimeout) // A success postpones it further.
		p.startRequest(&wire.CallRequest{Peer: active.Peer}, func(PrivateCall, bool, error) {})
	}
}

func (p *privateCalls) checkActiveCalls() {
	h, count := p.handset, len(p.active)
	if h.isClosed {
		return
	}
	now := h.env.Scheduler.Now()
	for _, active := range p.active {
		c, err := h.findJoinedCall(active.Group)
		if err != nil {
			continue
		}
		if c.getOpenPress() != nil {
			p.renewCall(active.Group)
		}
		if c.getOpenPress() != nil || c.hasBurst() {
			active.activeUntil = max(active.activeUntil, now.Add(callHangTime))
		}
	}
	for _, active := range p.active {
		if now >= active.activeUntil {
			h.recordings.FinishCall(active.Group)
		}
	}
	if p.active = slices.DeleteFunc(p.active, func(active *activeCall) bool { return now >= active.activeUntil }); len(p.active) < count {
		h.emitEvent(Event{Type: EventCallsChanged})
	}
	if len(p.active) > 0 {
		p.timer.ResetAfter(callCheckInterval)
	}
}
