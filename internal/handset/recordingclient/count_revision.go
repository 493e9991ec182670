package recordingclient

import (
	"slices"

	"ringtalk/internal/base/wire"
)

// maxSentCountCount bounds listener.sentCounts.
const maxSentCountCount = 32

// sentCount is the latest count of one burst that this run has queued.
type sentCount struct {
	token                      uint64
	playedFrameCount, revision uint32
}

func (g *groupState) findSentCount(token uint64) int {
	return slices.IndexFunc(g.sentCounts, func(sent sentCount) bool { return sent.token == token })
}

// queueCount queues a receipt with the played frames of r. The servers take the highest count of a burst, so one that
// ReportUnheard has lowered gets the next revision.
func (r *tokenRange) queueCount(receipt *wire.Receipt) {
	g := r.group
	if index := g.findSentCount(receipt.Token); index >= 0 {
		sent := g.sentCounts[index]
		if receipt.Revision = sent.revision; r.unheardCount > 0 && receipt.PlayedFrameCount < sent.playedFrameCount {
			receipt.Revision++
		}
		g.sentCounts = slices.Delete(g.sentCounts, index, index+1)
	} else if r.unheardCount > 0 && r.deliveredCount == 0 && receipt.Token <= g.maxDiscardedCountToken {
		receipt.Revision, receipt.IsLowerBound = 1, true // The frames that remain played are no longer known.
	}
	if receipt.PlayedFrameCount > 0 || receipt.Revision > 0 {
		if len(g.sentCounts) == maxSentCountCount {
			g.maxDiscardedCountToken = max(g.maxDiscardedCountToken, g.sentCounts[0].token)
			g.sentCounts = slices.Delete(g.sentCounts, 0, 1)
		}
		g.sentCounts = append(g.sentCounts, sentCount{receipt.Token, receipt.PlayedFrameCount, receipt.Revision})
	}
	if r.isCountSaved && receipt.Type == wire.ReceiptType_RECEIPT_TYPE_LIVE {
		g.queueSavedReceipt(receipt, g.client.getTime())
	} else {
		g.addReceipt(receipt)
	}
}

// reopenCount is reopenToken for a burst whose frames the application has been given. It continues from their count.
func (g *groupState) reopenCount(token uint64) *tokenRange {
	if g.findTokenRange(token) == nil {
		g.client.flushPlayouts() // The sent count includes those frames.
	}
	r := g.reopenToken(token)
	if index := g.findSentCount(token); index >= 0 && r.lastArrival == 0 && r.deliveredCount == 0 {
		r.deliveredCount = g.sentCounts[index].playedFrameCount
	}
	r.invalidateSavedCount()
	return r
}
