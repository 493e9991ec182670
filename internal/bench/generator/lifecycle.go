package generator

import (
	"ringtalk/client"
	"ringtalk/internal/history"
	"ringtalk/internal/workload"
)

// kill stops the handset without notice. It loses all state.
func (h *simulatedHandset) kill() {
	if h.goOffline() {
		h.instance.Abort()
	}
}

// drain removes the handset for good, after it has handed over its relay children.
func (h *simulatedHandset) drain() {
	if h.goOffline() {
		h.instance.Invoke(func() { h.instance.Close(h.instance.Abort) })
	}
	h.state = stateRemoved
}

// goOffline records that the running instance stops, and returns false if there is none.
func (h *simulatedHandset) goOffline() bool {
	h.resume()
	if h.state != stateOnline {
		return false
	}
	h.instance.Invoke(func() { h.recorder.RecordOffline(h.readTime()) })
	h.state, h.traffic.relayedBytes = stateStopped, 0
	for _, membership := range h.memberships {
		membership.reset()
	}
	return true
}

func (h *simulatedHandset) restart() {
	if h.state == stateStopped {
		h.start()
	}
}

func (h *simulatedHandset) pause() {
	h.invoke(func() {
		h.recorder.RecordSuspend(h.readTime())
		h.state = statePaused
		h.instance.SetPaused(true)
	})
}

func (h *simulatedHandset) resume() {
	if h.state == statePaused {
		h.recorder.RecordOnline(h.shard.generator.convertTime(client.Now()))
		h.state = stateOnline
		h.instance.SetPaused(false)
		h.joinRequestedGroups()
	}
}

// depart removes a relay as part of the workload's churn.
func (h *simulatedHandset) depart(isSilent bool) {
	generator := h.shard.generator
	action, stop := workload.ActionDrain, h.drain
	if isSilent {
		action, stop = workload.ActionKill, h.kill
	}
	generator.config.History.Add(&history.Record{
		Type: history.TypeFault, Time: generator.convertTime(client.Now()),
		Action: string(action), Targets: []string{h.plan.Name}, Churn: true,
	})
	stop()
	h.state = stateRemoved
}
