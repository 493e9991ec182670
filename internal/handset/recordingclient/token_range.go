package recordingclient

import (
	"math"
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

var missedReceiptTypes = map[Reason]wire.ReceiptType{
	ReasonOffline:    wire.ReceiptType_RECEIPT_TYPE_OFFLINE,
	ReasonOtherGroup: wire.ReceiptType_RECEIPT_TYPE_OTHER_GROUP,
	ReasonFramesLost: wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST,
}

func (s *tokenRange) isSingle() bool { return s.afterToken+1 == s.lastToken }

func (s *tokenRange) getPlayedCount() uint32 {
	count := s.deliveredCount
	for _, counter := range s.group.client.playouts {
		if s.isSingle() && counter.token == s.lastToken && counter.group == s.group.id {
			count += counter.frameCount
		}
	}
	return count - min(s.unheardCount, count)
}

// getPlayoutEnd returns when no more of the burst will be played, unless a further batch arrives.
func (s *tokenRange) getPlayoutEnd() clock.Time {
	if s.hasEnd {
		return min(s.lastCapture, s.lastArrival).Add(playoutTimeout)
	}
	return s.lastArrival.Add(playoutTimeout)
}

func (s *tokenRange) isPlaying() bool { return s.group.client.getTime() < s.getPlayoutEnd() }

// isCertainlyMissed reports whether more frames are unplayed than can be played before the burst's deadline.
func (s *tokenRange) isCertainlyMissed() bool {
	playableCount := s.getPlayoutEnd().Sub(s.group.client.getTime())/wire.FrameDuration + 1
	return s.hasEnd && int64(s.getPlayedCount())+int64(playableCount) < int64(s.frameCount)
}

func (s *tokenRange) isPlayedWhole() bool { return s.hasEnd && s.getPlayedCount() >= s.frameCount }

func (s *tokenRange) remove() {
	s.exchange.stop()
	s.group.tokenRanges = slices.DeleteFunc(s.group.tokenRanges, func(candidate *tokenRange) bool { return candidate == s })
}

// transmit queries the tokenRange, unless its burst is still playing or has been played whole.
func (s *tokenRange) transmit(session *transport.Session) {
	c := s.group.client
	switch silence := c.env.Scheduler.Since(s.lastArrival); {
	case s.isPlaying() && (s.earlyInfo != nil || !s.isCertainlyMissed()):
		s.exchange.postpone(s.getPlayoutEnd().Sub(c.getTime()))
	case s.earlyInfo != nil:
		s.applyInfo(s.earlyInfo)
	case s.isPlayedWhole() && silence < correctionTimeout:
		s.exchange.postpone(min(correctionTimeout-silence, playoutTimeout))
	case s.isPlayedWhole():
		s.resolveAsLive()
	case !c.hasSeenSupport && s.exchange.isStalled:
		s.remove()
	case c.hasSeenSupport:
		request := &wire.ListRequest{Id: s.exchange.id, Group: s.group.id.Bytes(), AfterToken: s.afterToken, LastToken: s.lastToken}
		if s.notBefore != 0 && s.lastArrival == 0 {
			request.MaxAgeMs = uint32(min(c.env.Scheduler.Since(s.notBefore).Milliseconds()+1, math.MaxUint32))
		}
		if c.config.Prefetch && s.isSingle() && s.exchange.attemptCount == 1 {
			request.PlayedFrameCount, request.Prefetch = s.getPlayedCount(), c.requestPrefetch(s.group, s.lastToken)
		}
		session.SendProto(wire.KindListRequest, request)
	}
}

func (s *tokenRange) resolveAsLive() {
	s.group.addReceipt(&wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_LIVE, Token: s.lastToken})
	s.remove()
}

func (s *tokenRange) handleReply(reply *wire.ListReply) {
	switch {
	case reply.Refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE:
		s.exchange.retryElsewhere()
	case s.isSingle() && len(reply.Bursts) == 1 && reply.Bursts[0].IsComplete() && s.isPlaying():
		s.earlyInfo = reply.Bursts[0]
		s.exchange.postpone(0)
	case s.isSingle() && len(reply.Bursts) == 1:
		s.applyInfo(reply.Bursts[0])
	default:
		s.split(reply)
	}
}

// split gives each listed burst its own tokenRange, and keeps the tokens that may still exist.
func (s *tokenRange) split(reply *wire.ListReply) {
	g, lastToken := s.group, s.lastToken
	s.remove()
	keepTokens := func(afterToken, lastToken uint64) *tokenRange {
		kept := g.addTokenRange(afterToken, lastToken)
		kept.notBefore, kept.pollCount = s.notBefore, s.pollCount
		if kept.isSingle() && s.isSingle() {
			kept.lastArrival, kept.hasStart, kept.reason = s.lastArrival, s.hasStart, s.reason
			kept.deliveredCount, kept.unheardCount = s.deliveredCount, s.unheardCount
		}
		return kept
	}
	isOutside := func(info *wire.BurstInfo) bool { return info.Token <= s.afterToken || info.Token > lastToken }
	bursts := slices.DeleteFunc(reply.Bursts, isOutside)
	previousToken := max(s.afterToken, min(reply.NextToken, lastToken-1))
	if previousToken > s.afterToken {
		keepTokens(s.afterToken, previousToken).exchange.startRound(0)
	}
	for _, info := range slices.Backward(bursts) {
		if reply.IsPartial && previousToken < info.Token-1 {
			keepTokens(previousToken, info.Token-1).pollLater()
		}
		g.addTokenRange(info.Token-1, info.Token).applyInfo(info)
		previousToken = info.Token
	}
	if reply.IsPartial && previousToken < lastToken {
		keepTokens(previousToken, lastToken).pollLater()
	}
}

// applyInfo resolves a tokenRange of one token, or queries it again later.
func (s *tokenRange) applyInfo(info *wire.BurstInfo) {
	c := s.group.client
	if info.HasEnded && s.endedAt == 0 {
		s.endedAt = c.getTime()
	}
	isMissed := s.getPlayedCount() < info.FrameCount
	isOverdue := info.HasEnded && c.env.Scheduler.Since(s.endedAt) >= incompleteTimeout
	switch {
	case info.Talker == c.name, info.IsComplete() && info.FrameCount == 0:
		s.remove()
	case info.IsComplete() && !isMissed:
		s.resolveAsLive()
	case info.IsComplete():
		s.remove()
		s.reportMissed(info)
	case isOverdue && isMissed && !s.isReported:
		s.pollLater()
		s.reportMissed(info)
	default:
		s.pollLater()
	}
}

func (s *tokenRange) pollLater() {
	delay := s.group.client.env.ComputeBackoff(pollInterval, maxPollInterval, s.pollCount-promptPollCount)
	// The round continues, since the server answers it again if the burst completes there.
	if s.pollCount++; s.exchange.id == 0 {
		s.exchange.startRound(delay)
	} else {
		s.exchange.postpone(delay)
	}
}

func (s *tokenRange) reportMissed(info *wire.BurstInfo) {
	reason := s.reason
	if reason == "" && !s.hasStart && s.getPlayedCount() == 0 {
		reason = ReasonOffline
	} else if _, isKnown := missedReceiptTypes[reason]; !isKnown {
		reason = ReasonFramesLost
	}
	s.isReported, info.Group = true, s.group.name
	s.group.noteComplete(info)
	s.group.addReceipt(&wire.Receipt{Type: missedReceiptTypes[reason], Token: info.Token, PlayedFrameCount: s.getPlayedCount()})
	s.group.client.config.OnMissed(info, int(s.getPlayedCount()), reason)
}
