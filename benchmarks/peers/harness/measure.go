package harness

import (
	"context"
	"fmt"
	"runtime"
	"time"
)

const (
	deploymentTimeout = 10 * time.Minute
	warmupDuration    = 1200 * time.Millisecond
)

// Measure deploys a system and returns a result for each element of packetizations, which it assigns
// to scenario.FramesPerDatagram in turn. Each result covers one burst of burstDuration in every
// group, after a warm-up burst, from before the floor request until the last frame is delivered.
func Measure(
	ctx context.Context, deploy DeployFunc, scenario *Scenario, packetizations []int, burstDuration time.Duration,
) ([]Result, error) {
	deployment := &Deployment{}
	defer deployment.runCleanups()
	ctx, cancel := context.WithTimeout(ctx, deploymentTimeout)
	defer cancel()
	scenario.FramesPerDatagram = packetizations[0]
	if err := deploy(ctx, scenario, deployment); err != nil {
		return nil, fmt.Errorf("deploy: %w", err)
	}
	results := make([]Result, len(packetizations))
	var current burst
	for index, framesPerDatagram := range packetizations {
		scenario.FramesPerDatagram = framesPerDatagram
		for _, duration := range []time.Duration{warmupDuration, burstDuration} {
			current = burst{
				firstSequence: current.firstSequence + current.frameCount, frameCount: scenario.countFrames(duration),
			}
			var err error
			if results[index], err = measureBurst(ctx, current, scenario, deployment); err != nil {
				return nil, fmt.Errorf("burst of %s with %d frames per datagram: %w", duration, framesPerDatagram, err)
			}
		}
	}
	return results, nil
}

// countFrames returns the number of frames in duration, rounded up to whole messages.
func (s *Scenario) countFrames(duration time.Duration) int {
	interval := time.Duration(s.FramesPerDatagram) * FrameDuration
	return int((duration+interval-1)/interval) * s.FramesPerDatagram
}

func measureBurst(ctx context.Context, current burst, scenario *Scenario, deployment *Deployment) (Result, error) {
	for _, client := range scenario.Clients {
		client.startBurst(current)
	}
	// A collection in the client process during the burst would count as delay.
	runtime.GC()
	before, err := deployment.collectCounters()
	if err != nil {
		return Result{}, err
	}
	if err := current.run(ctx, scenario, deployment); err != nil {
		return Result{}, err
	}
	after, err := deployment.collectCounters()
	if err != nil {
		return Result{}, err
	}
	return computeResult(scenario, current.frameCount, before, after)
}
