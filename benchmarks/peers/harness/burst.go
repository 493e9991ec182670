package harness

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// drainTimeout is how long after the last capture a frame still counts as delivered.
const drainTimeout = 500 * time.Millisecond

// burst is a run of consecutive frames that the talker of every group sends.
type burst struct {
	firstSequence int
	frameCount    int
}

// run sends the burst in every group and waits for its delivery, at most for drainTimeout.
func (b burst) run(ctx context.Context, scenario *Scenario, deployment *Deployment) error {
	talkers, talkerContext := errgroup.WithContext(ctx)
	for groupIndex := range scenario.GroupCount {
		talkers.Go(func() error {
			if err := b.sendInGroup(talkerContext, scenario, deployment, groupIndex); err != nil {
				return fmt.Errorf("talker of group %d: %w", groupIndex, err)
			}
			return nil
		})
	}
	if err := talkers.Wait(); err != nil {
		return err
	}
	deadline := time.Now().Add(drainTimeout)
	return WaitUntil(ctx, func() bool {
		return time.Now().After(deadline) || !slices.ContainsFunc(scenario.Clients, b.isIncomplete)
	})
}

func (b burst) isIncomplete(client *Client) bool {
	delays, _ := client.getRecords()
	return !client.IsTalker && len(delays) < b.frameCount
}

func (b burst) sendInGroup(ctx context.Context, scenario *Scenario, deployment *Deployment, groupIndex int) error {
	if deployment.BeginBurst != nil {
		if err := deployment.BeginBurst(ctx, groupIndex); err != nil {
			return err
		}
	}
	// The groups' phases are spread evenly over the interval between two messages, so that a server
	// cannot batch the messages of different talkers more than it could with independent talkers.
	interval := time.Duration(scenario.FramesPerDatagram) * FrameDuration
	phase := interval * time.Duration(groupIndex) / time.Duration(scenario.GroupCount)
	start := clockOrigin.Add(time.Since(clockOrigin).Truncate(interval) + interval + phase)
	for index := range b.frameCount {
		if err := Sleep(ctx, time.Until(start.Add(time.Duration(index)*FrameDuration))); err != nil {
			return err
		}
		frame := frameHeader{
			group:       uint32(groupIndex),
			sequence:    uint32(b.firstSequence + index),
			captureTime: time.Since(clockOrigin),
		}.encodeFrame()
		if err := deployment.SendFrame(groupIndex, frame[:]); err != nil {
			return fmt.Errorf("send frame %d: %w", index, err)
		}
	}
	if deployment.EndBurst != nil {
		return deployment.EndBurst(ctx, groupIndex)
	}
	return nil
}
