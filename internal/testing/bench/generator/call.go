package generator

import (
	"ringtalk/client"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/user"
	"ringtalk/internal/testing/workload"
)

// executeCall skips a call whose handset is offline.
func (h *simulatedHandset) executeCall(planned workload.Call) {
	plan := h.shard.generator.config.Plan
	config := user.NewPressConfig(workload.Press{FrameCount: planned.FrameCount}, plan.Workload.Talk)
	h.Call(func() { h.user.CallPeer(plan.Handsets[planned.Callee].Name, config) })
}

// callDevice implements user.CallDevice for a UDP handset.
type callDevice struct{ *simulatedHandset }

func (d callDevice) StartCall(peer string, done func(handset.PrivateCall, bool, error)) {
	d.udp.StartCall(peer, func(call client.StartedCall, err error) {
		done(handset.PrivateCall(call.Call), call.IsPeerReached, err)
	})
}

func (d callDevice) ListActiveCalls() (calls []handset.PrivateCall) {
	for _, call := range d.udp.ListActiveCalls() {
		calls = append(calls, handset.PrivateCall(call))
	}
	return calls
}

func (d callDevice) Join(group string) error { return d.udp.Join(group) }

func (d callDevice) Leave(group string) { d.udp.Leave(group) }
