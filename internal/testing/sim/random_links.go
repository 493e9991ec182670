package sim

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// FirstLinkSeed is the first seed that selects one of linkKinds. Lower seeds never do.
const FirstLinkSeed = 1_000_000_000

const (
	// kindSiteLink has a lasting cut between two of three sites.
	kindSiteLink scenarioKind = "site_link"
	// kindDelayStep changes the delay of handsets' links, while graceful restarts cause new handshakes.
	kindDelayStep scenarioKind = "delay_step"
	// kindRepeatedChange repeats a large change that failed in a partition, and then reverses a part of it.
	kindRepeatedChange scenarioKind = "repeated_change"

	actionDelayStep workload.Action = "delay_step"
)

// fastLink is the link on which the handsets of kindDelayStep start.
var fastLink = netem.Profile{Delay: 2 * time.Millisecond}

var linkKinds = []scenarioKind{kindSiteLink, kindDelayStep, kindRepeatedChange}

// cutSiteLink drops the traffic of servers and handsets between two sites, in one or both directions, for many seconds.
func (s *scenario) cutSiteLink() {
	first, second := s.sampleSite(), s.sampleSite()
	if first[0].Site() == second[0].Site() || !s.areServersRecovered() {
		return
	}
	servers := slices.Concat(first, second)
	fault, isOneWay := s.BeginFault(ActionCutLinks, listNames(servers)), s.random.IntN(4) == 0
	fault.unavailable = servers
	for _, source := range s.listSiteHosts(first) {
		for _, destination := range s.listSiteHosts(second) {
			fault.blockPath(source, destination, isOneWay)
		}
	}
	s.quorum.startTracking()
	fault.EndAfter(sampleDuration(s.random, 5*time.Second, faultPhaseDuration))
}

// listSiteHosts returns the hosts of the servers of one site, and of its handsets.
func (s *scenario) listSiteHosts(servers []*Server) (hosts []*simnet.Host) {
	for _, server := range servers {
		hosts = append(hosts, server.Host)
	}
	for _, user := range s.Handsets {
		if user.Site() == servers[0].Site() {
			hosts = append(hosts, user.Host)
		}
	}
	return hosts
}

// stepLinkDelay moves handsets to links with another delay, which still lets a frame arrive within 400 ms.
func (s *scenario) stepLinkDelay() {
	targets := sampleElements(s.random, s.Handsets, sampleElement(s.random, 1, len(s.Handsets)))
	delay := sampleElement(s.random, fastLink.Delay, sampleDuration(s.random, 0, 110*time.Millisecond), 100*time.Millisecond)
	for _, target := range targets {
		target.SetLink(netem.Profile{Delay: delay})
	}
	s.BeginFault(actionDelayStep, listNames(targets)).EndAfter(time.Millisecond)
}

// repeatLargeChange sends a change of several datagrams, which names a member, through a server that is cut off. Once that
// has failed, it repeats the change and removes the member, who must stay removed when the partition ends.
func (s *scenario) repeatLargeChange() {
	const fillerCount = 300
	group, server := sampleElement(s.random, s.groups...), s.sampleServer()
	if s.isChanging[group] || !s.areServersRecovered() || s.mayRemoveMajority([]*Server{server}) {
		return
	}
	s.isChanging[group] = true
	names := []string{s.sampleMember(group)}
	for index := range fillerCount {
		names = append(names, fmt.Sprint("unenrolled-member-", index))
	}
	change := newGroupOperation(directory.GroupChange{Name: group.Name, Members: directory.NewMembers(names...)})
	removal := newGroupOperation(directory.GroupChange{Name: group.Name, RemovedMembers: names})
	removeMember := func() {
		s.coverage["repeated_change"]++
		s.restrictTemporarily(group, history.ActionRemove, names[0], removal,
			directory.GroupChange{Name: group.Name, Members: directory.NewMembers(names[0])})
	}
	s.InjectServerFault(workload.ActionIsolate, server).EndAfter(sampleDuration(s.random, 4*time.Second, 11*time.Second))
	s.pendingOperationCount++
	server.Call(func() {
		change(server, func(error) {
			s.AfterFunc(0, func() {
				s.pendingOperationCount--
				s.runOperation(change, removeMember)
			})
		})
	})
}
