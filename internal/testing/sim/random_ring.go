package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/workload"
)

// largeRingPhaseDuration replaces faultPhaseDuration, because every second of a large ring is costly.
const largeRingPhaseDuration = 10 * time.Second

// enlargeRing gives config so many servers that each watches only a part of the others.
func enlargeRing(config *Config, random *rand.Rand) {
	config.ServerCount, config.SiteCount, config.RangeCount = 100+random.IntN(30), 3, 32
	config.HandsetLink = sampleElement(random, StormLink, netem.Profile{
		Delay: 36 * time.Millisecond, Jitter: 20 * time.Millisecond, LossPercent: 1, LossBurst: 3,
	})
	config.SiteDelay, config.HoldDown = sampleDuration(random, 10*time.Millisecond, 25*time.Millisecond), time.Minute
	config.FramesPerDatagram, config.StubsCryptography = 0, true
}

// createDelegatedGroups creates groups that are large enough to use fan-out servers in every site.
func (s *scenario) createDelegatedGroups() error {
	crew := s.AddHandsets(hotGroupSize+s.random.IntN(hotGroupSize), handset.RelayConfig{})
	for _, name := range []string{"north", "south", "west"} {
		group, err := s.CreateGroup(fmt.Sprintf("%s-%d", name, s.random.IntN(100)), false, crew)
		if err != nil {
			return err
		}
		s.groups = append(s.groups, group)
	}
	return nil
}

// scheduleSiteFailure cuts off or kills one site for most of the fault phase.
func (s *scenario) scheduleSiteFailure() {
	s.AfterFunc(sampleDuration(s.random, time.Second, 3*time.Second), func() {
		action := sampleElement(s.random, workload.ActionIsolate, workload.ActionIsolate, workload.ActionKill)
		s.InjectServerFault(action, s.sampleSite()...).EndAfter(sampleDuration(s.random, 3*time.Second, 7*time.Second))
	})
}
