package generator

import (
	"fmt"
	"time"

	"ringtalk/client"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/user"
	"ringtalk/internal/testing/workload"
)

// executePress skips a press whose handset is offline or still has an open press in the group.
func (h *simulatedHandset) executePress(planned workload.Press) {
	plan := h.shard.generator.config.Plan
	group, config := plan.Groups[planned.Group].Name, user.NewPressConfig(planned, plan.Workload.Talk)
	if h.state != stateOnline || h.user.FindPress(group) != nil {
		h.shard.skippedPresses++
		return
	}
	h.Call(func() { h.user.PressButton(group, config) })
}

// The remaining methods implement user.Device.

func (h *simulatedHandset) ReadTime() time.Duration {
	return h.instance.Now().Sub(client.Time(h.shard.generator.config.Origin))
}

// Call has no effect while the handset is offline.
func (h *simulatedHandset) Call(operation func()) {
	if h.state == stateOnline {
		h.instance.Invoke(operation)
	}
}

func (h *simulatedHandset) CallAfter(delay time.Duration, operation func()) {
	h.instance.NewTimer(operation).ResetAt(h.instance.Now().Add(delay))
}

func (h *simulatedHandset) Press(group string, priority handset.Priority) {
	if _, err := h.instance.Press(group, client.Priority(priority)); err != nil {
		h.shard.recordFailure(fmt.Errorf("%s cannot press in %s: %w", h.plan.Name, group, err))
	}
}

func (h *simulatedHandset) SendFrame(group string, payload []byte) error {
	token := h.user.FindPress(group).Token // The press may end during SendFrame.
	err := h.instance.SendFrame(group, payload)
	if err == nil {
		h.shard.generator.observeFrame(h, group, token, h.readTime())
	}
	return err
}

func (h *simulatedHandset) Release(group string) { h.instance.Release(group) }
