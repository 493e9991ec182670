package checker

import (
	"sort"

	"ringtalk/internal/testing/history"
)

// excuseHostStall is a key of Report.ExcusedFrames.
const excuseHostStall = "host_stall"

// hostHistory is when the handsets of one host could not run.
type hostHistory struct {
	// stalls are disjoint and in order once Check has started.
	stalls []interval
}

func (c *Checker) getHost(name string) *hostHistory {
	return getOrCreate(c.hosts, name, func() *hostHistory { return &hostHistory{} })
}

// findStalls returns the stalls that overlap period.
func (h *hostHistory) findStalls(period interval) []interval {
	later := h.stalls[sort.Search(len(h.stalls), func(index int) bool { return h.stalls[index].end >= period.start }):]
	return later[:sort.Search(len(later), func(index int) bool { return later[index].start > period.end })]
}

// listHostStallExcuses returns the capture times of the frames of hold whose deadline passes while
// the host of listener is stalled.
func listHostStallExcuses(hold *request, listener *member) (excuses []excuse) {
	transit := interval{hold.captureTime, hold.endTime + history.MaxFrameDelay}
	for _, stall := range listener.handset.host.findStalls(transit) {
		excuses = append(excuses, excuse{stall.extend(history.MaxFrameDelay, -history.MaxFrameDelay), excuseHostStall})
	}
	return excuses
}

// subtractHostStalls shortens each pause in gaps by the time for which the host of listener could
// play nothing. The lost audio of a gap remains.
func (a *analysis) subtractHostStalls(gaps []gap, listener *member) {
	for index := range gaps {
		paused := &gaps[index]
		pause, duration := interval{paused.playedTime, paused.playedTime + paused.duration}, paused.duration
		for _, stall := range listener.handset.host.findStalls(pause) {
			duration = max(duration-stall.measureOverlap(pause), paused.getLostAudio())
		}
		if paused.duration > maxPlannedGap && duration <= maxPlannedGap {
			a.report.PausesExcusedByHostStall++
		}
		paused.duration = duration
	}
}
