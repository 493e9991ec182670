package recordingclient

import (
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// A burst can start and end unseen during a join that takes longer than slowJoinDuration.
	slowJoinDuration = 700 * time.Millisecond
	// maxParentLag is how long one parent may name an older token than another.
	maxParentLag = 2 * time.Second
	// A join within assignmentWindow of a new membership counts from the start of that membership.
	assignmentWindow = 30 * time.Second
	// Above maxTokenRangeCount, a group's ranges that have been reported stop waiting. The others may
	// reach maxUnreportedRangeCount.
	maxTokenRangeCount      = 256
	maxUnreportedRangeCount = 4096
	// amendmentDelay separates the queries after an amendment, and outlasts a server's cached answer.
	amendmentDelay = 140 * time.Millisecond
	// maxRefreshGap exceeds the time between two refreshes with one parent.
	maxRefreshGap = 15 * time.Second
	// maxUnjoinedPeriodCount bounds the silent ones of listener.unjoinedPeriods.
	maxUnjoinedPeriodCount = 256
)

// listener finds the bursts of one group that the handset did not play whole.
type listener struct {
	// joinedAt is zero while the group is not joined.
	joinedAt clock.Time
	// From unjoinedAt until joinedAt, the group was in the profile or had been left, and was not joined. It is zero
	// before both.
	unjoinedAt clock.Time
	// unjoinedPeriods has those two instants for the joins that have ended, oldest first.
	unjoinedPeriods []unjoinedPeriod
	// discardedUntil is the end of the latest period that unjoinedPeriods has discarded, or zero.
	// reasonsLostUntil is that of the latest one that may have had a burst.
	discardedUntil, reasonsLostUntil clock.Time
	// isRefused says that the group has been closed, or the handset removed from it.
	isRefused bool
	// The holds up to earlierToken may have begun before firstTokenAt, when a server first named a token in this run:
	// one named them within maxParentLag of that.
	firstTokenAt clock.Time
	earlierToken uint64
	// firstLiveToken is that of the first frames received in this run, or zero.
	firstLiveToken uint64
	// assignedAt is when the group was added to the profile of the running handset, or zero.
	assignedAt clock.Time
	// unassignedAt is when the last profile before the latest new membership arrived, or zero.
	unassignedAt clock.Time
	// isCall is set by ObserveCall.
	isCall bool
	// lateProfileAt is when a first profile that took over slowJoinDuration named this incident, or zero.
	lateProfileAt clock.Time
	// The tokens up to assignmentToken precede the join that followed it.
	assignmentToken uint64
	// The handset had left the group for the tokens with leftToken < token <= rejoinToken.
	leftToken, rejoinToken uint64
	hasLeft                bool
	// Every token up to latestToken is resolved, is in tokenRanges, or precedes the join.
	latestToken    uint64
	hasLatestToken bool
	// endedToken is the highest token whose hold a refresh has called ended.
	endedToken uint64
	// maxRangeToken is the highest token that any range has had.
	maxRangeToken uint64
	// firstToken is the latest token that precedes the join.
	firstToken uint64
	// knowsEarlierRuns says that the application has named the last burst that they played.
	knowsEarlierRuns bool
	// isResumed says that bursts from before the join are reported.
	isResumed   bool
	tokenRanges []*tokenRange
	departures  []*departure
	// reportedTokens has the latest bursts of Config.OnMissed. One can be in the ranges of two joins.
	reportedTokens []uint64
	// sentCounts has the latest bursts with played frames, oldest first. Others up to maxDiscardedCountToken may have had
	// some too.
	sentCounts             []sentCount
	maxDiscardedCountToken uint64
	// Refreshes have been answered without a longer gap than maxRefreshGap from contactSince until refreshedAt.
	contactSince, refreshedAt clock.Time
	// amendmentCount is that of the latest refresh.
	amendmentCount uint64
}

func (g *groupState) isTracked() bool { return g.joinedAt != 0 && !g.client.isStandby }

// IsTracking returns the argument of the latest SetTracking.
func (c *Client) IsTracking() bool { return !c.isStandby }

// SetTracking sets whether the handset looks for missed bursts and reports its groups, which it does at
// first. A gateway's standby does not.
func (c *Client) SetTracking(isTracking bool) {
	if c.isStandby != isTracking {
		return
	}
	for _, id := range wire.SortedIDs(c.groups) {
		c.groups[id].handOverJoin()
	}
	c.isStandby = !isTracking
	clear(c.liveBursts[:])
	for _, id := range wire.SortedIDs(c.groups) {
		state := c.groups[id]
		for _, open := range slices.Clone(state.tokenRanges) {
			if !open.hasPlayoutReport {
				open.remove()
			}
		}
		for _, pending := range slices.Clone(state.departures) {
			pending.remove()
		}
		if state.hasLatestToken = false; state.joinedAt != 0 {
			state.joinedAt = c.getTime()
			state.beginJoin()
		}
	}
	c.repeatStates()
}

// Join starts to track the bursts of group.
func (c *Client) Join(group string) {
	if state := c.getOrCreateGroup(group); state.joinedAt == 0 {
		state.joinedAt = c.getTime()
		state.beginJoin()
		state.reportMissedSinceAssignment()
	}
}

// Leave stops tracking further bursts of group.
func (c *Client) Leave(group wire.ID) {
	state := c.groups[group]
	if state == nil || state.joinedAt == 0 {
		return
	}
	latest := state.findTokenRange(state.latestToken)
	isArriving := latest != nil && latest.lastArrival != 0 && latest.isPlaying() && !latest.hasEnd
	if isArriving && latest.reason == "" && !c.isClosing {
		latest.reason = ReasonOtherGroup
	}
	state.addDeparture()
	state.reviewProvisionalReceipts(true)
	state.addUnjoinedPeriod()
	state.joinedAt, state.unjoinedAt, state.hasLatestToken, state.isResumed = 0, c.getTime(), false, false
	state.hasLeft, state.leftToken, state.rejoinToken = true, state.latestToken, math.MaxUint64
	if c.isClosing && c.config.ReportsPlayout {
		state.handOverJoin()
	}
	if state.endJoin(); !c.isClosing {
		state.reportState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED)
	}
	state.queryEnded(state.latestToken)
	state.startPolling()
}

// unjoinedPeriod is a time between two joins.
type unjoinedPeriod struct {
	start, end clock.Time
	// isSilent says that the tokens which the servers named before and after it were equal.
	isSilent bool
}

// addUnjoinedPeriod keeps the period before the present join. Above maxUnjoinedPeriodCount it discards a silent one, so
// the others may reach one for each burst of maxUnreportedRangeCount.
func (g *groupState) addUnjoinedPeriod() {
	isSilent := g.hasLeft && g.rejoinToken == g.leftToken
	if g.unjoinedPeriods = append(g.unjoinedPeriods, unjoinedPeriod{g.unjoinedAt, g.joinedAt, isSilent}); len(g.unjoinedPeriods) <= maxUnjoinedPeriodCount {
		return
	}
	index := slices.IndexFunc(g.unjoinedPeriods, func(period unjoinedPeriod) bool { return period.isSilent })
	if index >= 0 || len(g.unjoinedPeriods) > maxUnreportedRangeCount {
		if index < 0 {
			index, g.reasonsLostUntil = 0, g.unjoinedPeriods[0].end
		}
		g.discardedUntil = max(g.discardedUntil, g.unjoinedPeriods[index].end)
		g.unjoinedPeriods = slices.Delete(g.unjoinedPeriods, index, index+1)
	}
}

// ReportMissedAfter makes every burst after token that this handset does not play count as missed.
func (c *Client) ReportMissedAfter(group string, token uint64) {
	if state := c.addNamedGroup(group); state != nil {
		state.knowsEarlierRuns, state.reportedTokens = true, nil
		state.reportMissedAfter(token)
		state.resumeClosedGroup()
	}
}

func (g *groupState) reportMissedAfter(token uint64) {
	switch g.isResumed = true; {
	case g.client.isStandby:
	case !g.hasLatestToken:
		g.latestToken, g.hasLatestToken, g.firstToken = token, true, token
	case token < g.firstToken:
		g.lowerFirstToken(token)
	}
}

// lowerFirstToken opens a range for the tokens after token that precede the join. It takes them from the query
// of a slow join, since a second range of one burst would count only some of its frames.
func (g *groupState) lowerFirstToken(token uint64) {
	for _, open := range slices.Clone(g.tokenRanges) {
		switch {
		case open.notBefore == 0 || open.lastArrival != 0 || open.lastToken <= token || open.lastToken > g.firstToken:
		case open.afterToken >= token:
			open.remove()
		default:
			open.lastToken = token
			open.queryAfter(0)
		}
	}
	g.addTokenRange(token, g.firstToken).queryAfter(0)
	g.firstToken = token
}

func (c *Client) handleNotice(_ *transport.Session, notice *wire.BurstNotice) {
	state := c.groups[wire.ParseID(notice.Group)]
	if state == nil || notice.Token == 0 {
		return
	}
	if state.isTracked() && state.hasLatestToken {
		state.advanceTo(notice.Token, notice.Token-1)
	}
	state.queryAmended(notice.Token)
}

func (g *groupState) observeRefresh(reply *wire.SubscribeReply) {
	if !g.isTracked() {
		return
	}
	now := g.client.getTime()
	if g.refreshedAt < g.joinedAt || now.Sub(g.refreshedAt) > maxRefreshGap {
		g.contactSince = now
	}
	g.refreshedAt = now
	g.recordReply(reply)
	g.endedToken = max(g.endedToken, reply.GetEndedToken())
	g.advanceTo(reply.GetEndedToken(), reply.GetEndedToken())
	g.queryEnded(reply.GetEndedToken())
	if reply.IsHeld {
		g.noteGrantedToken(reply.GetEndedToken() + 1)
	}
	// One parent may lag behind the other.
	switch previousCount := g.amendmentCount; reply.AmendmentCount {
	case previousCount:
	case previousCount + 1:
		g.queryAmended(reply.AmendedToken)
	default:
		g.queryAmended(0)
	}
	g.amendmentCount = reply.AmendmentCount
}

// hasHadContactSince reports whether the group's refreshes have been answered since before the burst of info.
func (g *groupState) hasHadContactSince(info *wire.BurstInfo) bool {
	env := g.client.env
	age := max(time.Duration(info.AgeMs)*time.Millisecond, env.WallClock().Sub(time.UnixMilli(info.StartedAtMs)))
	return g.isTracked() && g.refreshedAt >= g.joinedAt && env.Scheduler.Since(g.refreshedAt) <= maxRefreshGap &&
		env.Scheduler.Since(g.contactSince) > age
}

// queryEnded queries the ranges that wait for the end of a hold with a token up to endedToken.
func (g *groupState) queryEnded(endedToken uint64) {
	for _, open := range g.tokenRanges {
		switch {
		case open.lastToken > endedToken:
			continue
		case open.state == awaitingEnd:
			open.queryAfter(0)
		case !open.isEndConfirmed && open.endedAt != 0 && open.state != awaitingLastFrames:
			// A server that stored a part, or lost its replica, has called the hold ended while it continued.
			open.endedAt = g.client.getTime()
			if open.state == awaitingAmendment {
				open.queryAfter(wire.SettleDelay)
			}
		}
		open.isEndConfirmed = true
	}
}

// queryAmended queries the range that contains token, or every range if token is zero.
func (g *groupState) queryAmended(token uint64) {
	delay := time.Duration(0)
	for _, open := range slices.Backward(g.tokenRanges) {
		if open.state != awaitingLastFrames && (token == 0 || open.afterToken < token && token <= open.lastToken) {
			delay += g.client.env.AddJitter(amendmentDelay)
			open.queryAfter(delay)
		}
	}
}

// reportMissedSinceAssignment covers the bursts between the directory's change and the join, which is
// long for a handset without coverage. The servers list only the bursts of the memberships since unassignedAt.
func (g *groupState) reportMissedSinceAssignment() {
	if g.assignedAt != 0 && g.joinedAt != 0 && g.client.env.Scheduler.Since(g.assignedAt) < assignmentWindow {
		g.assignedAt, g.rejoinToken = 0, g.leftToken // The handset left an earlier membership, not this one.
		if g.assignmentToken = math.MaxUint64; g.hasLatestToken {
			g.assignmentToken = g.firstToken
		}
		g.reportMissedAfter(g.leftToken)
	}
}

func (g *groupState) observeOwnToken(token uint64) {
	if g.client.isStandby {
		return
	}
	g.recordOwnToken(token)
	g.advanceTo(token, token-1)
	if own := g.findTokenRange(token); own != nil {
		own.remove()
	}
}

func (g *groupState) noteGrantedToken(token uint64) {
	if g.firstTokenAt == 0 {
		g.firstTokenAt = g.client.getTime()
	}
	if g.client.env.Scheduler.Since(g.firstTokenAt) < maxParentLag {
		g.earlierToken = max(g.earlierToken, token)
	}
}

// advanceTo opens ranges for the tokens up to token. If it is the first since the join, the tokens
// up to baseline precede the join.
func (g *groupState) advanceTo(token, baseline uint64) {
	g.noteGrantedToken(baseline)
	if g.rejoinToken == math.MaxUint64 {
		g.rejoinToken = token
	}
	if g.assignmentToken == math.MaxUint64 {
		g.assignmentToken = token
	}
	if !g.hasLatestToken {
		g.limitDepartures(max(baseline, g.latestToken))
		resolvedToken := g.latestToken
		g.latestToken, g.hasLatestToken, g.firstToken = max(baseline, resolvedToken), true, baseline
		if start := g.getTrackingStart(); baseline > resolvedToken && g.client.env.Scheduler.Since(start) > slowJoinDuration {
			duringJoin := g.addTokenRange(resolvedToken, baseline)
			duringJoin.notBefore, duringJoin.mayPrecedeAssignment, duringJoin.unassignedAt = start, true, start
			duringJoin.wasJoined = true
			duringJoin.queryAfter(0)
		}
	}
	if token <= g.latestToken {
		return
	}
	g.advanceDepartures(token)
	if token-1 > g.latestToken {
		g.addTokenRange(g.latestToken, token-1).queryAfter(0)
	}
	if g.findTokenRange(token) == nil {
		latest := g.addTokenRange(token-1, token)
		latest.expectedUntil = g.client.getTime().Add(playoutTimeout)
		latest.queryAfter(playoutTimeout)
	}
	g.queryEnded(token - 1)
	g.latestToken = token
}

// isolateToken returns the range of exactly token, which it splits from a wider one if necessary, or nil.
func (g *groupState) isolateToken(token uint64) *tokenRange {
	// A later, wider range can overlap that of a live burst. A second range of the burst would divide its played count.
	if live := g.findTokenRange(token); live != nil && live.lastArrival != 0 {
		return live
	}
	for _, open := range slices.Backward(g.tokenRanges) {
		if token <= open.afterToken || token > open.lastToken {
			continue
		}
		afterToken, lastToken := open.afterToken, open.lastToken
		open.afterToken, open.lastToken = token-1, token
		for _, bounds := range [][2]uint64{{afterToken, token - 1}, {token, lastToken}} {
			if bounds[0] < bounds[1] {
				open.copyRange(bounds[0], bounds[1]).queryAfter(0)
				open.queryAfter(0)
			}
		}
		return open
	}
	return nil
}

// reopenToken is like isolateToken, but adds a range if there is none.
func (g *groupState) reopenToken(token uint64) *tokenRange {
	open := g.isolateToken(token)
	if open == nil {
		open = g.addTokenRange(token-1, token)
		open.queryAfter(0)
	}
	return open
}

// reduceTokenRanges ends the oldest range that has nothing new to report. Only beyond maxUnreportedRangeCount does it
// merge two adjacent ones, which loses their played counts.
func (g *groupState) reduceTokenRanges() {
	isFinished := func(open *tokenRange) bool { return open.isCompletionReported && open.completeInfo != nil }
	if index := slices.IndexFunc(g.tokenRanges, isFinished); index >= 0 {
		g.tokenRanges[index].applyInfo(g.tokenRanges[index].completeInfo, false)
		return
	}
	isAtLimit := len(g.tokenRanges) >= maxUnreportedRangeCount
	isSettled := func(open *tokenRange) bool { return open.state == awaitingAmendment || isAtLimit && open.isReported }
	if index := slices.IndexFunc(g.tokenRanges, isSettled); index >= 0 {
		g.tokenRanges[index].remove()
		return
	}
	if !isAtLimit {
		return
	}
	for index, first := range g.tokenRanges[:len(g.tokenRanges)-1] {
		if second := g.tokenRanges[index+1]; first.lastToken == second.afterToken {
			first.remove()
			second.remove()
			first.copyRange(first.afterToken, second.lastToken).queryAfter(0)
			return
		}
	}
	g.tokenRanges[0].remove()
}

func (g *groupState) addTokenRange(afterToken, lastToken uint64) *tokenRange {
	if len(g.tokenRanges) >= maxTokenRangeCount {
		g.reduceTokenRanges()
	}
	added := &tokenRange{group: g, afterToken: afterToken, lastToken: lastToken, unassignedAt: g.unassignedAt}
	added.mayPrecedeAssignment = lastToken <= g.assignmentToken
	added.request = newRequest(g, added.advance, added.handleReply)
	added.request.register() // A range that split creates may query without startRound.
	g.tokenRanges, g.maxRangeToken = append(g.tokenRanges, added), max(g.maxRangeToken, lastToken)
	return added
}

// findTokenRange returns the tokenRange of exactly token, or nil.
func (g *groupState) findTokenRange(token uint64) *tokenRange {
	for _, candidate := range slices.Backward(g.tokenRanges) {
		if candidate.lastToken == token && candidate.isSingle() {
			return candidate
		}
	}
	return nil
}
