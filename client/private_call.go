package client

import (
	"context"
	"slices"
	"time"

	"ringtalk/internal/handset"
	"ringtalk/internal/handset/talkgroup"
)

// EventCallsChanged reports a change of Selection.Calls, or of the result of InlineHandset.ListActiveCalls.
const EventCallsChanged = EventType(handset.EventCallsChanged)

const (
	// CallAnswerTimeout is how long after a burst of a private call the talk button stays in that call.
	CallAnswerTimeout = talkgroup.CallAnswerTimeout
	// CallStartTimeout is how long it stays there after StartCall.
	CallStartTimeout = talkgroup.CallStartTimeout
)

// The errors of StartCall.
var (
	ErrCallNotPermitted = handset.ErrCallNotPermitted // The overlay's policy excludes the two handsets.
	ErrNoSuchHandset    = handset.ErrNoSuchHandset    // The peer is unknown, revoked or expired.
	ErrNoDispatcher     = handset.ErrNoDispatcher     // The peer is empty, and so is Assignment.Dispatcher.
	ErrUpgradePending   = handset.ErrUpgradePending   // A server runs the previous release.
	ErrCallOverloaded   = handset.ErrCallOverloaded   // The server is shedding new work.
	ErrCallUnavailable  = handset.ErrCallUnavailable  // The handset is offline, or a range has no majority.
)

// Call is a private call: a group whose only members are the handset and Peer.
type Call struct {
	Group string `json:"group"`
	Peer  string `json:"peer"`
}

// StartedCall is the result of StartCall.
type StartedCall struct {
	Call
	// IsPeerReached is false unless a handset of the peer has joined the call, with its sound on. The peer gets the
	// bursts that it does not hear as missed ones.
	IsPeerReached bool `json:"isPeerReached"`
}

// RecentCall is a call that either member has started or talked in at OpenedAt, to within 10 s.
type RecentCall struct {
	Call
	OpenedAt time.Time `json:"openedAt"`
}

// StartCall opens a private call with peer, or with the dispatcher of the handset's profile if peer is empty. It blocks
// for at most 2 s. The handset has then joined the call's group, and Selection.GetTalkGroup returns it. The peer notices
// nothing before the first burst.
func (h *Handset) StartCall(ctx context.Context, peer string) (StartedCall, error) {
	return awaitResult(ctx, h, func(done func(StartedCall, error)) func() {
		isCancelled := false
		h.inline.StartCall(peer, func(call StartedCall, err error) {
			if s := h.scanner; err == nil && !isCancelled && s.talk.tracksUser && !s.selection.IgnoresAssignment {
				s.talk.StartCall(s.getElapsedTime(), call.Group)
				s.followCalls()
			}
			done(call, err)
		})
		return func() { isCancelled = true }
	})
}

// EndCall returns the talk button from a private call at once. A further burst of the peer moves it there again.
func (h *Handset) EndCall() {
	h.runOnLoop(func() {
		h.scanner.talk.EndCall()
		h.scanner.refreshSelection()
	})
}

// StartCall is like Handset.StartCall, but passes the result to done and joins no group.
func (h *InlineHandset) StartCall(peer string, done func(StartedCall, error)) {
	h.core.StartCall(peer, func(call handset.PrivateCall, isPeerReached bool, err error) {
		done(StartedCall{Call(call), isPeerReached}, err)
	})
}

// ListActiveCalls returns what a Handset has in Selection.Calls. An InlineHandset must join and leave their groups itself.
func (h *InlineHandset) ListActiveCalls() (calls []Call) {
	for _, call := range h.core.ListActiveCalls() {
		calls = append(calls, Call(call))
	}
	return calls
}

// followCalls joins and leaves the groups of the active calls.
func (s *scanner) followCalls() {
	s.calls = s.subscriber.ListActiveCalls()
	s.removeUnusableGroups()
	s.refreshSelection()
}

func (s *scanner) isCall(group string) bool {
	return slices.ContainsFunc(s.calls, func(call Call) bool { return call.Group == group })
}
