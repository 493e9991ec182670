package checker

import (
	"cmp"
	"fmt"

	"ringtalk/internal/testing/history"
)

// Miss describes a burst, or a press, that some listeners missed.
type Miss struct {
	Group   string `json:"group"`
	Request string `json:"request"`
	// Time is that of the grant, or of the press if there was no grant.
	Time          history.Time `json:"t"`
	Token         uint64       `json:"token,omitempty"`
	FrameCount    int          `json:"frame_count,omitempty"`
	ListenerCount int          `json:"listener_count"`
	// Fault is the latest fault whose window overlaps the request.
	Fault string `json:"fault,omitempty"`
	// Listener is the first of those that missed it. Cause and LostRanges apply to that listener.
	Listener string `json:"listener"`
	Cause    string `json:"cause"`
	// LostRanges holds the first and last sequence number of up to maxLostRanges losses.
	LostRanges [][2]int `json:"lost_ranges,omitempty"`
}

const maxLostRanges = 8

func (m Miss) String() string {
	return fmt.Sprintf("group %s request %s token %d at %v: missed by %d; %s: %s, lost %v of %d frames; fault: %s",
		m.Group, m.Request, m.Token, m.Time, m.ListenerCount,
		m.Listener, m.Cause, m.LostRanges, m.FrameCount, cmp.Or(m.Fault, "none"))
}

// classifyLoss names the part of the burst that contains the largest of gaps.
func classifyLoss(gaps []gap) string {
	largest := findLargestGap(gaps)
	switch frameCount := largest.hold.frameCount; {
	case largest.lostCount == frameCount:
		return "lost_all"
	case largest.firstSequence == 0:
		return "lost_start"
	case largest.firstSequence+largest.lostCount == frameCount:
		return "lost_end"
	default:
		return "lost_middle"
	}
}

func (a *analysis) addMiss(request *request, listener *member, cause string, gaps []gap) {
	request.tallies.addCount(counterMissedPairs, 1)
	countHeldPair(counterMissedHeldPairs, request, listener)
	a.report.MissesByCause[cause]++
	if request.miss == nil {
		request.miss = a.describeMiss(request, gaps)
		request.miss.Listener, request.miss.Cause = listener.handset.name, cause
		a.report.MissSamples = append(a.report.MissSamples, request.miss)
	}
	request.miss.ListenerCount++
}

func (a *analysis) describeMiss(request *request, gaps []gap) *Miss {
	miss := &Miss{Group: request.group.name, Request: request.id, Time: request.pressTime}
	if request.grantTime != never {
		miss.Time, miss.Token, miss.FrameCount = request.grantTime, request.token, request.frameCount
	}
	if fault := findLatest(a.faults.scheduled, request.getLifetime()); fault != nil {
		miss.Fault = fault.String()
	}
	for _, gap := range gaps {
		if gap.lostCount > 0 && len(miss.LostRanges) < maxLostRanges {
			miss.LostRanges = append(miss.LostRanges, [2]int{gap.firstSequence, gap.firstSequence + gap.lostCount - 1})
		}
	}
	return miss
}
