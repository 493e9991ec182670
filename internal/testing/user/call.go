package user

import (
	"errors"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// answerDelay is how long after the caller's burst a callee presses.
const answerDelay = 700 * time.Millisecond

// CallDevice is a Device that has private calls. Its methods run inside the handset's machine.
type CallDevice interface {
	StartCall(peer string, done func(call handset.PrivateCall, isPeerReached bool, err error))
	ListActiveCalls() []handset.PrivateCall
	Join(group string) error
	Leave(group string)
}

// callState lasts for one run of the handset.
type callState struct {
	joined []handset.PrivateCall
	// talkedGroups has the joined calls in which the user has pressed or is about to. It answers only the others.
	talkedGroups []string
}

// PlanAnswers returns User.PlanAnswer for the handset with handsetIndex.
func PlanAnswers(plan *workload.Plan, handsetIndex int) func(peer string) *PressConfig {
	return func(peer string) *PressConfig {
		for _, call := range plan.Calls {
			if call.Callee == handsetIndex && plan.Handsets[call.Caller].Name == peer && call.AnswerFrameCount > 0 {
				return new(NewPressConfig(workload.Press{FrameCount: call.AnswerFrameCount}, plan.Workload.Talk))
			}
		}
		return nil
	}
}

// CallPeer starts a private call, and presses as soon as peer is reached. It runs inside the handset's machine.
func (u *User) CallPeer(peer string, config PressConfig) {
	startedAt, group := u.readTime(), wire.FormatCallGroup(u.Name(), peer)
	u.Calls.StartCall(peer, func(_ handset.PrivateCall, isPeerReached bool, err error) {
		u.RecordCall(startedAt, u.readTime(), group, peer, describeCallResult(isPeerReached, err))
		if isPeerReached {
			u.joinActiveCalls()
			u.calls.talkedGroups = append(u.calls.talkedGroups, group)
			u.device.CallAfter(0, func() { u.pressInCall(group, config) })
		}
	})
}

func describeCallResult(isPeerReached bool, err error) string {
	switch {
	case errors.Is(err, handset.ErrCallUnavailable):
		return history.CallNoQuorum
	case errors.Is(err, handset.ErrCallOverloaded):
		return history.CallOverloaded
	case err != nil:
		return err.Error()
	case !isPeerReached:
		return history.CallUnreached
	}
	return ""
}

func (u *User) findCall(group string) int {
	return slices.IndexFunc(u.calls.joined, func(call handset.PrivateCall) bool { return call.Group == group })
}

// HasJoinedCall reports whether group is an active private call.
func (u *User) HasJoinedCall(group string) bool { return u.findCall(group) >= 0 }

func (u *User) pressInCall(group string, config PressConfig) {
	if u.HasJoinedCall(group) && u.Calls.Join(group) == nil { // A handset that is closing joins nothing.
		u.PressButton(group, config)
	}
}

// joinActiveCalls records no join, so that the checker does not depend on it to expect the user to hear a call.
func (u *User) joinActiveCalls() {
	active := u.Calls.ListActiveCalls()
	for _, call := range u.calls.joined {
		if !slices.Contains(active, call) {
			u.Calls.Leave(call.Group)
			u.calls.talkedGroups = slices.DeleteFunc(u.calls.talkedGroups, func(group string) bool { return group == call.Group })
		}
	}
	u.calls.joined = slices.DeleteFunc(active, func(call handset.PrivateCall) bool { return u.Calls.Join(call.Group) != nil })
}

func (u *User) followCalls(event handset.Event) {
	if event.Type == handset.EventCallsChanged && u.Calls != nil {
		u.joinActiveCalls()
	}
	index := u.findCall(event.Group)
	if event.Type != handset.EventBurstEnded || index < 0 || u.PlanAnswer == nil || slices.Contains(u.calls.talkedGroups, event.Group) {
		return
	}
	if config := u.PlanAnswer(u.calls.joined[index].Peer); config != nil {
		group := event.Group // A closure that captures event would move every event to the heap.
		u.calls.talkedGroups = append(u.calls.talkedGroups, group)
		u.device.CallAfter(answerDelay, func() { u.pressInCall(group, *config) })
	}
}
