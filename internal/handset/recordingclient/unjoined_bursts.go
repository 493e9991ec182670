package recordingclient

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// unjoinedQueryWindow is how long before and after a join or a leave a burst needs a receipt of its own.
const unjoinedQueryWindow = wire.PlayoutAllowance + time.Second

// unjoinedQuery sends receipts for the bursts shortly before a join and around a leave. The servers cannot infer
// from the handset's states that it played nothing of those.
type unjoinedQuery struct {
	group   *groupState
	timer   *clock.Timer
	request *request
	// notBefore excludes the bursts that ended earlier. It is zero while no query is pending.
	notBefore  clock.Time
	lastToken  uint64
	retryCount int
}

// recentTokens has the highest tokens that were added. It contains every token up to evictedToken as well.
type recentTokens struct {
	tokens       []uint64
	evictedToken uint64
}

func (r *recentTokens) addToken(token uint64) {
	if index, isFound := slices.BinarySearch(r.tokens, token); !isFound && token > r.evictedToken {
		if r.tokens = slices.Insert(r.tokens, index, token); len(r.tokens) > maxTokenRangeCount {
			r.evictedToken, r.tokens = r.tokens[0], r.tokens[1:]
		}
	}
}

func (r *recentTokens) containsToken(token uint64) bool {
	return token <= r.evictedToken || slices.Contains(r.tokens, token)
}

func (g *groupState) scheduleUnjoinedQuery() {
	c := g.client
	if c.isClosing {
		return
	}
	if g.unjoined == nil {
		g.unjoined = &unjoinedQuery{group: g}
		g.unjoined.timer = c.env.Scheduler.NewTimer(g.unjoined.startQuery)
		g.unjoined.request = newRequest(g, g.unjoined.sendQuery, g.unjoined.handleReply)
	}
	q := g.unjoined
	q.request.close()
	q.notBefore = cmp.Or(q.notBefore, max(c.getTime().Add(-unjoinedQueryWindow), c.startedAt))
	q.lastToken, q.retryCount = math.MaxUint64, 0
	q.timer.ResetAfter(unjoinedQueryWindow)
}

func (q *unjoinedQuery) startQuery() {
	g := q.group
	hasNoEarlierToken := !g.hasLeft && g.hasLatestToken && (g.firstToken == 0 || g.isResumed)
	isUnanswered := func(open *tokenRange) bool { return open.notBefore != 0 && open.state == awaitingAnswer }
	switch {
	case hasNoEarlierToken || g.isRefused || g.client.isStandby || g.isRemoved():
		q.notBefore = 0
	case g.joinedAt != 0 && !g.hasLatestToken, len(g.departures) > 0, slices.ContainsFunc(g.tokenRanges, isUnanswered):
		q.timer.ResetAfter(unjoinedQueryWindow) // The bursts of the joins are not known yet.
	default:
		q.request.startRound(0)
	}
}

func (q *unjoinedQuery) sendQuery() {
	c := q.group.client
	if session := q.request.beginAttempt(replyPolicy); session != nil {
		session.SendProto(wire.KindListRequest, &wire.ListRequest{
			Id: q.request.id, Group: q.group.id.Bytes(), LastToken: q.lastToken, IncludesEarlierMemberships: true,
			MaxAgeMs: c.encodeAgeOf(q.notBefore), MinAgeMs: c.encodeAgeOf(c.startedAt),
		})
	}
}

func (q *unjoinedQuery) handleReply(reply *wire.ListReply) {
	if reply.Refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE {
		q.request.retryElsewhere()
		return
	}
	q.request.close()
	g, isUnsettled := q.group, reply.IsPartial
	for _, info := range reply.Bursts {
		switch {
		case reply.OlderToken == nil || info.Token <= reply.GetOlderToken(): // An earlier run may have played it.
		case info.StartedAtMs == 0 || info.Talker == g.client.name || g.isTrackedToken(info.Token):
		case !info.HasEnded: // A further join can still play it.
			isUnsettled, q.lastToken = true, reply.Bursts[0].Token
		case g.client.config.ReportsPlayout: // The user of a gateway's handset may have played it through another.
			info.Group = g.name
			g.client.config.OnUnjoined(info)
		default:
			g.addUnjoinedReceipt(info.Token)
		}
	}
	switch {
	case isUnsettled:
		q.timer.ResetAfter(g.client.env.ComputeBackoff(unjoinedQueryWindow, maxPartialRetryInterval, q.retryCount/2))
		q.retryCount++
	case reply.NextToken != 0:
		q.lastToken = reply.NextToken
		q.request.startRound(0)
	default:
		q.notBefore = 0
	}
}

func (g *groupState) addUnjoinedReceipt(token uint64) {
	g.addReceipt(&wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_OTHER_GROUP, Token: token})
}

// isTrackedToken reports whether the burst has a receipt, or gets one through a tokenRange.
func (g *groupState) isTrackedToken(token uint64) bool {
	return g.joinedAt != 0 && token > g.latestToken || g.observedTokens.containsToken(token) ||
		slices.ContainsFunc(g.tokenRanges, func(open *tokenRange) bool {
			return open.notBefore == 0 && open.afterToken < token && token <= open.lastToken
		})
}
