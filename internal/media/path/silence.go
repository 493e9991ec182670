package path

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
)

const (
	// A peer leaves requests unanswered for minPeerSilence, which outlasts a run of losses, before their repetitions are
	// combined. minLinkSilence applies while nothing else arrives either.
	minPeerSilence = 3 * time.Second
	minLinkSilence = time.Second
	// maxAnswerInterval separates the acknowledgements of a peer that runs, with their jitter.
	maxAnswerInterval = 120 * time.Millisecond
	// A silent peer is tried once per silentPeerInterval. If none answers, one of them is tried per silentLinkInterval.
	silentPeerInterval = 3 * time.Second
	silentLinkInterval = time.Second
)

// GetStopTime returns when the peer counts as stopped instead of slow unless a datagram of it arrives, or clock.Never
// if it owes no answer or this node may not have read it.
func (e *Estimator) GetStopTime() clock.Time {
	session := e.Session()
	if session == nil || len(e.requests) == 0 || e.link.scheduler.HasBacklog() {
		return clock.Never
	}
	oldest := e.requests[0]
	return max(oldest.sentAt.Add(e.MinRoundTrip()+maxTimeoutMargin+oldest.allowance), session.LastReceived().Add(maxAnswerInterval))
}

// IsSilent reports whether the peer has sent nothing for minPeerSilence, although a request is at least as old.
func (e *Estimator) IsSilent() bool { return e.isSilentFor(minPeerSilence) }

func (e *Estimator) isSilentFor(duration time.Duration) bool {
	session, since := e.Session(), e.link.scheduler.Now().Add(-duration)
	return session != nil && len(e.requests) > 0 && e.requests[0].sentAt < since && session.LastReceived() < since
}

// IsSilent reports whether a request is minLinkSilence old, and no peer has been heard for as long.
func (l *Link) IsSilent() bool {
	return l.scheduler.Since(l.endpoint.LastReceived()) > minLinkSilence &&
		slices.ContainsFunc(l.awaited, func(peer *Estimator) bool { return peer.isSilentFor(minLinkSilence) })
}

// ScheduleRetry returns when to repeat a request to a silent peer. The requests of all groups then share one datagram,
// so that a server which returns is not met by more than its link carries. addJitter randomizes an interval.
func (e *Estimator) ScheduleRetry(addJitter func(time.Duration) time.Duration) clock.Time {
	if now := e.link.scheduler.Now(); e.retryAt <= now {
		e.retryAt = now.Add(addJitter(silentPeerInterval))
		if !e.IsOvertaken() {
			e.retryAt = min(e.retryAt, max(e.link.latestRetryAt, now).Add(addJitter(silentLinkInterval)))
			e.link.latestRetryAt = e.retryAt
		}
	}
	return e.retryAt
}
