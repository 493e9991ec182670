package generator

import (
	"fmt"

	"ringtalk/client"
	"ringtalk/internal/testing/dispatcher"
	"ringtalk/internal/testing/history"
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
	config, name := &s.generator.config, dispatcher.FormatName(site)
	credentials, err := config.IssueDispatcher(name)
	if err != nil {
		return err
	}
	index := len(config.Plan.Handsets) + site
	h := &simulatedHandset{
		shard: s, index: index, plan: &workload.Handset{Name: name, Site: site}, credentials: credentials,
		link: newHandsetLink(config.Plan.Workload, index, name),
	}
	h.link.access = nil
	user := &dispatcher.Dispatcher{Recorder: history.NewRecorder(name, config.History), AfterReaction: func(acknowledge func()) {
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
