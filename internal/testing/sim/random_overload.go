package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// FirstOverloadSeed is the first seed that selects kindOverload. Lower seeds never do.
const FirstOverloadSeed = 2_000_000_000

// kindOverload connects many handsets at once to servers that share their cores with each other and with busy loops.
const kindOverload scenarioKind = "overload"

func shareCores(config *Config, random *rand.Rand) {
	config.ServerCount, config.SiteCount, config.SiteCoreCount = 45+random.IntN(16), 3, 1
	config.RangeCount = 4 * config.ServerCount
	config.FramesPerDatagram, config.StubsCryptography = 0, true
	config.CatchUp = false
}

// runOverloadPhase ends when service must be normal again. It leaves a few groups for verifyProgress.
func (s *scenario) runOverloadPhase() {
	duration, crews := sampleDuration(s.random, 2*time.Second, faultPhaseDuration), s.groups
	s.LimitServers(sampleElement(s.random, 350, 450))
	s.StarveCPUs(sampleElement(s.random, 0, 10, 100), duration, crews)
	s.StartCrews(crews, sampleDuration(s.random, 0, duration))
	s.RunFor(duration)
	s.groups, s.endTime = sampleElements(s.random, crews, 4), s.Now()+OverloadRecoveryTime
	s.repeatRandomly(time.Second, func() {
		group := sampleElement(s.random, s.groups...)
		index := slices.Index(listNames(s.Handsets), sampleElement(s.random, group.Members...))
		s.Handsets[index].PressButton(group, PressConfig{Duration: time.Second})
	})
	s.RunFor(OverloadRecoveryTime)
}
