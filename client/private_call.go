package client

import (
	"context"
	"slices"
	"time"

	"ringtalk/internal/handset"
)

// EventCallsChanged reports a change of Selection.Calls, or of the result of InlineHandset.ListActiveCalls.
const EventCallsChanged = EventType(handset.EventCallsChanged)

const (
	// CallAnswerTimeout is how long after a burst of a private call the talk button stays in that call.
	CallAnswerTimeout = 10 * time.Second
	// CallStartTimeout is how long it stays there after StartCall.
	CallStartTimeout = 20 * time.Second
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
			if err == nil && !isCancelled {
				h.scanner.followCalls()
				h.scanner.enterCall(call.Group, CallStartTimeout)
			}
			done(call, err)
		})
		return func() { isCancelled = true }
	})
}

// EndCall returns the talk button from a private call at once. A further burst of the peer moves it there again.
func (h *Handset) EndCall() { h.runOnLoop(h.scanner.endCall) }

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

// callState is a scanner's state of the private calls.
type callState struct {
	active     []Call
	listActive func() []Call
	// talkGroup is Selection.CallGroup. heardToken is that of the latest burst that has moved the talk button there.
	talkGroup  string
	heardGroup string
	heardToken uint64
	// restartTimeout is nil if only a gateway's user knows where its talk button goes.
	restartTimeout func(time.Duration)
}

func (h *Handset) trackCallAnswers() {
	s := h.scanner
	var timer *Timer
	timer = h.inline.NewTimer(func() {
		if group := s.groups[s.calls.talkGroup]; group != nil && group.hasOpenPress {
			timer.ResetAfter(CallAnswerTimeout)
		} else {
			s.endCall()
		}
	})
	s.calls.restartTimeout = timer.ResetAfter
}

// applyTo sets the fields of selection that the handset maintains.
func (c *callState) applyTo(selection *Selection) {
	if selection.Calls, selection.CallGroup = nil, ""; !selection.IgnoresAssignment {
		selection.Calls, selection.CallGroup = c.active, c.talkGroup
	}
}

// followCalls joins and leaves the groups of the active calls.
func (s *scanner) followCalls() {
	if s.calls.active = s.calls.listActive(); !s.isCall(s.calls.talkGroup) {
		s.calls.talkGroup = ""
	}
	if err := s.applySelection(s.selection, !s.defersIncidents); err != nil {
		s.reportUnjoinedGroups(err)
	}
}

func (s *scanner) isCall(group string) bool {
	return slices.ContainsFunc(s.calls.active, func(call Call) bool { return call.Group == group })
}

// enterCall moves the talk button to group for timeout.
func (s *scanner) enterCall(group string, timeout time.Duration) {
	if s.calls.restartTimeout == nil {
		return
	}
	if s.calls.restartTimeout(timeout); s.calls.talkGroup != group {
		s.calls.talkGroup = group
		s.refreshSelection()
	}
}

func (s *scanner) endCall() {
	if s.calls.talkGroup != "" {
		s.calls.talkGroup = ""
		s.refreshSelection()
	}
}

// noteHeardCall lets the user answer a call that it hears. Neither a second caller nor the rest of a burst after EndCall
// takes the talk button, and nothing moves that of a console.
func (s *scanner) noteHeardCall(frame Frame) {
	c := &s.calls
	if len(c.active) == 0 || !s.isCall(frame.Group) {
		return
	}
	isNewBurst := frame.Group != c.heardGroup || frame.Token != c.heardToken
	if c.talkGroup == frame.Group || c.talkGroup == "" && isNewBurst && !s.selection.MixesAudio {
		c.heardGroup, c.heardToken = frame.Group, frame.Token
		s.enterCall(frame.Group, CallAnswerTimeout)
	}
}

// notePressChange gives the peer the time to answer.
func (s *scanner) notePressChange(group string) {
	if group == s.calls.talkGroup {
		s.enterCall(group, CallAnswerTimeout)
	}
}
