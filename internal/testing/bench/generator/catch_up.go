package generator

import (
	"context"
	"slices"

	"ringtalk/client"
	"ringtalk/internal/testing/history"
)

// catchUp downloads the burst of an EventBurstMissed, and records it if every payload is intact.
func (m *membership) catchUp(event client.Event) {
	handset := m.handset
	if !handset.recorder.CatchUp || !event.Recording.IsComplete {
		return
	}
	handset.instance.FetchRecording(m.groupName, event.Token, func(recording client.Recording, err error) {
		now := handset.readArrivalTime()
		isWhole := err == nil && recording.IsComplete && history.VerifyBurst(recording.Frames, m.getFrameKey(event.Token, 0), now)
		if isWhole && handset.state == stateOnline {
			handset.recorder.RecordRecovered(now, m.groupName, event.Token, len(recording.Frames))
		}
	})
}

// finishCatchUp waits until every handset has had time to learn of the last burst and has finished its
// transfers, at most until MaxOverrun after the finish deadline.
func (g *Generator) finishCatchUp(ctx context.Context) {
	if !g.config.Plan.Workload.CatchUp {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, g.config.Plan.Workload.GetFinishDeadline()+MaxOverrun-g.clock.ReadPlanTime())
	defer cancel()
	g.clock.SleepUntil(ctx, g.clock.ReadPlanTime()+history.DiscoveryDuration)
	isCatchingUp := func(h *simulatedHandset) bool { return h.state == stateOnline && h.instance.IsCatchingUp() }
	g.waitUntil(ctx, func(s *shard) bool { return !slices.ContainsFunc(s.handsets, isCatchingUp) })
}
