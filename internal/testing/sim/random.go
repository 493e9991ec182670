package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
)

const (
	// faultPhaseDuration is how long a random scenario starts presses and faults.
	faultPhaseDuration = 25 * time.Second
	// hotGroupSize is above the size at which a group is delegated to fan-out servers.
	hotGroupSize = 100
)

// relayBudget allows a relay its maximum number of children.
var relayBudget = handset.RelayConfig{UplinkBitsPerSecond: 1_000_000}

// StormLink is the handset link of the storm workloads.
var StormLink = netem.Profile{
	Delay: 30 * time.Millisecond, Jitter: 15 * time.Millisecond, LossPercent: 1, LossBurst: 2, DuplicatePercent: 0.1,
}

// scenarioKind selects the server faults of a scenario.
type scenarioKind string

const (
	// kindPlanned has only planned changes, so the limit of P4 always applies.
	kindPlanned scenarioKind = "planned"
	// kindSingle has one server failure at a time, so a majority is always reachable.
	kindSingle scenarioKind = "single"
	// kindOverlapping lets server failures overlap, which tests safety without a majority.
	kindOverlapping scenarioKind = "overlapping"
	// kindRecovery has restores and forced recoveries.
	kindRecovery scenarioKind = "recovery"
	// kindLargeRing has over 100 servers and delegated groups, and loses a site.
	kindLargeRing scenarioKind = "large_ring"
)

// selectKind depends only on seed, so that consecutive seeds cover every kind.
func selectKind(seed uint64) scenarioKind {
	const largeRingInterval = 60
	if seed >= FirstOverloadSeed && seed < FirstOverloadSeed+FirstLinkSeed {
		return kindOverload
	}
	if seed >= FirstOutageSeed && seed < FirstOutageSeed+FirstLinkSeed {
		return kindOutage
	}
	if seed >= FirstFallbackSeed && seed < FirstFallbackSeed+FirstLinkSeed {
		return kindFallback
	}
	if seed >= FirstReachSeed && seed < FirstReachSeed+FirstLinkSeed {
		return kindPartialReach
	}
	if seed >= FirstReachFaultSeed && seed < FirstReachFaultSeed+FirstLinkSeed {
		return kindReachFault
	}
	if seed >= FirstLinkSeed {
		return linkKinds[seed%uint64(len(linkKinds))]
	}
	if seed%largeRingInterval == 0 {
		return kindLargeRing
	}
	kinds := []scenarioKind{
		kindPlanned, kindSingle, kindSingle, kindOverlapping, kindOverlapping, kindOverlapping, kindRecovery,
	}
	return kinds[seed%uint64(len(kinds))]
}

// scenario is one random execution: a small cluster under load and faults, and then a fault-free
// phase in which every group must work again.
type scenario struct {
	*Cluster
	random  *rand.Rand
	groups  []*Group
	kind    scenarioKind
	endTime time.Duration
	// pressCount makes half of the presses of high priority orders, without a draw that would change every seed's faults.
	pressCount int
	// exclusiveUntil postpones other server faults while a sequence of faults runs.
	exclusiveUntil time.Duration
	// pendingOperationCount counts the operator's unfinished steps. isChanging marks the groups that they concern.
	pendingOperationCount      int
	isChanging, hasLowerLimits map[*Group]bool
	isRecovering               bool
	// resumptionErr describes a range that has not resumed in time.
	resumptionErr error
	// coverage counts the injected faults by kind.
	coverage map[string]int
}

func sampleConfig(seed uint64, random *rand.Rand, output Output) Config {
	return Config{
		Output: output, Seed: seed,
		ServerCount: sampleElement(random, 3, 3, 4, 5, 6),
		SiteCount:   sampleElement(random, 1, 3, 3),
		RangeCount:  sampleElement(random, 1, 2, 4),
		HandsetLink: sampleElement(random, netem.Profile{}, StormLink, StormLink),
		ServerLink: sampleElement(random, netem.Profile{}, netem.Profile{
			Jitter: 2 * time.Millisecond, DuplicatePercent: 1,
		},
			netem.Profile{Jitter: 2 * time.Millisecond, LossPercent: 0.5}),
		SiteDelay:         sampleElement(random, 0, 15*time.Millisecond),
		DiskLatency:       sampleElement(random, 200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond),
		HoldDown:          sampleElement(random, 3*time.Second, time.Minute),
		FramesPerDatagram: sampleElement(random, 0, 0, 0, 1),
		CertificateAge:    30 * 24 * time.Hour, // Longer than all steps of a wall clock.
	}
}

// createGroups creates small standing groups. One scenario in 8 also opens an incident with relays
// during the faults, and a quarter of those incidents are hot groups.
func (s *scenario) createGroups() error {
	s.AddSiteDispatchers()
	if s.kind == kindLargeRing {
		return s.createDelegatedGroups()
	}
	if s.kind == kindOverload {
		var err error
		s.groups, err = s.StoreCrews(len(s.Servers) * (20 + s.random.IntN(6)))
		return err
	}
	crew := s.AddHandsets(3+s.random.IntN(3), handset.RelayConfig{})
	for index := range 1 + s.random.IntN(2) {
		group := &Group{Name: fmt.Sprintf("group-%d-%d", index, s.random.IntN(100)), IsBroadcast: index == 1}
		group, err := s.createGroup(group, sampleElements(s.random, crew, 4))
		if err != nil {
			return err
		}
		s.groups = append(s.groups, group)
	}
	if s.kind != kindRecovery && !s.kind.restrictsReach() && s.random.IntN(8) == 0 {
		size := sampleElement(s.random, 8, 12, 16, hotGroupSize)
		s.AddHandsets(size/4, relayBudget)
		s.AddHandsets(size-size/4, handset.RelayConfig{})
		s.AfterFunc(sampleDuration(s.random, 0, faultPhaseDuration/3), s.openIncident)
	}
	return nil
}

func (s *scenario) openIncident() {
	incident := &Group{Name: "incident", IsIncident: true, Members: listNames(s.Handsets)}
	s.coverage["incident"]++
	if len(incident.Members) >= hotGroupSize {
		s.coverage["hot_group"]++
	}
	s.beginStoringGroups([]*Group{incident}, func() {
		if s.Now() >= s.endTime {
			return
		}
		s.groups = append(s.groups, incident)
		for _, member := range s.Handsets {
			s.AfterFunc(sampleDuration(s.random, 0, 2*time.Second), func() { member.JoinGroup(incident) })
		}
	})
}

// repeatRandomly calls step at exponentially distributed intervals until the fault phase ends.
func (s *scenario) repeatRandomly(meanInterval time.Duration, step func()) {
	s.AfterFunc(time.Duration(s.random.ExpFloat64()*float64(meanInterval)), func() {
		if s.Now() < s.endTime {
			step()
			s.repeatRandomly(meanInterval, step)
		}
	})
}

func (s *scenario) sampleUser() *Handset { return sampleElement(s.random, s.Handsets...) }

func (s *scenario) pressRandomly() {
	s.pressCount++
	config := PressConfig{
		Priority: sampleElement[handset.Priority](s.random, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3),
		IsOrder:  s.pressCount%2 == 0,
		Duration: sampleDuration(s.random, wire.FrameDuration,
			sampleElement(s.random, 300*time.Millisecond, 2*time.Second, 10*time.Second)),
		CancelAfter: sampleElement(s.random, 50*time.Millisecond, 2*time.Second, 10*time.Second, 0, 0),
	}
	group := sampleElement(s.random, s.groups...)
	for _, user := range sampleElements(s.random, s.Handsets, sampleElement(s.random, 1, 1, 1, 2)) {
		user.PressButton(group, config)
	}
}

func (s *scenario) runFaultPhase() {
	duration := faultPhaseDuration
	pressInterval := sampleElement(s.random, 200*time.Millisecond, 600*time.Millisecond, 2*time.Second)
	switch s.kind {
	case kindLargeRing:
		duration, pressInterval = largeRingPhaseDuration, 200*time.Millisecond
		s.scheduleSiteFailure()
	case kindOverload:
		s.runOverloadPhase()
		return
	case kindPlanned:
		s.schedulePlannedChanges()
	case kindRecovery:
		s.scheduleRecoveries()
	case kindOutage:
		duration = outagePhaseDuration
		s.repeatRandomly(time.Second, s.startOutage)
	case kindFallback:
		s.scheduleSiteCuts()
	case kindSiteLink:
		s.repeatRandomly(time.Second, s.cutSiteLink)
	case kindPartialReach:
		s.scheduleLinkCuts()
	case kindReachFault:
		s.scheduleReachFaults()
	case kindDelayStep:
		s.repeatRandomly(5*time.Second, s.stepLinkDelay)
		s.repeatRandomly(time.Second, s.restartServer)
	case kindRepeatedChange:
		s.repeatRandomly(2*time.Second, s.repeatLargeChange)
	default:
		s.scheduleFaults()
	}
	s.endTime = s.Now() + duration
	s.repeatRandomly(pressInterval, s.pressRandomly)
	if s.kind != kindLargeRing && s.kind != kindFallback && !s.kind.restrictsReach() && s.random.IntN(2) == 0 {
		s.scheduleDirectoryChanges()
	}
	s.RunFor(duration)
}
