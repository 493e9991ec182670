package recordingclient

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
)

// maxGatewayOverlap exceeds the time for which a gateway keeps the handset of a user who has continued on another.
// The end of its join is dated that much earlier, since the servers read only the latest state before a burst.
const maxGatewayOverlap = 45 * time.Second

// join is a period in which the handset can receive a group's audio. Its receipts bound the tokens that it played, so
// the servers can answer for the bursts of which the handset never learns.
//
// Invariant: a frame is played only during a join, and after its token is within firstToken and lastToken. Each token
// between those had a playable frame or is the handset's own, so a missed burst ends a join that has played another.
type join struct {
	// start is the latest RECEIPT_TYPE_JOINED of the join, which began at startedAt.
	start     *wire.Receipt
	startedAt clock.Time
	// firstToken and lastToken are the lowest and the highest token with a playable frame, or zero.
	firstToken, lastToken uint64
	// endedToken is a hold that has ended: that of the first reply, or the start's after_token if that is later.
	endedToken uint64
	isAnswered bool
	// ownToken is the latest of the handset's own that followed no missed burst.
	ownToken uint64
	// contactAt precedes every burst after lastToken that the join has missed.
	contactAt clock.Time
	// contactDelay is by how much handOverJoin has lowered contactAt.
	contactDelay time.Duration
}

// getKnownToken returns the token after which the join may have missed a burst.
func (j *join) getKnownToken() uint64 { return max(j.lastToken, j.endedToken, j.ownToken) }

func (j *join) isStartedBy(queued queuedReceipt) bool {
	return queued.Type == j.start.Type && queued.Token == 0 &&
		queued.Join.GetRunId() == j.start.Join.RunId && queued.Join.GetNumber() == j.start.Join.Number
}

// beginJoin replaces the open join, if any, without reporting its end.
func (g *groupState) beginJoin() {
	c := g.client
	g.joinCount++
	start := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_JOINED, Join: g.identifyLatestJoin()}
	if g.join = (&join{start: start, startedAt: c.getTime(), contactAt: c.getTime()}); c.mayReportJoins() {
		g.isJoinUnreported, g.hasReportedState = true, true
		g.addReceipt(start)
		c.receiptSaveTimer.ResetIfEarlier(c.getTime())
	}
}

func (g *groupState) identifyLatestJoin() *wire.JoinInterval {
	c := g.client
	return &wire.JoinInterval{RunId: c.config.RunID, Number: g.joinCount, LacksSavedReceipts: !c.hasRestoredReceipts}
}

func (g *groupState) endJoin() {
	c, ended := g.client, g.join
	if ended == nil {
		return
	}
	g.join = nil
	clear(c.liveBursts[:]) // A further batch must begin another join.
	if c.speaksForUser() && !c.hasOtherInstances {
		for _, receipt := range ended.describeEnd() {
			g.queueReceipt(receipt.Receipt, receipt.createdAt)
		}
	}
}

// handOverJoin ends the join of a gateway's handset whose user may have continued on another already.
func (g *groupState) handOverJoin() {
	if j := g.join; j != nil {
		endedAt := max(j.startedAt, min(j.contactAt, g.client.getTime().Add(-maxGatewayOverlap)))
		j.contactAt, j.contactDelay = endedAt, j.contactAt.Sub(endedAt)
		g.endJoin()
	}
}

// describeEnd returns the receipts that are true if no further frame arrives.
func (j *join) describeEnd() []queuedReceipt {
	interval := proto.CloneOf(j.start.Join)
	interval.AfterToken, interval.LastToken = j.getUnplayedToken(), j.lastToken
	end := queuedReceipt{Receipt: &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_JOIN_ENDED, Join: interval}, createdAt: j.contactAt}
	if j.contactDelay > 0 {
		end.Join = proto.CloneOf(interval)
		end.Join.ContactDelayMs = encodeAge(j.contactDelay)
	}
	if j.start.Join.AfterToken != 0 {
		return []queuedReceipt{end}
	}
	// The servers read only the receipts that are dated near a burst, so the start is repeated with the tokens.
	return []queuedReceipt{end, {Receipt: &wire.Receipt{Type: j.start.Type, Join: interval}, createdAt: j.startedAt}}
}

// getUnplayedToken returns the highest token up to which the join has played nothing so far.
func (j *join) getUnplayedToken() uint64 {
	if j.firstToken == 0 {
		return math.MaxUint64
	}
	return j.firstToken - 1
}

// recordReply takes the reply of a parent that has accepted the subscription.
func (g *groupState) recordReply(reply *wire.SubscribeReply) {
	if g.join == nil {
		g.beginJoin()
	}
	c, j, endedToken := g.client, g.join, reply.GetEndedToken()
	switch {
	case !j.isAnswered:
		j.endedToken, j.isAnswered = max(j.endedToken, endedToken), true
		if c.env.Scheduler.Since(j.startedAt) <= wire.MaxGrantedTokenDelay {
			if j.start.Join.GrantedToken = endedToken; reply.IsHeld {
				j.start.Join.GrantedToken++
			}
		}
	case endedToken <= j.getKnownToken():
		j.contactAt = c.getTime()
		return
	}
	c.env.Scheduler.AfterFunc(floor.MaxFrameLifetime, func() { // The last frames of that hold can still arrive.
		if g.join == j {
			g.excludeTokens(endedToken)
		}
	})
}

// recordOwnToken keeps the handset's own burst from counting as one that the join has missed.
func (g *groupState) recordOwnToken(token uint64) {
	if j := g.join; j != nil && j.isAnswered && token == j.getKnownToken()+1 {
		j.ownToken = token
	}
}

// recordPlayableToken runs before a frame of token is played. One parent can still send audio after another's refusal.
func (g *groupState) recordPlayableToken(token uint64) {
	if g.join != nil && token <= g.join.start.Join.AfterToken {
		g.endJoin()
	}
	if g.join == nil {
		g.beginJoin()
	}
	isUnreported, isFirst := g.isJoinUnreported, g.join.lastToken == 0
	g.excludeTokens(token - 1)
	j := g.join
	if j.firstToken, j.contactAt = min(cmp.Or(j.firstToken, token), token), g.client.getTime(); token > j.lastToken {
		j.lastToken = token
		g.saveBeforePlayout(token, g.joinCount)
	}
	// The servers' latest state of the handset must not exclude the audio.
	if isUnreported && isFirst {
		g.receiptRequest.Start(0)
		for _, server := range g.servers {
			g.sendReceiptsTo(server)
		}
	}
}

// excludeTokens reports that the bursts up to token of which the open join has played nothing were missed.
func (g *groupState) excludeTokens(token uint64) {
	c := g.client
	if j := g.join; j.lastToken != 0 {
		if token <= j.getKnownToken() || !c.mayReportAbsence() {
			return
		}
		isUnreported := g.isJoinUnreported
		g.endJoin()
		g.beginJoin()
		g.isJoinUnreported, g.join.isAnswered = isUnreported, true // The servers have the open join until they get both.
	}
	j := g.join
	if j.endedToken = max(j.endedToken, token); token <= j.start.Join.AfterToken {
		return
	}
	previous := j.start
	j.start = proto.CloneOf(previous)
	j.start.Join.AfterToken = token
	if index := slices.IndexFunc(g.receipts, func(queued queuedReceipt) bool { return queued.Receipt == previous }); index >= 0 {
		g.receipts[index].Receipt = j.start
	} else if c.mayReportJoins() {
		g.queueReceipt(j.start, j.startedAt)
	}
}
