package sim

import (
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
		h.Core.SetRelayFilter(workload.NewRelayFilter(action, h.Random(), h.CallAfter))
		return func() { h.Core.SetRelayFilter(nil) }
	default:
		reconnect := h.takeOffline(action)
		return func() {
			h.user.RecordOnline(h.cluster.getHistoryTime())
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
		h.user.RecordSuspend(h.cluster.getHistoryTime())
		h.Pause()
		return h.Resume
	default:
		h.user.RecordSuspend(h.cluster.getHistoryTime())
		return h.cluster.impairLink(h.Host, action)
	}
}
