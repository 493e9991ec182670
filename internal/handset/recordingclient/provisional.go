package recordingclient

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// A server of protocol version 4 acknowledges "played live" at once, and stores it within reportWriteDuration unless it crashes.
	reportWriteDuration = 5 * time.Second
	// maxProvisionalAge exceeds the time between two refreshes with one parent.
	maxProvisionalAge = 30 * time.Second
)

// provisionalReceipts were acknowledged, but may be only in the memory of a server.
type provisionalReceipts struct {
	receipts       []queuedReceipt
	session        *transport.Session
	instanceID     uint64
	acknowledgedAt clock.Time
}

func (g *groupState) addProvisionalReceipts(receipts []queuedReceipt) {
	session := g.client.config.Sessions.GetSession(g.receiptRequest.server)
	// Any other receipt makes the server store the whole request first.
	isDurable := func(queued queuedReceipt) bool { return queued.Type != wire.ReceiptType_RECEIPT_TYPE_LIVE }
	if session != nil && session.ProtocolVersion() < wire.ProtocolVersion5 && len(receipts) > 0 && !slices.ContainsFunc(receipts, isDurable) {
		added := provisionalReceipts{slices.Clone(receipts), session, session.AcceptorInstanceID(), g.client.getTime()}
		g.provisional = append(g.provisional, added)
	}
}

// reviewProvisionalReceipts drops the receipts whose server has run for long enough, and queues those again whose
// server has restarted or fallen silent, or all others if isLast.
func (g *groupState) reviewProvisionalReceipts(isLast bool) {
	g.provisional = slices.DeleteFunc(g.provisional, func(p provisionalReceipts) bool {
		isSameRun := !p.session.IsClosed() && p.session.AcceptorInstanceID() == p.instanceID
		if isSameRun && p.session.LastReceived().Sub(p.acknowledgedAt) > reportWriteDuration {
			return true
		}
		if isSameRun && !isLast && g.client.env.Scheduler.Since(p.acknowledgedAt) < maxProvisionalAge {
			return false
		}
		for _, queued := range p.receipts {
			g.addReceipt(queued.Receipt)
		}
		return true
	})
}
