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
