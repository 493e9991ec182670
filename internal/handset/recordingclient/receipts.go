package recordingclient

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/network/transport"
)

const (
	// The receipts of a joined group share the datagram of its next refresh. They are sent alone
	// only after joinedReceiptDelay, and those of any other group after unjoinedReceiptDelay.
	joinedReceiptDelay   = 20 * time.Second
	unjoinedReceiptDelay = time.Second
	// minReceiptInterval is how long a server usually takes to make receipts durable.
	minReceiptInterval = 3500 * time.Millisecond
	// stateRepeatInterval keeps the state of a group that stays unjoined from expiring at the servers.
	stateRepeatInterval = time.Hour
	// maxReceiptCount bounds the unacknowledged receipts of a group. The oldest is then dropped.
	maxReceiptCount = 16384
)

// receiptPolicy allows for the 5 s that a server may take to make receipts durable.
var receiptPolicy = exchange.Policy{Backoff: 7 * time.Second, MaxInterval: 7 * time.Second}

// receiptQueue has a group's receipts until a server acknowledges them.
type receiptQueue struct {
	receipts []queuedReceipt
	// sentReceiptCount is the length of the prefix of receipts that the current round carries.
	sentReceiptCount int
	receiptsSentAt   clock.Time
	receiptRequest   *request
	provisional      []provisionalReceipts
	reportedState    wire.ReceiptType
	// isJoinUnreported says that the latest join has been neither acknowledged nor sent by reportJoinNow.
	isJoinUnreported bool
}

type queuedReceipt struct {
	*wire.Receipt
	createdAt clock.Time
}

// SetProfileGroups names the groups of which the handset is a member.
func (c *Client) SetProfileGroups(names []string) {
	for _, name := range names {
		state := c.getOrCreateGroup(name)
		if state.reportedState == wire.ReceiptType_RECEIPT_TYPE_UNSPECIFIED {
			state.reportState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED)
		}
		isNew := !slices.Contains(c.profileGroups, name)
		if isNew && state.joinedAt == 0 {
			state.unjoinedAt = c.getTime()
		}
		if isNew && c.hasProfile {
			state.assignedAt, state.unassignedAt = c.getTime(), c.profileAt
			state.reportMissedSinceAssignment()
		}
	}
	isFirstProfile := !c.hasProfile
	if c.profileGroups, c.hasProfile, c.profileAt = names, true, c.getTime(); isFirstProfile {
		for _, id := range wire.SortedIDs(c.groups) {
			c.groups[id].resumeClosedGroup()
		}
	}
}

// ReportReplayed says that the user has heard the latest download of a burst to its end.
func (c *Client) ReportReplayed(group string, token uint64) {
	c.ReportReplayedFrames(group, token, c.partialDownloads[burstID{wire.GroupID(group), token}])
}

// ReportReplayedFrames is ReportReplayed for a recording that had frameCount frames. Zero means all.
func (c *Client) ReportReplayedFrames(group string, token uint64, frameCount int) {
	if len(c.requests) < maxRequestCount && token != 0 {
		c.findGroup(group).addReceipt(&wire.Receipt{
			Type: wire.ReceiptType_RECEIPT_TYPE_REPLAYED, Token: token,
			ReplayedFrameCount: uint32(min(max(frameCount, 0), wire.SequenceLimit)),
		})
	}
}

// SendReceipts sends the receipts of group to server, for which a datagram is about to leave.
func (c *Client) SendReceipts(server, group wire.ID) {
	// Otherwise each parent of a join would store and acknowledge the same receipts.
	if state := c.groups[group]; state != nil && (state.sentReceiptCount == 0 || c.env.Scheduler.Since(state.receiptsSentAt) > minReceiptInterval) {
		state.sendReceiptsTo(server)
	}
}

func (g *groupState) sendReceiptsTo(server wire.ID) {
	if len(g.receipts) == 0 || !slices.Contains(g.servers, server) {
		return
	}
	if session := g.client.config.Sessions.GetSession(server); session != nil {
		g.transmitReceipts(session)
	}
}

// SetHasOtherInstances suspends the states that say that the handset is not listening. The servers keep them per name.
func (c *Client) SetHasOtherInstances(hasOtherInstances bool) {
	wasSuspended := c.hasOtherInstances
	if c.hasOtherInstances = hasOtherInstances; wasSuspended {
		c.repeatStates()
	}
}

func (c *Client) repeatStates() {
	for _, name := range c.profileGroups {
		if state := c.getOrCreateGroup(name); state.joinedAt == 0 {
			state.reportState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED)
		}
	}
}

// reportJoinNow runs before audio is played, which the servers' latest state of the handset must not exclude.
func (g *groupState) reportJoinNow() {
	if g.isJoinUnreported && len(g.servers) > 0 {
		g.isJoinUnreported = false
		for _, server := range g.servers {
			g.sendReceiptsTo(server)
		}
	}
}

func (g *groupState) reportState(state wire.ReceiptType) {
	// The user of a gateway's handset may continue on another.
	if c := g.client; c.isStandby || c.isClosing && c.config.ReportsPlayout {
		return
	}
	if g.client.hasOtherInstances && state != wire.ReceiptType_RECEIPT_TYPE_JOINED {
		return
	}
	g.isJoinUnreported = state == wire.ReceiptType_RECEIPT_TYPE_JOINED
	if g.reportedState = state; state == wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED {
		g.client.stateTimer.ResetIfEarlier(g.client.getTime().Add(stateRepeatInterval))
	}
	g.addReceipt(&wire.Receipt{Type: state})
}

func (g *groupState) addReceipt(receipt *wire.Receipt) {
	g.observedTokens.addToken(receipt.Token)
	if g.receiptRequest == nil {
		g.receiptRequest = newRequest(g, g.sendOverdueReceipts, g.handleReceiptsReply)
	}
	if len(g.receipts) == maxReceiptCount {
		// Without a join, the servers would regard an earlier state as lasting.
		isDispensable := func(queued queuedReceipt) bool { return queued.Type != wire.ReceiptType_RECEIPT_TYPE_JOINED }
		index := max(slices.IndexFunc(g.receipts, isDispensable), 0)
		g.receipts, g.sentReceiptCount = slices.Delete(g.receipts, index, index+1), max(g.sentReceiptCount-1, 0)
	}
	g.receipts = append(g.receipts, queuedReceipt{receipt, g.client.getTime()})
	if len(g.receipts) == 1 || receipt.Token == 0 {
		g.scheduleReceipts()
	}
}

func (g *groupState) scheduleReceipts() {
	g.sentReceiptCount = 0
	switch {
	case len(g.receipts) == 0:
		g.isJoinUnreported = false
		g.receiptRequest.close()
	case g.joinedAt == 0 || len(g.receipts) >= wire.MaxReceiptsPerRequest:
		g.receiptRequest.startRound(unjoinedReceiptDelay)
	default:
		g.receiptRequest.startRound(joinedReceiptDelay)
	}
}

func (g *groupState) sendOverdueReceipts() {
	if session := g.receiptRequest.beginAttempt(receiptPolicy); session != nil {
		g.transmitReceipts(session)
	}
}

func (g *groupState) transmitReceipts(session *transport.Session) {
	if g.sentReceiptCount == 0 {
		g.sentReceiptCount = min(len(g.receipts), wire.MaxReceiptsPerRequest)
	}
	g.receiptsSentAt = g.client.getTime()
	request := &wire.ReceiptsRequest{Id: g.receiptRequest.id, Group: g.id.Bytes(), SentAt: int64(g.client.getTime())}
	for _, queued := range g.receipts[:g.sentReceiptCount] {
		if queued.Token == 0 {
			queued.AgeMs = uint64(g.client.env.Scheduler.Since(queued.createdAt).Milliseconds())
		}
		request.Receipts = append(request.Receipts, queued.Receipt)
	}
	session.SendProtoWithOptions(wire.KindReceiptsRequest, request, transport.SendOptions{IsDeferrable: true})
}

func (g *groupState) handleReceiptsReply(reply *wire.ReceiptsReply) {
	if reply != nil {
		g.addProvisionalReceipts(g.receipts[:g.sentReceiptCount])
	}
	g.receipts = slices.Delete(g.receipts, 0, g.sentReceiptCount)
	g.scheduleReceipts()
}

// sendLastReceipts sends all receipts without waiting for a reply, and says that the handset is closed.
func (g *groupState) sendLastReceipts() {
	for _, open := range slices.Clone(g.tokenRanges) {
		switch {
		case open.isPlayedWhole():
			open.resolveAsLive()
		case open.completeInfo != nil:
			open.addMissedReceipt(open.completeInfo.FrameCount, open.mayPrecedeRun(open.completeInfo))
		case open.getPlayedCount() > 0:
			open.addMissedReceipt(open.frameCount, open.precedesRun || !open.hasEnd || open.isPlaying())
		}
	}
	g.reviewProvisionalReceipts(true)
	g.reportState(wire.ReceiptType_RECEIPT_TYPE_CLOSED)
	if len(g.receipts) == 0 {
		return
	}
	for session := g.receiptRequest.selectSession(); session != nil && len(g.receipts) > 0; {
		g.transmitReceipts(session)
		g.handleReceiptsReply(nil)
	}
}
