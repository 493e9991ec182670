package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/testing/checker"
)

// Result is the outcome of one random scenario.
type Result struct {
	Seed uint64
	// Err is the first violation, a lack of progress, or a panic. It is nil if the seed passed.
	Err error
	// Report is nil if the scenario did not reach the check.
	Report *checker.Report
	// Fingerprint is equal for equal executions.
	Fingerprint uint64
	// Coverage counts the injected faults by kind.
	Coverage map[string]int
}

// SeedOptions applies to random scenarios.
type SeedOptions struct {
	Output
	// StubsCryptography is that of Acceleration.
	StubsCryptography bool
}

// RunSeed runs the random scenario that seed determines.
func RunSeed(seed uint64, options SeedOptions) (result Result) {
	result = Result{Seed: seed, Coverage: map[string]int{}}
	defer func() {
		if cause := recover(); cause != nil {
			result.Err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	result.Err = runScenario(&result, options)
	return result
}

func runScenario(result *Result, options SeedOptions) error {
	random := rand.New(rand.NewPCG(result.Seed, 0))
	config := sampleConfig(result.Seed, random, options.Output)
	config.StubsCryptography = options.StubsCryptography
	kind := selectKind(result.Seed)
	config.CatchUp = result.Seed%2 == 0 && kind != kindRecovery
	switch kind {
	case kindLargeRing:
		enlargeRing(&config, random)
	case kindOverload:
		shareCores(&config, random)
	case kindOutage:
		config.DurableMarkerCount = sampleElement(random, 0, 0, 2, maxServerCount)
	case kindFallback:
		enableFallbackGroups(&config, random)
	case kindSiteLink, kindPartialReach:
		config.SiteCount = 3
	case kindReachFault:
		config.SiteCount = sampleElement(random, 3, 3, 4, 5)
		config.ServerCount = config.SiteCount * sampleElement(random, 2, 2, 3)
	case kindDelayStep:
		config.HandsetLink = fastLink
	}
	result.Coverage[string(kind)+"_scenario"]++
	cluster, err := NewCluster(config)
	if err != nil {
		return err
	}
	run := &scenario{
		Cluster: cluster, random: random, kind: kind, coverage: result.Coverage,
		isChanging: map[*Group]bool{}, hasLowerLimits: map[*Group]bool{},
	}
	config.Output = Output{}
	run.Logger().Info("scenario", "kind", kind, "config", fmt.Sprintf("%+v", config))
	if err := run.createGroups(); err != nil {
		return err
	}
	if result.Seed >= FirstCallSeed && result.Seed < FirstLinkSeed {
		if err := run.scheduleCalls(); err != nil {
			return err
		}
	}
	run.runFaultPhase()
	progressErr := run.verifyProgress()
	progressErr = cmp.Or(run.resumptionErr, progressErr)
	run.WaitForCatchUp(progressTimeout)
	if progressErr == nil && kind != kindRecovery { // A recovery follows the loss of two sites.
		progressErr = cmp.Or(run.verifyRecordings(), run.verifyBroadcasts())
	}
	result.Report, err = run.CheckHistory(checker.Options{
		HasLosslessLinks: config.HandsetLink.LossPercent+config.ServerLink.LossPercent == 0,
	})
	if err != nil {
		return err
	}
	result.Fingerprint = run.Fingerprint()
	for _, fault := range run.faults {
		result.Coverage[fault.Record.Action]++
	}
	if violations := result.Report.ViolationSamples; len(violations) > 0 {
		// The lowest-numbered promise is the most serious, and the others may be its effects.
		return errors.New(slices.MinFunc(violations, func(a, b checker.Violation) int {
			return cmp.Compare(a.Promise, b.Promise)
		}).String())
	}
	return progressErr
}

// RunSeeds runs seedCount scenarios from firstSeed on workerCount goroutines, and passes each result
// to handle, one at a time. It starts no scenario after ctx is done, and then returns its error.
func RunSeeds(
	ctx context.Context, firstSeed, seedCount uint64, workerCount int, options SeedOptions, handle func(Result),
) error {
	var workers errgroup.Group
	var handleMutex sync.Mutex
	workers.SetLimit(workerCount)
	for offset := uint64(0); offset < seedCount && ctx.Err() == nil; offset++ {
		workers.Go(func() error {
			result := RunSeed(firstSeed+offset, options)
			handleMutex.Lock()
			defer handleMutex.Unlock()
			handle(result)
			return nil
		})
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}
