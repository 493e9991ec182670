package recordingclient

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
)

const (
	// playoutTimeout is how long after a batch its frames may still be played.
	playoutTimeout = 400 * time.Millisecond
	// correctionTimeout is how long after its last batch a burst waits for ReportUnheard or ReportPlayed.
	correctionTimeout = 2 * time.Second
	// A query that some store did not answer is repeated after partialRetryInterval, which doubles with every
	// second repetition up to maxPartialRetryInterval.
	partialRetryInterval    = 500 * time.Millisecond
	maxPartialRetryInterval = time.Hour
)

// rangeState says what a tokenRange waits for.
type rangeState uint8

const (
	// awaitingAnswer plays the burst, and then queries it unless it was played whole.
	awaitingAnswer rangeState = iota
	// awaitingEnd waits for a refresh or a batch which shows that the hold has ended.
	awaitingEnd
	// awaitingSettlement queries the burst once more, wire.SettleDelay after its hold. In this state and the
	// previous one, the server answers again as soon as the burst is complete.
	awaitingSettlement
	// awaitingAmendment has incomplete, empty or absent bursts, which a late upload may change.
	awaitingAmendment
	// awaitingLastFrames delays the receipt for a complete burst, whose last live frames may have been overtaken.
	awaitingLastFrames
)

var missedReceiptTypes = map[Reason]wire.ReceiptType{
	ReasonOffline:    wire.ReceiptType_RECEIPT_TYPE_OFFLINE,
	ReasonOtherGroup: wire.ReceiptType_RECEIPT_TYPE_OTHER_GROUP,
	ReasonFramesLost: wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST,
	ReasonSoundOff:   wire.ReceiptType_RECEIPT_TYPE_SOUND_OFF,
	ReasonSuspended:  wire.ReceiptType_RECEIPT_TYPE_SUSPENDED,
}

// ReasonUnknown is ReasonOffline or ReasonOtherGroup, for a burst that precedes the joins that the handset remembers.
const ReasonUnknown Reason = "unknown"

// tokenRange has the tokens with afterToken < token <= lastToken whose outcome is open.
type tokenRange struct {
	group                 *groupState
	afterToken, lastToken uint64
	// notBefore, if not zero, excludes the bursts that ended earlier.
	notBefore clock.Time
	// wasJoined says that the handset was joined during the bursts, although it did not know their tokens then.
	wasJoined bool
	state     rangeState
	request   *request
	// mayPrecedeAssignment limits the range to the bursts of the present membership, and of any other since
	// unassignedAt.
	mayPrecedeAssignment  bool
	unassignedAt          clock.Time
	retryCount, pollCount int
	burstOutcome
}

// burstOutcome is what became of the only burst of a tokenRange.
type burstOutcome struct {
	// expectedUntil is when the first batch of a burst that a server has named can no longer be played.
	expectedUntil, lastArrival clock.Time
	// firstExpiry is the latest frame's expiry, less the duration of the frames before it.
	firstExpiry      clock.Time
	hasStart, hasEnd bool
	frameCount       uint32
	// precedesRun says that, by its batches or its age, the burst may have begun before this run of the handset.
	precedesRun bool
	// isReasonUncertain says that the burst began before listener.discardedUntil, or that its reason depends on the
	// wall clock. Its count is then sent as a lower bound, for which the servers take the reason from the stored joins.
	isReasonUncertain bool
	// isReasonLost says that the burst began before listener.reasonsLostUntil.
	isReasonLost bool
	// deliveredCount includes the frames that ReportUnheard has counted in unheardCount.
	deliveredCount, unheardCount uint32
	hasPlayoutReport             bool
	reason                       Reason
	// hasUnheardReason says that reason is from ReportUnheard.
	hasUnheardReason bool
	// hasPendingOutput is set by SetPendingOutput.
	hasPendingOutput bool
	// joinNumber is the latest join with a playable frame, and boundJoinNumber and boundCount are those of reportBound.
	joinNumber, boundJoinNumber, boundCount uint32
	// isNoticePostponed says that Config.OnMissed follows awaitingLastFrames.
	isNoticePostponed bool
	// isCountSaved says that the saved receipts have the present count.
	isCountSaved bool
	// endedAt is when a server first said that the hold had ended.
	endedAt                          clock.Time
	isReported, isCompletionReported bool
	isOutcomeReported                bool
	receipt                          *wire.Receipt
	// isEndConfirmed says that a refresh or a later token has shown the end of the hold.
	isEndConfirmed bool
	// completeInfo describes the complete burst while its end may still play.
	completeInfo *wire.BurstInfo
}

func (r *tokenRange) isSingle() bool { return r.afterToken+1 == r.lastToken }

func (r *tokenRange) getPlayedCount() uint32 {
	count := r.deliveredCount
	for _, counter := range r.group.client.playouts {
		if r.isSingle() && counter.token == r.lastToken && counter.group == r.group.id {
			count += counter.frameCount
		}
	}
	return count - min(r.unheardCount, count)
}

func (r *tokenRange) isPlayedCountKnown() bool {
	return r.hasPlayoutReport || !r.group.client.config.ReportsPlayout
}

// getPlayoutEnd returns when no more of the burst will be counted as played, unless a further batch arrives.
func (r *tokenRange) getPlayoutEnd() clock.Time {
	switch {
	case r.hasPendingOutput:
		return r.group.client.getTime().Add(correctionTimeout)
	case r.lastArrival == 0:
		return r.expectedUntil
	case !r.isPlayedCountKnown():
		return r.lastArrival.Add(correctionTimeout)
	case r.hasEnd && r.firstExpiry != 0:
		return min(r.firstExpiry.Add(time.Duration(r.frameCount)*wire.FrameDuration),
			r.lastArrival.Add(correctionTimeout))
	case r.completeInfo != nil && r.firstExpiry != 0: // A server's answer can overtake the last batch.
		lastExpiry := r.firstExpiry.Add(time.Duration(r.completeInfo.FrameCount) * wire.FrameDuration)
		return max(min(lastExpiry, r.lastArrival.Add(correctionTimeout)), r.lastArrival.Add(playoutTimeout))
	}
	return r.lastArrival.Add(playoutTimeout)
}

func (r *tokenRange) isPlaying() bool { return r.group.client.getTime() < r.getPlayoutEnd() }

// isPlayingBurst is isPlaying if complete describes the burst. Only a handset that has lost nothing waits for its end.
func (r *tokenRange) isPlayingBurst(complete *wire.BurstInfo) bool {
	described := *r
	described.completeInfo = complete
	return r.isPlaying() || r.getPlayedCount() >= r.frameCount && described.isPlaying()
}

// isOutputPending reports whether ReportUnheard can still follow for frames that the application has been given.
func (r *tokenRange) isOutputPending() bool {
	isPending := r.group.client.isOutputPending
	return r.hasPendingOutput || isPending != nil && isPending(r.getPlayoutEnd())
}

// isCertainlyMissed reports whether more frames are unplayed than can be played before the burst's deadline.
func (r *tokenRange) isCertainlyMissed() bool {
	playableCount := r.getPlayoutEnd().Sub(r.group.client.getTime())/wire.FrameDuration + 1
	return r.hasEnd && r.isPlayedCountKnown() && int64(r.getPlayedCount())+int64(playableCount) < int64(r.frameCount)
}

func (r *tokenRange) isPlayedWhole() bool { return r.hasEnd && r.getPlayedCount() >= r.frameCount }

func (r *tokenRange) remove() {
	r.request.close()
	clear(r.group.client.liveBursts[:])
	r.group.tokenRanges = slices.DeleteFunc(r.group.tokenRanges, func(other *tokenRange) bool { return other == r })
}

func (r *tokenRange) queryAfter(delay time.Duration) {
	r.state = awaitingAnswer
	r.request.startRound(delay)
}

// advance queries the range, unless its burst is still playing or has been played whole.
func (r *tokenRange) advance() {
	c := r.group.client
	if !r.isPlaying() {
		r.saveCount()
	}
	switch silence := c.env.Scheduler.Since(r.lastArrival); {
	case r.isPlaying() && (r.completeInfo != nil || r.hasPendingOutput || !r.isCertainlyMissed()):
		r.request.Start(r.getPlayoutEnd().Sub(c.getTime()))
	case r.completeInfo != nil:
		r.applyInfo(r.completeInfo, false)
	case r.isPlayedWhole() && silence < r.getCorrectionTimeout() && !r.hasPlayoutReport:
		r.request.Start(r.getCorrectionTimeout() - silence)
	case r.isPlayedWhole():
		r.resolveAsLive()
	default:
		r.reportBound()
		if session := r.request.beginAttempt(replyPolicy); session != nil {
			session.SendProto(wire.KindListRequest, r.buildQuery())
		}
	}
}

func (r *tokenRange) buildQuery() *wire.ListRequest {
	c := r.group.client
	query := &wire.ListRequest{
		Id: r.request.id, Group: r.group.id.Bytes(), AfterToken: r.afterToken, LastToken: r.lastToken,
		IncludesEarlierMemberships: !r.mayPrecedeAssignment || r.getPlayedCount()+r.unheardCount > 0,
	}
	if !query.IncludesEarlierMemberships {
		query.UnassignedAgeMs = c.encodeAgeOf(r.unassignedAt)
	}
	if r.notBefore != 0 && r.lastArrival == 0 {
		query.MaxAgeMs = encodeAge(c.env.Scheduler.Since(r.notBefore))
	}
	if c.config.Prefetch && r.isSingle() && r.request.AttemptCount() == 1 {
		query.PlayedFrameCount, query.Prefetch = r.getPlayedCount(), c.requestPrefetch(r.group, r.lastToken)
	}
	return query
}

func (r *tokenRange) resolveAsLive() {
	if r.isOutputPending() {
		r.request.Start(r.getCorrectionTimeout())
		return
	}
	r.reportOutcome(r.frameCount)
	r.queueCount(&wire.Receipt{
		Type: wire.ReceiptType_RECEIPT_TYPE_LIVE, Token: r.lastToken, PlayedFrameCount: r.getPlayedCount(),
	})
	r.remove()
}

func (r *tokenRange) handleReply(reply *wire.ListReply) {
	if reply.Refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED {
		r.request.unavailableCount = 0
	}
	if len(reply.Bursts) != 1 || !reply.Bursts[0].IsComplete() {
		r.group.client.releasePrefetch(r.group, r.lastToken)
	}
	if len(reply.Bursts) == 0 && r.hasEnd { // The group may have recording turned off.
		r.reportOutcome(r.frameCount)
	}
	isComplete := !reply.IsPartial && reply.Refusal != wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE
	if len(reply.Bursts) == 0 && isComplete && r.reportUnlisted(reply.Refusal != wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED) {
		return
	}
	switch isOneBurst := r.isSingle() && len(reply.Bursts) == 1; {
	case reply.Refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE:
		r.state = awaitingAnswer
		r.request.retryElsewhere()
	case reply.Refusal != wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED:
		r.remove()
	case isOneBurst && reply.Bursts[0].IsComplete() && r.isPlayingBurst(reply.Bursts[0]):
		r.completeInfo = reply.Bursts[0]
		r.request.Start(0)
	case isOneBurst:
		r.applyInfo(reply.Bursts[0], reply.IsPartial)
	case len(reply.Bursts) == 0 && reply.NextToken == 0:
		r.awaitAmendment(reply.IsPartial)
	default:
		r.split(reply)
	}
}

// copyRange adds a range for some of the tokens of r.
func (r *tokenRange) copyRange(afterToken, lastToken uint64) *tokenRange {
	added := r.group.addTokenRange(afterToken, lastToken)
	added.notBefore, added.mayPrecedeAssignment, added.retryCount = r.notBefore, r.mayPrecedeAssignment, r.retryCount
	added.pollCount, added.unassignedAt, added.wasJoined = r.pollCount, r.unassignedAt, r.wasJoined
	return added
}

// split gives each listed burst its own range, and keeps the other tokens.
func (r *tokenRange) split(reply *wire.ListReply) {
	r.remove()
	isOutside := func(info *wire.BurstInfo) bool { return info.Token <= r.afterToken || info.Token > r.lastToken }
	previousToken := max(r.afterToken, min(reply.NextToken, r.lastToken-1))
	if previousToken > r.afterToken {
		r.copyRange(r.afterToken, previousToken).queryAfter(0)
	}
	for _, info := range slices.Backward(slices.DeleteFunc(reply.Bursts, isOutside)) {
		if previousToken < info.Token-1 {
			r.copyRange(previousToken, info.Token-1).awaitAmendment(reply.IsPartial)
		}
		// An existing range has the played count. It may belong to a later join, whose query excludes the burst.
		if existing := r.group.findTokenRange(info.Token); existing == nil {
			listed := r.group.addTokenRange(info.Token-1, info.Token)
			listed.wasJoined = r.wasJoined
			listed.applyInfo(info, reply.IsPartial)
		} else if (existing.notBefore != 0 || existing.mayPrecedeAssignment) && existing.lastArrival == 0 && existing.completeInfo == nil {
			existing.notBefore, existing.mayPrecedeAssignment = 0, false
			existing.queryAfter(0)
		}
		previousToken = info.Token
	}
	if previousToken < r.lastToken {
		r.copyRange(previousToken, r.lastToken).awaitAmendment(reply.IsPartial)
	}
}

// applyInfo resolves a range of one token, or selects what it waits for.
func (r *tokenRange) applyInfo(info *wire.BurstInfo, isPartial bool) {
	c := r.group.client
	if info.IsOrder {
		r.group.noteOrder(info.Token)
	}
	if info.IsVoiceMessage() && !r.isDuplicate() {
		r.reason = ReasonVoiceMessage
	}
	r.mayPrecedeAssignment = false // A later membership must not hide a burst that was listed.
	age := time.Duration(info.AgeMs) * time.Millisecond
	r.precedesRun = r.precedesRun || age > c.env.Scheduler.Since(c.startedAt)
	if r.reason == "" && r.joinNumber == 0 && !r.isCompletionReported && !r.isDuplicate() {
		r.applyUnjoinedPeriods(info)
		if r.reason == "" && !r.isReasonUncertain && info.LacksLiveAudio && r.group.hasHadContactSince(info) {
			r.reason = ReasonFramesLost // No frame is known to have left the talker in time.
		}
	}
	if info.HasEnded && r.endedAt == 0 {
		r.endedAt = c.getTime()
	}
	switch untilSettlement := r.endedAt.Add(wire.SettleDelay).Sub(c.getTime()); {
	case info.Talker == c.name, info.IsComplete() && info.FrameCount == 0, r.isDuplicate():
		r.remove()
	case info.IsComplete() && r.getPlayedCount() >= info.FrameCount:
		r.resolveAsLive()
	case info.IsComplete() && r.isCompletionReported:
		r.remove()
		if r.addMissedReceipt(info.FrameCount, r.mayPrecedeRun(info)); r.isNoticePostponed {
			r.reportMissed(info)
		}
	case info.IsComplete():
		r.queryAfter(floor.MaxFrameLifetime)
		r.state, r.completeInfo, r.isCompletionReported = awaitingLastFrames, info, true
		// After a pause of the talker, only the end of its hold bounds when the last batch can play.
		mayPlayEnd := !r.hasEnd && r.frameCount > 0 && r.getPlayedCount() >= r.frameCount &&
			(r.endedAt == 0 || c.env.Scheduler.Since(r.endedAt) < floor.MaxFrameLifetime)
		// A join that follows a leave gets the frames that have not expired.
		if r.isNoticePostponed = mayPlayEnd || r.group.hasLeft && c.env.Scheduler.Since(r.group.joinedAt) < slowJoinDuration ||
			r.group.joinedAt == 0; !r.isNoticePostponed {
			r.reportMissed(info)
		}
	case r.endedAt == 0 && r.group.expectsRefresh():
		r.state = awaitingEnd
		r.request.Stop()
	case r.endedAt == 0: // No refresh follows.
		r.retryLater()
	case untilSettlement > 0:
		r.state = awaitingSettlement
		r.request.Start(untilSettlement)
	default:
		if r.awaitAmendment(isPartial); !r.isReported && info.FrameCount > 0 {
			r.addMissedReceipt(info.FrameCount, r.mayPrecedeRun(info))
			r.reportMissed(info)
		}
	}
}

// applyUnjoinedPeriods sets the reason of a burst that began between unjoinedAt and the present join, or in such a
// period before an earlier one.
func (r *tokenRange) applyUnjoinedPeriods(info *wire.BurstInfo) {
	g, c, age := r.group, r.group.client, time.Duration(info.AgeMs)*time.Millisecond
	// The user of a gateway's handset may have been joined through another. A call is joined whenever there is coverage.
	if c.config.ReportsPlayout || g.id.IsCall() {
		return
	}
	isUnjoined := func(startedAt clock.Time) bool {
		containsStart := func(period unjoinedPeriod) bool {
			return period.start != 0 && period.start <= startedAt && startedAt < period.end
		}
		return containsStart(unjoinedPeriod{start: g.unjoinedAt, end: g.joinedAt}) || slices.ContainsFunc(g.unjoinedPeriods, containsStart)
	}
	// The age is too low after a replica's restart, and the date depends on the handset's wall clock.
	agedAt, datedAt := c.getTime().Add(-age), c.getTime().Add(time.UnixMilli(info.StartedAtMs).Sub(c.env.WallClock()))
	switch {
	case age != 0 && isUnjoined(agedAt):
		r.reason, r.isReasonUncertain = ReasonOtherGroup, false
	case isUnjoined(datedAt):
		// Long after the join, a wrong clock could date the bursts of an outage before it, unless their tokens precede it.
		r.isReasonUncertain = age != 0 || c.env.Scheduler.Since(g.joinedAt) >= 2*maxParentLag
		if !r.isReasonUncertain || info.Token <= max(g.leftToken, g.firstToken) || r.wasJoined {
			r.reason = ReasonOtherGroup
		}
	case g.discardedUntil != 0 && min(agedAt, datedAt) < g.discardedUntil:
		r.isReasonUncertain, r.isReasonLost = true, g.reasonsLostUntil != 0 && min(agedAt, datedAt) < g.reasonsLostUntil
	}
}

// isDuplicate reports whether another range has reported the burst, of which this one knows nothing.
func (r *tokenRange) isDuplicate() bool {
	isUnused := !r.isReported && r.lastArrival == 0 && !r.hasPlayoutReport && r.reason == ""
	return isUnused && slices.Contains(r.group.reportedTokens, r.lastToken)
}

func (r *tokenRange) awaitAmendment(isPartial bool) {
	switch r.state = awaitingAmendment; {
	case isPartial:
		r.retryLater()
	case r.group.expectsRefresh():
		r.request.close()
	default:
		r.schedulePoll()
	}
}

func (r *tokenRange) retryLater() {
	r.queryAfter(r.group.client.env.ComputeBackoff(partialRetryInterval, maxPartialRetryInterval, r.retryCount/2))
	r.retryCount++
}

// mayPrecedeRun reports whether an earlier run of the handset may have played a part of the burst.
func (r *tokenRange) mayPrecedeRun(info *wire.BurstInfo) bool {
	g, c := r.group, r.group.client
	duration := time.Duration(info.FrameCount)*wire.FrameDuration + wire.SettleDelay
	precedesJoin := info.Token <= g.earlierToken && g.firstTokenAt.Sub(c.startedAt) < duration
	// The first parent's tokens may be outdated. Until this run has live audio, only the date shows a later burst.
	age := c.env.WallClock().Sub(time.UnixMilli(info.StartedAtMs))
	isDatedInRun := age >= 0 && age <= c.env.Scheduler.Since(c.startedAt)
	followsLiveAudio := g.firstLiveToken != 0 && info.Token >= g.firstLiveToken
	return r.precedesRun || precedesJoin || !isDatedInRun && !followsLiveAudio
}

func (r *tokenRange) getReason() Reason {
	if r.reason == ReasonVoiceMessage {
		return r.reason
	}
	if r.reason == "" && !r.wasJoined && !r.group.id.IsCall() && r.group.leftToken < r.lastToken && r.lastToken <= r.group.rejoinToken {
		return ReasonOtherGroup
	}
	if r.reason == "" && (!r.hasStart || !r.isPlayedCountKnown()) && r.getPlayedCount() == 0 {
		return ReasonOffline
	}
	if _, isKnown := missedReceiptTypes[r.reason]; !isKnown {
		return ReasonFramesLost
	}
	return r.reason
}

// addMissedReceipt reports a burst of frameCount frames that has ended, and was not played whole.
func (r *tokenRange) addMissedReceipt(frameCount uint32, mayPrecedeRun bool) {
	if r.reason == ReasonVoiceMessage { // It had no live audio to miss.
		return
	}
	// After ReportMissedAfter, the application has said that no earlier run played the burst whole.
	if !mayPrecedeRun || r.group.knowsEarlierRuns && r.getPlayedCount() == 0 {
		r.reportOutcome(frameCount)
	}
	r.addCountReceipt(mayPrecedeRun, false)
}

// reportBound reports the frames of the joins that can play no more of the burst, if no server has described it at once.
// The count then depends on no further reply.
func (r *tokenRange) reportBound() {
	g, playedCount := r.group, r.getPlayedCount()
	isRepeated := r.request.AttemptCount()+r.request.unavailableCount+r.retryCount+r.pollCount > 0
	hasEnded := g.join == nil || g.joinCount > r.joinNumber || r.hasEnd || r.lastToken <= g.endedToken
	if !isRepeated || !hasEnded || r.joinNumber == 0 || r.receipt != nil || !r.isPlayedCountKnown() ||
		r.joinNumber == r.boundJoinNumber && playedCount == r.boundCount || r.isPlaying() || r.isOutputPending() {
		return
	}
	join := g.identifyLatestJoin()
	join.Number, r.boundJoinNumber, r.boundCount = r.joinNumber, r.joinNumber, playedCount
	r.queueCount(&wire.Receipt{
		Type: missedReceiptTypes[r.getReason()], Token: r.lastToken, PlayedFrameCount: playedCount, IsLowerBound: true, Join: join,
	})
}

// addCountReceipt reports the played count unless that repeats the previous receipt. The servers compare it with
// whatever the burst has later. mayContinue says that the burst may be in progress. A gateway's user counts the frames
// of its earlier runs too, so mayPrecedeRun does not apply to it.
func (r *tokenRange) addCountReceipt(mayPrecedeRun, mayContinue bool) {
	g, previous := r.group, r.receipt
	receipt := &wire.Receipt{
		Type: missedReceiptTypes[r.getReason()], Token: r.lastToken, PlayedFrameCount: r.getPlayedCount(),
		IsLowerBound: mayContinue || r.isReasonUncertain || mayPrecedeRun && !g.client.config.ReportsPlayout,
	}
	if receipt.IsLowerBound && (!mayContinue || g.join == nil) {
		receipt.Join = g.identifyLatestJoin()
	}
	isMoreExact := previous.GetIsLowerBound() && receipt.PlayedFrameCount > 0 && !proto.Equal(previous, receipt)
	hasChanged := previous == nil || previous.PlayedFrameCount != receipt.PlayedFrameCount ||
		previous.Type != receipt.Type && r.hasPlayoutReport
	if r.isPlayedCountKnown() && !r.hasPendingOutput && (hasChanged || isMoreExact) {
		r.receipt = receipt
		r.queueCount(receipt)
	}
}

// reportMissed tells the application of a burst that has settled, unless all of it was played.
func (r *tokenRange) reportMissed(info *wire.BurstInfo) {
	if r.getPlayedCount() < info.FrameCount {
		r.isReported, info.Group = true, r.group.name
		r.group.noteComplete(info)
		if r.group.reportedTokens = append(r.group.reportedTokens, info.Token); len(r.group.reportedTokens) > maxTokenRangeCount {
			r.group.reportedTokens = r.group.reportedTokens[1:]
		}
		reason := r.getReason()
		if reason == ReasonOffline && r.isReasonLost {
			reason = ReasonUnknown
		}
		r.group.client.config.OnMissed(info, int(r.getPlayedCount()), reason)
	}
}
