package checker

import (
	"fmt"
	"slices"

	"ringtalk/internal/testing/history"
)

// Enforcement counts the talkers' frames, to show for how many of them the limits applied.
type Enforcement struct {
	Frames int `json:"frames"`
	// WaivedFrames had no loss limit, because their group may have had no majority.
	WaivedFrames int `json:"waived_frames"`
	// PlannedFrames were captured during a planned change. WaivedPlannedFrames are those for which
	// a failure or a lost majority suspended the limit of P4.
	PlannedFrames       int `json:"planned_frames"`
	WaivedPlannedFrames int `json:"waived_planned_frames"`
}

// Add adds the counts of other.
func (e *Enforcement) Add(other Enforcement) {
	e.Frames += other.Frames
	e.WaivedFrames += other.WaivedFrames
	e.PlannedFrames += other.PlannedFrames
	e.WaivedPlannedFrames += other.WaivedPlannedFrames
}

func (e Enforcement) String() string {
	return fmt.Sprintf("loss limits for %.1f%% of %d frames; P4 for %.1f%% of the %d during planned changes",
		100-100*computeRatio(int64(e.WaivedFrames), float64(e.Frames)), e.Frames,
		100-100*computeRatio(int64(e.WaivedPlannedFrames), float64(e.PlannedFrames)), e.PlannedFrames)
}

// measureEnforcement samples the frames of hold, as a listener without faults of its own has them.
func (a *analysis) measureEnforcement(hold *request) {
	const maxSampleCount = 100
	stride := hold.frameCount/maxSampleCount + 1
	for sequence := 0; sequence < hold.frameCount; sequence += stride {
		capture, sample := hold.getCaptureTime(sequence), Enforcement{Frames: min(stride, hold.frameCount-sequence)}
		transit := interval{capture, capture + history.MaxFrameDelay}
		if hold.group.mayLackQuorum(transit) {
			sample.WaivedFrames = sample.Frames
		}
		causes := slices.DeleteFunc(slices.Clone(a.faults.scheduled), func(candidate *fault) bool {
			return !candidate.isCauseDuring(transit) || !candidate.canAffect(hold, &member{})
		})
		if slices.ContainsFunc(causes, (*fault).isPlanned) {
			sample.PlannedFrames = sample.Frames
			isPending := func(cause *fault) bool { return cause.isPending(capture, transit.end) }
			if sample.WaivedFrames > 0 || slices.ContainsFunc(causes, isPending) {
				sample.WaivedPlannedFrames = sample.Frames
			}
		}
		a.report.Enforcement.Add(sample)
	}
}
