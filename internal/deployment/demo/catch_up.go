package demo

import (
	"context"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
)

const (
	// The crew with absentCrewIndex stops receiving its group for absenceDuration in each absencePeriod.
	absentCrewIndex = 2
	absencePeriod   = 30 * time.Second
	absenceDuration = 8 * time.Second
	// maxMissedCount bounds the missed bursts that wait for their replay.
	maxMissedCount = 16
)

// leaveRepeatedly leaves the group from time to time, records a voice message, and asks for what was said meanwhile.
func (c *crew) leaveRepeatedly(ctx context.Context, handset *client.Handset, frames [][]byte) {
	for pause := time.Second; clock.Sleep(ctx, pause); pause = absencePeriod - absenceDuration {
		c.logger.Printf("%-12s %s leaves the group for %v", c.group, c.name, absenceDuration)
		handset.Leave(c.group)
		c.leaveVoiceMessage(handset, frames)
		if !clock.Sleep(ctx, absenceDuration) {
			return
		}
		handset.ReportMissedAfter(c.group, c.lastToken.Load())
		if handset.Join(c.group) != nil {
			return
		}
	}
}

// replayMissedBursts replays one missed burst after the other.
func (c *crew) replayMissedBursts(ctx context.Context, handset *client.Handset) {
	for {
		select {
		case <-ctx.Done():
			return
		case token := <-c.missedTokens:
			recording, err := handset.FetchRecording(ctx, c.group, token)
			if err != nil || handset.Replay(recording) != nil {
				continue
			}
		}
		select {
		case <-ctx.Done():
		case <-c.replayEnds:
		}
	}
}
