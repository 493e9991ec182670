package generator

import (
	"fmt"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/testing/dispatcher"
	"ringtalk/internal/testing/workload"
)

// startDispatchers starts this host's share of the sites' consoles. No fault targets them. Their links
// have the handsets' delay and packet loss, but none of the radio's impairments.
func (g *Generator) startDispatchers() {
	for site := g.config.HostIndex; site < g.config.Plan.Workload.Sites; site += max(g.config.HostCount, 1) {
		s := g.shards[site%len(g.shards)]
		s.call(func() {
			if err := s.startDispatcher(site); err != nil {
				s.recordFailure(fmt.Errorf("start %s: %w", dispatcher.FormatName(site), err))
			}
		})
	}
}

func (s *shard) startDispatcher(site int) error {
	plan := &workload.Handset{Name: dispatcher.FormatName(site), Site: site}
	h, err := newSimulatedHandset(s, len(s.generator.handsets)+site, plan, identity.RoleDispatcher)
	if err != nil {
		return err
	}
	h.link.access = nil
	user := &dispatcher.Dispatcher{Recorder: h.user.Recorder, AfterReaction: func(acknowledge func()) {
		h.instance.NewTimer(acknowledge).ResetAfter(dispatcher.GetReactionTime(site))
	}}
	clientConfig := h.buildConfig()
	clientConfig.OnEvent = func(event client.Event) {
		if event.Type == client.EventAlarmsChanged {
			user.HandleChanges(h.readArrivalTime())
		}
	}
	started, err := h.startUDPDevice(clientConfig)
	if err != nil {
		return err
	}
	h.instance = started
	h.instance.Invoke(func() {
		user.Recorder.RecordDispatcher(h.readTime())
		user.Console, err = started.parts.Core.WatchAlarms()
	})
	return err
}
