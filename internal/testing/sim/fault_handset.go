package sim

import (
	"slices"
	"time"

	"ringtalk/internal/testing/workload"
)

// InjectHandsetFault applies action to targets. workload.ActionDrain is a planned departure.
func (c *Cluster) InjectHandsetFault(action workload.Action, targets ...*Handset) *Fault {
	fault := c.BeginFault(action, listNames(targets))
	for _, target := range targets {
		target.faultCount++
		fault.reverts = append(fault.reverts, target.applyAction(action), func() { target.faultCount-- })
	}
	return fault
}

// applyAction applies action and returns the function that reverses it.
func (h *Handset) applyAction(action workload.Action) (revert func()) {
	switch action {
	case workload.ActionRoam:
		h.ChangeAddress()
		h.Call(h.Core.NotifyNetworkChange)
		return func() {}
	case workload.ActionRelayDrop, workload.ActionRelayDelay, workload.ActionRelayReplay, workload.ActionRelayAlter:
		h.Core.SetRelayFilter(func(message []byte, forward func([]byte)) { h.corruptRelaying(action, message, forward) })
		return func() { h.Core.SetRelayFilter(nil) }
	default:
		reconnect := h.takeOffline(action)
		return func() {
			h.recorder.RecordOnline(h.cluster.getHistoryTime())
			reconnect()
		}
	}
}

// takeOffline applies an action during which the handset does not count as connected.
func (h *Handset) takeOffline(action workload.Action) (reconnect func()) {
	switch action {
	case workload.ActionKill:
		h.discardState()
		h.Crash()
		return h.startCore
	case workload.ActionDrain:
		h.discardState()
		h.isClosing = true
		h.Call(func() { h.Core.Close(func() { h.CallAfter(0, h.Crash) }) })
		return h.startCore
	case workload.ActionPause:
		h.recorder.RecordSuspend(h.cluster.getHistoryTime())
		h.Pause()
		return h.Resume
	default:
		h.recorder.RecordSuspend(h.cluster.getHistoryTime())
		return h.cluster.impairLink(h.Host, action)
	}
}

// corruptRelaying handles one message that a faulty relay should forward unchanged.
func (h *Handset) corruptRelaying(action workload.Action, message []byte, forward func([]byte)) {
	random, retained := h.Random(), slices.Clone(message)
	switch action {
	case workload.ActionRelayReplay:
		forward(message)
		fallthrough
	case workload.ActionRelayDelay:
		h.CallAfter(sampleDuration(random, 100*time.Millisecond, 2*time.Second), func() { forward(retained) })
	case workload.ActionRelayAlter:
		retained[random.IntN(len(retained))] ^= 1 << random.IntN(8)
		forward(retained)
	}
}
