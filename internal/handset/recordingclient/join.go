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
// Invariant: a frame is played only during a join, and after its token is within firstToken and lastToken.
type join struct {
	// receipt is the join's RECEIPT_TYPE_JOINED.
	receipt queuedReceipt
	// firstToken and lastToken are the lowest and the highest token with a playable frame, or zero.
	firstToken, lastToken uint64
	// endedToken is the latest hold that had ended according to the first reply, which arrived at answeredAt.
	endedToken uint64
	answeredAt clock.Time
	// ownToken is the latest of the handset's own that followed no missed burst.
	ownToken uint64
	// contactAt precedes every burst after lastToken that the join has missed.
	contactAt clock.Time
}

// beginJoin replaces the open join, if any, without reporting its end.
func (g *groupState) beginJoin() {
	c := g.client
	g.joinCount++
	receipt := &wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_JOINED, Join: g.identifyLatestJoin()}
	if g.join = (&join{receipt: queuedReceipt{receipt, c.getTime()}, contactAt: c.getTime()}); c.mayReportJoins() {
		g.isJoinUnreported, g.hasReportedState = true, true
		g.queueReceipt(g.join.receipt)
		c.receiptSaveTimer.ResetIfEarlier(c.getTime())
	}
}

func (g *groupState) identifyLatestJoin() *wire.JoinInterval {
	return &wire.JoinInterval{RunId: g.client.config.RunID, Number: g.joinCount}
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
			g.queueReceipt(receipt)
		}
	}
}

// handOverJoin ends the join of a gateway's handset whose user may have continued on another already.
func (g *groupState) handOverJoin() {
	if j := g.join; j != nil {
		j.contactAt = max(j.receipt.createdAt, min(j.contactAt, g.client.getTime().Add(-maxGatewayOverlap)))
		g.endJoin()
	}
}

// describeEnd returns the receipts that are true if no further frame arrives.
func (j *join) describeEnd() []queuedReceipt {
	interval := proto.CloneOf(j.receipt.Join)
	interval.AfterToken, interval.LastToken = j.getUnplayedToken(), j.lastToken
	end := queuedReceipt{&wire.Receipt{Type: wire.ReceiptType_RECEIPT_TYPE_JOIN_ENDED, Join: interval}, j.contactAt}
	if j.receipt.Join.AfterToken != 0 {
		return []queuedReceipt{end}
	}
	// The servers read only the receipts that are dated near a burst, so the start is repeated with the tokens.
	return []queuedReceipt{end, {&wire.Receipt{Type: j.receipt.Type, Join: interval}, j.receipt.createdAt}}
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
	j, now, endedToken := g.join, g.client.getTime(), reply.GetEndedToken()
	if j.answeredAt == 0 {
		j.endedToken, j.answeredAt = endedToken, now
		if now.Sub(j.receipt.createdAt) <= wire.MaxGrantedTokenDelay {
			if j.receipt.Join.GrantedToken = endedToken; reply.IsHeld {
				j.receipt.Join.GrantedToken++
			}
		}
	} else if endedToken <= max(j.lastToken, j.endedToken, j.ownToken) {
		j.contactAt = now
	}
}

// recordOwnToken keeps the handset's own burst from counting as one that the join has missed.
func (g *groupState) recordOwnToken(token uint64) {
	if j := g.join; j != nil && j.answeredAt != 0 && token == max(j.lastToken, j.endedToken, j.ownToken)+1 {
		j.ownToken = token
	}
}

// recordPlayableToken runs before a frame of token is played. One parent can still send audio after another's refusal.
func (g *groupState) recordPlayableToken(token uint64) {
	if g.join == nil {
		g.beginJoin()
	}
	j := g.join
	if j.firstToken, j.contactAt = min(cmp.Or(j.firstToken, token), token), g.client.getTime(); token > j.lastToken {
		j.lastToken = token
		g.client.saveReceipts()
	}
	// The servers' latest state of the handset must not exclude the audio.
	if g.isJoinUnreported && len(g.servers) > 0 {
		g.isJoinUnreported = false
		for _, server := range g.servers {
			g.sendReceiptsTo(server)
		}
	}
}

// reportAfterToken completes the receipt of the open join once no frame of endedToken can arrive in time. It repeats a
// receipt that has been sent.
func (g *groupState) reportAfterToken() {
	c, j := g.client, g.join
	if j == nil || j.answeredAt == 0 || c.env.Scheduler.Since(j.answeredAt) <= floor.MaxFrameLifetime {
		return
	}
	afterToken := min(j.endedToken, j.getUnplayedToken())
	if j.receipt.Join.AfterToken != afterToken && c.mayReportJoins() {
		if j.receipt.Join.AfterToken = afterToken; !slices.Contains(g.receipts[g.sentReceiptCount:], j.receipt) {
			g.queueReceipt(j.receipt)
		}
	}
}
