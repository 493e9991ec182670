package recordingclient

import (
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const maxDepartureCount = 16

// departure finds the last burst that began before the handset left a group, or was refused in it. Without coverage,
// the handset may have learned of none of the bursts after afterToken, and no refresh follows.
type departure struct {
	group                 *groupState
	afterToken, lastToken uint64
	// joinedAt is zero if a server had answered the join.
	joinedAt, leftAt     clock.Time
	mayPrecedeAssignment bool
	unassignedAt         clock.Time
	// arrivalDelay excludes the bursts whose audio may still have been on its way when the user left.
	arrivalDelay time.Duration
	request      *request
	retryCount   int
}

// addDeparture runs before the group's state changes.
func (g *groupState) addDeparture() {
	c, start := g.client, g.getTrackingStart()
	if !g.isTracked() || c.isClosing || !g.hasLatestToken && c.env.Scheduler.Since(start) <= slowJoinDuration {
		return
	}
	d := &departure{mayPrecedeAssignment: g.assignmentToken == math.MaxUint64 || !g.hasLatestToken}
	if !g.hasLatestToken {
		d.joinedAt = start
	}
	if !g.isRemoved() {
		d.arrivalDelay = playoutTimeout
	}
	g.startDeparture(d)
}

func (g *groupState) isRemoved() bool {
	return g.client.hasProfile && !slices.Contains(g.client.profileGroups, g.name)
}

// startDeparture makes d cover the bursts after latestToken that have begun by now.
func (g *groupState) startDeparture(d *departure) {
	if len(g.departures) == maxDepartureCount {
		latest := g.departures[maxDepartureCount-1]
		latest.leftAt, latest.lastToken = g.client.getTime(), math.MaxUint64
		latest.request.startRound(0)
		return
	}
	d.afterToken, d.lastToken, d.leftAt, d.unassignedAt = g.latestToken, math.MaxUint64, g.client.getTime(), g.unassignedAt
	d.group, d.request, g.departures = g, newRequest(g, d.sendQuery, d.handleReply), append(g.departures, d)
	d.request.startRound(0)
}

// limitDepartures runs when a subscription reports the bursts after lastToken.
func (g *groupState) limitDepartures(lastToken uint64) {
	for _, pending := range g.departures {
		pending.lastToken = min(pending.lastToken, lastToken)
	}
}

// advanceDepartures runs before ranges are opened from latestToken up to token. One parent can still forward audio
// after another's refusal, and a second range of that burst would count only some of its frames.
func (g *groupState) advanceDepartures(token uint64) {
	for _, pending := range g.departures {
		if g.isRefused && pending.leftAt > g.joinedAt && pending.afterToken == g.latestToken {
			pending.afterToken = max(pending.afterToken, min(token, pending.lastToken))
		}
	}
}

// resumeClosedGroup applies ReportMissedAfter to a group that is neither joined nor in the profile. The user of a
// gateway calls ReportMissedIn for those.
func (g *groupState) resumeClosedGroup() {
	if g.knowsEarlierRuns && g.joinedAt == 0 && g.isRemoved() && !g.client.isStandby && !g.client.config.ReportsPlayout {
		g.startDeparture(&departure{})
	}
}

func (d *departure) sendQuery() {
	if session := d.request.beginAttempt(replyPolicy); session != nil {
		minAge := d.group.client.env.Scheduler.Since(d.leftAt) + d.arrivalDelay
		session.SendProto(wire.KindListRequest, &wire.ListRequest{
			Id: d.request.id, Group: d.group.id.Bytes(), AfterToken: d.afterToken, LastToken: d.lastToken,
			IncludesEarlierMemberships: !d.mayPrecedeAssignment, MinAgeMs: encodeAge(minAge),
			UnassignedAgeMs: d.group.client.encodeAgeOf(d.unassignedAt),
		})
	}
}

func encodeAge(age time.Duration) uint32 { return uint32(min(age.Milliseconds()+1, math.MaxUint32)) }

// encodeAgeOf returns zero if instant is zero.
func (c *Client) encodeAgeOf(instant clock.Time) uint32 {
	if instant == 0 {
		return 0
	}
	return encodeAge(c.env.Scheduler.Since(instant))
}

func (d *departure) handleReply(reply *wire.ListReply) {
	switch found := min(reply.GetOlderToken(), d.lastToken); {
	case reply.Refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE:
		d.request.retryElsewhere()
	case reply.OlderToken == nil: // The server refuses.
		d.remove()
	case found > d.afterToken:
		d.addRange(found)
		d.finishPage(reply.IsPartial)
	case reply.NextToken > d.afterToken && !reply.IsPartial:
		d.lastToken = min(reply.NextToken, d.lastToken)
		d.request.startRound(0)
	default:
		d.finishPage(reply.IsPartial)
	}
}

func (d *departure) finishPage(isPartial bool) {
	if !isPartial {
		d.remove()
		return
	}
	env := d.group.client.env
	d.request.startRound(env.ComputeBackoff(partialRetryInterval, maxPartialRetryInterval, d.retryCount/2))
	d.retryCount++
}

func (d *departure) addRange(lastToken uint64) {
	g := d.group
	// A second range of a burst with live audio would count only some of its frames. split applies that to longer
	// ranges.
	if live := g.findTokenRange(lastToken); d.afterToken+1 < lastToken || live == nil || live.lastArrival == 0 {
		missed := g.addTokenRange(d.afterToken, lastToken)
		missed.notBefore, missed.mayPrecedeAssignment, missed.unassignedAt = d.joinedAt, d.mayPrecedeAssignment, d.unassignedAt
		missed.wasJoined = true
		missed.queryAfter(0)
	}
	if !g.hasLatestToken || g.latestToken >= d.afterToken { // ReportMissedAfter can ask for earlier bursts.
		g.latestToken = max(g.latestToken, lastToken)
	}
	d.afterToken, g.leftToken = lastToken, max(g.leftToken, lastToken)
}

func (d *departure) remove() {
	d.request.close()
	d.group.departures = slices.DeleteFunc(d.group.departures, func(other *departure) bool { return other == d })
}
