package checker

import (
	"slices"

	"ringtalk/internal/testing/history"
)

// recovery is a recovered record.
type recovery struct {
	time       history.Time
	token      uint64
	frameCount int
}

// checkRecoveries checks that each burst that listener has obtained exists and is whole (P7).
func (a *analysis) checkRecoveries(group *groupHistory, listener *member) {
	for _, recovered := range listener.recoveries {
		hold := group.holdsByToken[recovered.token]
		switch {
		case hold == nil:
			a.addViolation(rulePartialRecovery, recovered.time, "handset %s recovered token %d of group %s, which was never granted",
				listener.handset.name, recovered.token, group.name)
		case recovered.frameCount > hold.frameCount,
			recovered.frameCount < hold.frameCount && !a.hasTalkerDeparted(hold):
			a.addViolation(rulePartialRecovery, recovered.time, "handset %s recovered %d frames of token %d in group %s, which has %d",
				listener.handset.name, recovered.frameCount, recovered.token, group.name, hold.frameCount)
		}
	}
}

// hasTalkerDeparted reports whether the talker lost its state, its certificate, or its connection for
// good, before it had recoveryAllowance to hand over the end of the burst.
func (a *analysis) hasTalkerDeparted(hold *request) bool {
	upload := findFreePeriod(a.listDisconnections(hold), hold.endTime, recoveryAllowance)
	removals := a.listRevocations(hold.handset)
	departures := slices.Concat(hold.handset.resets, removals)
	return upload.end >= never || slices.ContainsFunc(departures, interval{hold.grantTime, upload.end}.overlaps)
}

// checkCatchUp measures when listener obtained a burst that it missed. If the listener fetches
// missed bursts, it must obtain it (P7).
func (a *analysis) checkCatchUp(hold *request, listener *member) {
	recoveryTime := never
	for _, recovered := range listener.recoveries {
		if recovered.token == hold.token {
			recoveryTime = min(recoveryTime, recovered.time)
		}
	}
	if recoveryTime != never {
		listOutages := func(target *handsetHistory) []interval {
			return append(a.listStalls(target, interval{hold.endTime, hold.endTime}, history.MaxFrameDelay),
				target.offline...)
		}
		start := findFreePeriod(slices.Concat(listOutages(hold.handset), listOutages(listener.handset)),
			hold.endTime, 0).start
		if start > recoveryTime { // The servers had the burst, so the talker's link was not needed.
			start = findFreePeriod(listOutages(listener.handset), hold.endTime, 0).start
		}
		hold.tallies.addSample(latencyCatchUp, max(recoveryTime-start, 0), 1)
		return
	}
	remainder := interval{hold.captureTime - joinAllowance, a.endTime}
	wasRestarting := slices.ContainsFunc(listener.handset.offline, func(offline interval) bool {
		return offline.overlaps(remainder) && slices.ContainsFunc(listener.handset.resets, offline.overlaps)
	})
	hasListenerDeparted := !slices.ContainsFunc(listener.memberships, remainder.isWithin) ||
		wasRestarting || slices.ContainsFunc(listener.removals, remainder.overlaps) ||
		listener.handset.isOfflineDuring(interval{a.endTime + 1, never})
	if hasListenerDeparted || a.hasTalkerDeparted(hold) {
		return
	}
	hold.tallies.addCount(counterUnrecoveredPairs, 1)
	if listener.fetchesMissedBursts {
		a.addViolation(ruleUnrecoveredBurst, hold.grantTime, "handset %s missed token %d of group %s and never obtained it",
			listener.handset.name, hold.token, hold.group.name)
	}
}

// hasJoinedFor reports whether the member belongs to the group throughout capture, and has been
// online for joinAllowance since it asked to join.
func (m *member) hasJoinedFor(capture interval) bool {
	return slices.ContainsFunc(m.memberships, func(membership interval) bool {
		return capture.isWithin(interval{
			findFreePeriod(m.handset.offline, membership.start, joinAllowance).end, membership.end,
		})
	})
}
