package generator

import (
	"context"
	"slices"

	"ringtalk/client"
	"ringtalk/internal/testing/history"
)

// catchUp downloads the burst of an EventBurstMissed, and records it if every payload is intact.
func (h *simulatedHandset) catchUp(event client.Event) {
	if !h.user.CatchUp || !event.Recording.IsComplete {
		return
	}
	h.instance.FetchRecording(event.Group, event.Token, func(recording client.Recording, err error) {
		if err == nil && recording.IsComplete && h.state == stateOnline {
			h.user.HandleDownload(h.readArrivalTime(), event.Group, event.Token, recording.Frames)
		}
	})
}

// finishCatchUp waits until every handset has had time to learn of the last burst and has finished its
// transfers, at most until MaxOverrun after the finish deadline.
func (g *Generator) finishCatchUp(ctx context.Context) {
	if !g.config.Plan.Workload.CatchUp {
		return
	}
	ctx, cancel := context.WithTimeout(ctx,
		g.config.Plan.Workload.GetFinishDeadline()+MaxOverrun-g.clock.ReadPlanTime())
	defer cancel()
	g.clock.SleepUntil(ctx, g.clock.ReadPlanTime()+history.DiscoveryDuration)
	isCatchingUp := func(h *simulatedHandset) bool { return h.state == stateOnline && h.instance.IsCatchingUp() }
	g.waitUntil(ctx, func(s *shard) bool { return !slices.ContainsFunc(s.handsets, isCatchingUp) })
}
