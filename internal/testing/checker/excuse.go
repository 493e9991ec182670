package checker

import (
	"slices"

	"ringtalk/internal/testing/history"
)

// The keys of Report.ExcusedFrames.
const (
	excuseListenerOffline = "listener_offline"
	excuseTalkerOffline   = "talker_offline"
	excuseTalkerRemoved   = "talker_removed"
	excuseQuorumLoss      = "quorum_loss"
	// excuseFailure and excusePacketLoss count the frames within maxFailureLoss and maxPacketLoss.
	excuseFailure    = "failure"
	excusePacketLoss = "packet_loss"
)

// excuse is a period of capture times whose frames one listener need not play.
type excuse struct {
	interval
	// reason is a key of Report.ExcusedFrames, or empty if the listener is not a member.
	reason string
}

// quorumLoss is a period in which a group may have no majority.
type quorumLoss struct {
	interval
	isCertain bool
}

// getWindow adds the time that the replicas need to find each other and to elect a leader.
func (l quorumLoss) getWindow() interval { return l.extend(0, electionAllowance) }

func (c *Checker) addQuorumLoss(record *history.Record, groups []string, isCertain bool) {
	for _, name := range groups {
		group := c.getGroup(name)
		group.quorumLosses = append(group.quorumLosses, quorumLoss{newInterval(record), isCertain})
	}
}

func (g *groupHistory) mayLackQuorum(period interval) bool {
	return slices.ContainsFunc(g.quorumLosses, func(loss quorumLoss) bool { return loss.getWindow().overlaps(period) })
}

// listAbsences returns the capture times at which listener or the talker of hold is not connected.
// A gap in those frames is neither judged nor measured.
func (a *analysis) listAbsences(hold *request, listener *member) []excuse {
	var absences []excuse
	add := func(period interval, reason string) {
		absences = append(absences, excuse{period.extend(history.MaxFrameDelay-1, joinAllowance-1), reason})
	}
	previousEnd := -never
	for _, membership := range listener.memberships {
		add(interval{previousEnd, membership.start}, "")
		previousEnd = membership.end
	}
	add(interval{previousEnd, never}, "")
	for _, removal := range listener.removals {
		add(removal, "")
	}
	for _, offline := range listener.handset.offline {
		add(offline, excuseListenerOffline)
	}
	for _, offline := range hold.handset.offline {
		add(offline, excuseTalkerOffline)
	}
	for _, removal := range a.listRestrictions(hold.handset, hold.group, history.ActionRemove, history.ActionExclude) {
		if removal.overlaps(hold.getLifetime()) { // The talker may not learn that the servers drop its frames.
			add(interval{removal.start, never}, excuseTalkerRemoved)
		}
	}
	return absences
}

// listExcuses returns the capture times at which nothing could have delivered a frame of hold,
// although the talker and the listener are connected.
func (a *analysis) listExcuses(hold *request, listener *member) []excuse {
	excuses := append(a.listLinkExcuses(hold, listener), listHostStallExcuses(hold, listener)...)
	for _, loss := range hold.group.quorumLosses {
		excuses = append(excuses, excuse{loss.getWindow().extend(history.MaxFrameDelay, 0), excuseQuorumLoss})
	}
	return excuses
}

// listDisconnections returns the periods in which the requester may have been out of contact with
// a majority of the group's replicas. They may overlap.
func (a *analysis) listDisconnections(request *request) []interval {
	periods := a.listRequestStalls(request)
	for _, offline := range request.handset.offline {
		periods = append(periods, offline.extend(0, joinAllowance))
	}
	for _, loss := range request.group.quorumLosses {
		periods = append(periods, loss.getWindow())
	}
	return periods
}

func (a *analysis) mayBeDisconnected(request *request, period interval) bool {
	return slices.ContainsFunc(a.listDisconnections(request), period.overlaps)
}

// subtractExcuses returns the parts of gaps that no excuse covers, and counts the other frames.
func (a *analysis) subtractExcuses(gaps []gap, excuses []excuse) []gap {
	for _, excuse := range excuses {
		var remaining []gap
		for _, whole := range gaps {
			if whole.lostCount == 0 && excuse.reason == excuseHostStall { // It excuses frames, and no pause.
				remaining = append(remaining, whole)
				continue
			}
			var excusedCount int
			remaining, excusedCount = whole.appendPartsOutside(remaining, excuse.interval)
			a.countExcusedFrames(excuse.reason, excusedCount)
		}
		gaps = remaining
	}
	return gaps
}

func (a *analysis) countExcusedFrames(reason string, count int) {
	if reason != "" && count > 0 {
		a.report.ExcusedFrames[reason] += count
	}
}
