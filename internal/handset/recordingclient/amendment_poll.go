package recordingclient

import (
	"math"
	"time"

	"ringtalk/internal/base/wire"
)

const (
	// Without refreshes, a range that awaits an amendment is queried after amendmentPollInterval for each range of
	// its group. That doubles with every second repetition, up to maxPartialRetryInterval.
	amendmentPollInterval = 4 * time.Second
	// closedGroupPollInterval applies instead to the tokens after the last known one of a closed group. The user of a
	// gateway names those of all its earlier incidents.
	closedGroupPollInterval = time.Minute
)

// expectsRefresh reports whether a subscription will say which holds have ended and which bursts were amended.
func (g *groupState) expectsRefresh() bool { return g.isTracked() && !g.isRefused }

// observeRefusal takes the refusal of a subscription, which is zero if that was accepted.
func (g *groupState) observeRefusal(refusal wire.Reason) {
	isPermanent := refusal == wire.Reason_REASON_NO_SUCH_GROUP || refusal == wire.Reason_REASON_NOT_MEMBER
	switch {
	case refusal == wire.Reason_REASON_UNSPECIFIED:
		if g.isRefused && g.hasLatestToken {
			g.limitDepartures(g.latestToken)
		}
		g.isRefused = false
	case isPermanent:
		if g.endJoin(); !g.isRefused {
			g.isRefused = true
			g.addDeparture()
			g.startPolling()
		}
	}
}

// startPolling schedules a query of each range that was waiting for a refresh.
func (g *groupState) startPolling() {
	for _, open := range g.tokenRanges {
		if open.state == awaitingEnd || open.state == awaitingAmendment {
			open.schedulePoll()
		}
	}
}

// schedulePoll keeps the state of r, because a late upload may never come.
func (r *tokenRange) schedulePoll() {
	interval := amendmentPollInterval * time.Duration(len(r.group.tokenRanges))
	if r.lastToken == math.MaxUint64 {
		interval = closedGroupPollInterval
	}
	r.request.startRound(r.group.client.env.ComputeBackoff(interval, maxPartialRetryInterval, r.pollCount/2))
	r.pollCount++
}
