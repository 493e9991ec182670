package sim

import (
	"math/rand/v2"
	"time"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// FirstFallbackSeed is the first of the seeds that select kindFallback.
const FirstFallbackSeed = 7_000_000_000

const (
	// kindFallback cuts off sites with their crews, who talk in the fallback group while a server of theirs may fail.
	kindFallback scenarioKind = "fallback"
	// smallSiteOutage is how long after a server's return a site of one or two servers may need for its next grant:
	// the delay of a sole voter, the wait for old leases, and a margin.
	smallSiteOutage = 9 * time.Second
)

func enableFallbackGroups(config *Config, random *rand.Rand) {
	config.HasFallbackGroups, config.SiteCount, config.ServerCount = true, 3, sampleElement(random, 3, 4, 6, 9, 9, 12)
}

func (s *scenario) scheduleSiteCuts() {
	s.AddHandsets(2*s.config.SiteCount, handset.RelayConfig{})
	// A handset without any group may have no session in its own site.
	s.groups = append(s.groups, requireValue(s.CreateGroup("all-sites", false, s.Handsets)))
	s.exclusiveUntil = s.Now() + time.Second // A handset that has only just joined may have none either.
	s.repeatRandomly(time.Second, s.cutOffRandomSite)
	s.repeatRandomly(200*time.Millisecond, s.pressInFallback)
}

// cutOffRandomSite runs one cut at a time.
func (s *scenario) cutOffRandomSite() {
	if !s.areServersRecovered() || s.hasMissingVoter() || s.Now() < s.exclusiveUntil {
		return
	}
	site, duration := s.random.IntN(s.config.SiteCount), sampleDuration(s.random, time.Second, 20*time.Second)
	s.coverage["site_cut"]++
	s.CutOffSite(site).EndAfter(duration)
	s.exclusiveUntil = s.Now() + duration + smallSiteOutage
	if failureDelay := sampleDuration(s.random, 6*time.Second, 20*time.Second); failureDelay < duration {
		s.AfterFunc(failureDelay, func() { s.failFallbackVoter(site) })
	}
}

func (s *scenario) failFallbackVoter(site int) {
	group := s.GetFallbackGroup(site)
	voters, duration := s.ListReplicas(group), sampleDuration(s.random, 0, 2*time.Second)
	action := sampleElement(s.random,
		workload.ActionKill, ActionPowerLoss, workload.ActionRollback, workload.ActionPause)
	s.InjectServerFault(action, sampleElement(s.random, voters...)).EndAfter(duration)
	if len(voters) == overlay.ReplicaCount {
		s.coverage["fallback_voter_failure"]++
		return
	}
	s.coverage["small_site_failure"]++
	startTime := s.getHistoryTime()
	restriction := s.BeginRestriction(history.ActionRestore, "", group.Name)
	s.runAfter(duration+smallSiteOutage, func() {
		restriction.End()
		s.sink.Add(&history.Record{
			Type: history.TypeQuorumLoss, Time: startTime, EndTime: s.getHistoryTime(), Groups: []string{group.Name},
		})
	})
}

// pressInFallback lets a user talk who is in fallback.
func (s *scenario) pressInFallback() {
	user := s.sampleUser()
	if fallback := user.Core.Fallback(); fallback.IsActive {
		s.coverage["fallback_press"]++
		user.PressButton(&Group{Name: fallback.Group}, PressConfig{
			Priority: sampleElement[handset.Priority](s.random, 1, 1, 2), CancelAfter: 2 * time.Second,
			Duration: sampleDuration(s.random, 100*time.Millisecond, 2*time.Second),
		})
	}
}
