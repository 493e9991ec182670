package generator

import (
	"ringtalk/client"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// kill stops the handset without notice. It loses all state.
func (h *simulatedHandset) kill() {
	if h.goOffline() {
		h.discardInstance()
	}
}

// drain removes the handset for good, after it has handed over its relay children.
func (h *simulatedHandset) drain() {
	if h.goOffline() {
		h.instance.Invoke(func() { h.instance.Close(h.discardInstance) })
	}
	h.state = stateRemoved
}

// discardInstance stops the instance at once, but keeps its port open for the datagrams that are
// already on its link.
func (h *simulatedHandset) discardInstance() {
	network := h.shard.generator.config.Plan.Workload.Network
	maxLinkDelay := network.HandsetDelay + network.HandsetJitter + network.SiteDelay
	h.instance.SetPaused(true)
	h.shard.loop.NewTimer(h.instance.Abort).ResetAfter(maxLinkDelay.Duration() + client.FrameDuration)
}

// goOffline records that the running instance stops, and returns false if there is none.
func (h *simulatedHandset) goOffline() bool {
	h.resume()
	if h.state != stateOnline {
		return false
	}
	h.instance.Invoke(h.user.DiscardState)
	h.state, h.traffic.relayedBytes = stateStopped, 0
	for _, membership := range h.memberships {
		membership.setState(min(membership.state, joinRequested))
	}
	return true
}

func (h *simulatedHandset) restart() {
	if h.state == stateStopped {
		h.start()
	}
}

func (h *simulatedHandset) pause() {
	h.Call(func() {
		h.user.RecordSuspend(h.readTime())
		h.state = statePaused
		h.instance.SetPaused(true)
	})
}

func (h *simulatedHandset) resume() {
	if h.state == statePaused {
		h.user.RecordOnline(h.shard.generator.convertTime(client.Now()))
		h.state = stateOnline
		h.instance.SetPaused(false)
		h.joinRequestedGroups()
	}
}

// depart removes a relay as part of the workload's churn.
func (h *simulatedHandset) depart(action workload.Action) {
	generator := h.shard.generator
	generator.config.History.Add(&history.Record{
		Type: history.TypeFault, Time: generator.convertTime(client.Now()),
		Action: string(action), Targets: []string{h.plan.Name}, Churn: true,
	})
	if action == workload.ActionKill {
		h.kill()
	}
	h.drain() // After a kill, this only prevents a restart.
}
