package recordingclient

import "time"

// maxHoldDuration exceeds the longest maximum burst that a group can have.
const maxHoldDuration = time.Hour + time.Minute

// reportUnlisted reports the played count of a burst that the servers do not list, as for a member that was added or
// removed during it. It returns true if r waits for that count to become final.
func (r *tokenRange) reportUnlisted(isRefused bool) (isWaiting bool) {
	g, c := r.group, r.group.client
	hasHoldEnded := r.lastToken <= g.endedToken || c.env.Scheduler.Since(r.lastArrival) > maxHoldDuration
	mayHavePlayed := r.getPlayedCount() > 0 || r.joinNumber != 0 // The tokens of that join include the burst.
	switch {
	case !r.hasEnd && (!mayHavePlayed || r.lastArrival == 0):
		return false
	case r.isPlaying():
		r.queryAfter(r.getPlayoutEnd().Sub(c.getTime()))
	case r.hasEnd:
		if mayHavePlayed {
			r.addMissedReceipt(r.frameCount, r.precedesRun)
		}
		return false
	case hasHoldEnded: // frameCount is too low for reportOutcome.
		r.addCountReceipt(r.precedesRun, false)
		return false
	case g.expectsRefresh() && !isRefused:
		r.state = awaitingEnd
		r.request.Stop()
	default: // The handset may still return to the burst.
		r.addCountReceipt(r.precedesRun, true)
		r.state = awaitingEnd
		r.schedulePoll()
	}
	return true
}
