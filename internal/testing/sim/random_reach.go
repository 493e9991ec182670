package sim

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/handset/registration"
	"ringtalk/internal/testing/workload"
)

// FirstReachSeed is the first of the seeds that select kindPartialReach.
const FirstReachSeed = 9_000_000_000

// FirstReachFaultSeed is the first of the seeds that select kindReachFault.
const FirstReachFaultSeed = 10_000_000_000

const (
	// kindReachFault has the reach of kindPartialReach, and one server fault at a time. Each site has several servers.
	kindReachFault scenarioKind = "reach_fault"
	// maxIncidentDelayAfterFault replaces maxIncidentDelay while a server has a fault.
	maxIncidentDelayAfterFault = 10 * time.Second
	// reachSettlingTime lets a handset notice an unreachable server at its next refresh.
	reachSettlingTime = 30 * time.Second
	// kindPartialReach cuts one link between servers or sites at a time, while each handset reaches only some sites.
	kindPartialReach scenarioKind = "partial_reach"
	// maxIncidentDelay is how long a connected member may take to learn of an incident while a link is down.
	maxIncidentDelay = 5 * time.Second
)

// restrictReach gives each handset up to three sites, for the whole scenario. The set includes a site in which
// it knows a server.
func (s *scenario) restrictReach() {
	for _, user := range s.Handsets {
		reachedSites := []string{sampleElement(s.random, user.knownServers...).Site()}
		for range s.random.IntN(3) {
			reachedSites = append(reachedSites, s.sampleServer().Site())
		}
		s.Logger().Info("handset reaches sites", "host", user.Name(), "sites", reachedSites)
		for _, server := range s.Servers {
			if !slices.Contains(reachedSites, server.Site()) {
				s.Block(user.Host, server.Host)
				s.Block(server.Host, user.Host)
			}
		}
	}
}

func (k scenarioKind) restrictsReach() bool { return k == kindPartialReach || k == kindReachFault }

func (s *scenario) scheduleReachFaults() {
	actions := []workload.Action{
		workload.ActionKill, workload.ActionPause, workload.ActionIsolate, ActionIsolateInbound, ActionIsolateOutbound,
		ActionStallDisk, ActionDisconnect, ActionRestart,
	}
	s.restrictReach()
	s.RunFor(reachSettlingTime)
	s.repeatRandomly(time.Second, func() {
		if !s.areServersRecovered() {
			return
		}
		duration := recoveryDuration + sampleDuration(s.random, time.Second, faultPhaseDuration)
		s.InjectServerFault(sampleElement(s.random, actions...), s.sampleServer()).EndAfter(duration)
		if delay := sampleDuration(s.random, 0, faultPhaseDuration/2); delay+maxIncidentDelayAfterFault < duration {
			s.runAfter(delay, func() { s.verifyIncidentDelivery(maxIncidentDelayAfterFault) })
		}
	})
}

func (s *scenario) scheduleLinkCuts() {
	s.restrictReach()
	s.RunFor(reachSettlingTime)
	s.repeatRandomly(time.Second, s.cutOneLink)
}

// cutOneLink drops the traffic between the servers of two sites, or between two servers, in one or both directions.
func (s *scenario) cutOneLink() {
	first, second := s.sampleSite(), s.sampleSite()
	if s.random.IntN(3) == 0 {
		first, second = []*Server{s.sampleServer()}, []*Server{s.sampleServer()}
	}
	if first[0] == second[0] || !s.areServersRecovered() {
		return
	}
	duration := sampleDuration(s.random, time.Second, faultPhaseDuration)
	s.CutServerLinks(first, second, s.random.IntN(3) == 0).EndAfter(duration)
	if delay := sampleDuration(s.random, 0, faultPhaseDuration/2); delay+maxIncidentDelay < duration {
		s.runAfter(delay, func() { s.verifyIncidentDelivery(maxIncidentDelay) })
	}
}

// CutServerLinks drops the traffic from each of sources to each of destinations, and also back unless isOneWay.
func (c *Cluster) CutServerLinks(sources, destinations []*Server, isOneWay bool) *Fault {
	servers := slices.Concat(sources, destinations)
	fault := c.BeginFault(ActionCutLinks, listNames(servers))
	fault.unavailable = servers
	for _, source := range sources {
		for _, destination := range destinations {
			fault.blockPath(source.Host, destination.Host, isOneWay)
		}
	}
	c.quorum.startTracking()
	return fault
}

// CutLinksWithoutDetours is ActionCutLinks, and keeps all running servers from searching for detours until they restart.
func (c *Cluster) CutLinksWithoutDetours(servers ...*Server) *Fault {
	for _, server := range c.Servers {
		server.Node.Overlay.DisableDetours()
	}
	return c.InjectServerFault(ActionCutLinks, servers...)
}

// verifyIncidentDelivery opens an incident of all handsets, and requires that each gets it in its profile.
func (s *scenario) verifyIncidentDelivery(timeout time.Duration) {
	s.coverage["incident_during_cut"]++
	incident := &Group{Name: fmt.Sprint("incident-", s.coverage["incident_during_cut"]), IsIncident: true, Members: listNames(s.Handsets)}
	s.beginStoringGroups([]*Group{incident}, func() {})
	s.runAfter(timeout, func() {
		for _, user := range s.Handsets {
			isIncident := func(group registration.Membership) bool { return group.Name == incident.Name }
			if !slices.ContainsFunc(user.Core.Profile().Incidents, isIncident) && s.resumptionErr == nil {
				s.resumptionErr = fmt.Errorf("%s lacks %s after %v, at %v", user.Name(), incident.Name, timeout, s.Now())
			}
		}
	})
}
