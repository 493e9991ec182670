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
	hasReportedState bool
	// isJoinUnreported says that the latest join has been neither acknowledged nor sent by recordPlayableToken.
	isJoinUnreported bool
	// isReportingCrash says that receipts may have those of an earlier run that was not closed.
	isReportingCrash bool
	// orderTokens has the latest orders.
	orderTokens []uint64
	// answerCallbacks has the function to call when each answer of this run is stored.
	answerCallbacks map[*wire.Receipt]func(error)
}

type queuedReceipt struct {
	*wire.Receipt
	createdAt clock.Time
}

// SetProfileGroups names the groups of which the handset is a member.
func (c *Client) SetProfileGroups(names []string) {
	for _, name := range names {
		state := c.getOrCreateGroup(name)
		if !state.hasReportedState {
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
	state := c.groups[group]
	if state == nil {
		return
	}
	state.reportAfterToken()
	// Otherwise each parent of a join would store and acknowledge the same receipts.
	if state.sentReceiptCount == 0 || c.env.Scheduler.Since(state.receiptsSentAt) > minReceiptInterval {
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

// speaksForUser is false for a gateway's handset whose user plays nothing, or reports through another.
func (c *Client) speaksForUser() bool { return !c.isStandby && !c.hasUserLeft && !c.isSuspended }

// mayReportJoins is also false while a gateway's handset closes, because its user may continue on another.
func (c *Client) mayReportJoins() bool {
	return c.speaksForUser() && (!c.isClosing || !c.config.ReportsPlayout)
}

// mayReportAbsence reports whether the user hears nothing that this handset does not receive.
func (c *Client) mayReportAbsence() bool { return c.mayReportJoins() && !c.hasOtherInstances }

// reportState reports a state in which the handset plays nothing.
func (g *groupState) reportState(state wire.ReceiptType) {
	if !g.client.mayReportAbsence() {
		return
	}
	if g.isJoinUnreported, g.hasReportedState = false, true; state == wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED {
		g.client.stateTimer.ResetIfEarlier(g.client.getTime().Add(stateRepeatInterval))
	}
	g.addReceipt(&wire.Receipt{Type: state, Join: g.identifyLatestJoin()})
}

func (g *groupState) addReceipt(receipt *wire.Receipt) {
	g.queueReceipt(queuedReceipt{receipt, g.client.getTime()})
}

func (g *groupState) queueReceipt(receipt queuedReceipt) {
	g.client.scheduleReceiptSave()
	if g.receiptRequest == nil {
		g.receiptRequest = newRequest(g, g.sendOverdueReceipts, g.handleReceiptsReply)
	}
	if len(g.receipts) == maxReceiptCount {
		// Without a join, the servers would regard an earlier state as lasting.
		isDispensable := func(queued queuedReceipt) bool { return queued.Type != wire.ReceiptType_RECEIPT_TYPE_JOINED }
		index := max(slices.IndexFunc(g.receipts, isDispensable), 0)
		g.receipts, g.sentReceiptCount = slices.Delete(g.receipts, index, index+1), max(g.sentReceiptCount-1, 0)
	}
	g.receipts = append(g.receipts, receipt)
	if len(g.receipts) == 1 || receipt.Token == 0 || g.isUrgent(receipt) {
		g.scheduleReceipts()
	}
}

func (g *groupState) scheduleReceipts() {
	g.sentReceiptCount = 0
	switch {
	case len(g.receipts) == 0:
		g.isJoinUnreported, g.isReportingCrash = false, false
		g.receiptRequest.close()
	case slices.ContainsFunc(g.receipts, g.isUrgent):
		g.receiptRequest.startRound(0)
	case g.join == nil || countReceiptsOfRequest(g.receipts) < len(g.receipts):
		g.receiptRequest.startRound(unjoinedReceiptDelay)
	default:
		g.receiptRequest.startRound(joinedReceiptDelay)
	}
}

func (g *groupState) sendOverdueReceipts() {
	policy := receiptPolicy
	if slices.ContainsFunc(g.receipts, g.isUrgent) {
		policy = urgentReceiptPolicy
	}
	if session := g.receiptRequest.beginAttempt(policy); session != nil {
		g.transmitReceipts(session)
	}
}

// countReceiptsOfRequest returns the length of the longest prefix of receipts that fits in one datagram.
func countReceiptsOfRequest(receipts []queuedReceipt) int {
	size := 0
	for index, queued := range receipts {
		// A receipt with a join takes up to three times the bytes of another.
		if size++; queued.Join != nil {
			size += 2
		}
		if size > wire.MaxReceiptsPerRequest {
			return index
		}
	}
	return len(receipts)
}

func (g *groupState) transmitReceipts(session *transport.Session) {
	if g.sentReceiptCount == 0 {
		g.sentReceiptCount = countReceiptsOfRequest(g.receipts)
	}
	g.receiptsSentAt = g.client.getTime()
	request := &wire.ReceiptsRequest{Id: g.receiptRequest.id, Group: g.id.Bytes(), SentAt: int64(g.client.getTime())}
	for _, queued := range g.receipts[:g.sentReceiptCount] {
		if queued.HasTime() {
			queued.AgeMs = uint64(g.client.env.Scheduler.Since(queued.createdAt).Milliseconds())
		}
		request.Receipts = append(request.Receipts, queued.Receipt)
	}
	request.IsUrgent = slices.ContainsFunc(g.receipts, g.isUrgent)
	session.SendProtoWithOptions(wire.KindReceiptsRequest, request, transport.SendOptions{IsDeferrable: !request.IsUrgent})
}

func (g *groupState) handleReceiptsReply(reply *wire.ReceiptsReply) {
	if reply != nil {
		g.addProvisionalReceipts(g.receipts[:g.sentReceiptCount])
		for _, queued := range g.receipts[:g.sentReceiptCount] {
			if done := g.answerCallbacks[queued.Receipt]; done != nil {
				delete(g.answerCallbacks, queued.Receipt)
				defer done(nil) // It may add a receipt.
			}
		}
	}
	// The next run would date a saved state by its own wall clock. Any other receipt can be repeated without effect.
	if slices.ContainsFunc(g.receipts[:g.sentReceiptCount], queuedReceipt.HasTime) {
		g.client.scheduleReceiptSave()
	}
	g.receipts = slices.Delete(g.receipts, 0, g.sentReceiptCount)
	g.scheduleReceipts()
}

// SetSuspended says whether a gateway's user has stopped running, and so can neither play nor report. Its joins end
// meanwhile.
func (c *Client) SetSuspended(isSuspended bool) {
	if !c.config.ReportsPlayout || isSuspended == c.isSuspended {
		return
	}
	c.isSuspended = false
	for _, id := range wire.SortedIDs(c.groups) {
		switch g := c.groups[id]; {
		case g.joinedAt == 0:
		case isSuspended:
			g.endJoin()
			g.reportState(wire.ReceiptType_RECEIPT_TYPE_SUSPENDED)
		default:
			g.beginJoin()
		}
	}
	clear(c.liveBursts[:]) // The burst in progress belongs to the new join.
	c.isSuspended = isSuspended
	c.repeatStates()
}

// ReportClosed says that a gateway's user has stopped listening, and will not continue on another gateway.
func (c *Client) ReportClosed() {
	for _, id := range wire.SortedIDs(c.groups) {
		c.groups[id].queueLastReceipts()
	}
	c.hasUserLeft = true
}

// queueLastReceipts reports every count that is open, and that the handset is closed.
func (g *groupState) queueLastReceipts() {
	c := g.client
	g.endJoin()
	for _, open := range slices.Clone(g.tokenRanges) {
		switch {
		case open.isPlayedWhole():
			open.resolveAsLive()
		case open.completeInfo != nil:
			open.addMissedReceipt(open.completeInfo.FrameCount, open.mayPrecedeRun(open.completeInfo))
		case open.getPlayedCount() == 0 && open.lastArrival == 0:
		case open.hasEnd && !open.isPlaying():
			open.addMissedReceipt(open.frameCount, open.precedesRun)
		default: // A gateway's user reports a burst in progress only before ReportClosed.
			open.addCountReceipt(open.precedesRun, c.mayReportJoins() || c.hasUserLeft)
		}
	}
	g.reviewProvisionalReceipts(true)
	g.reportState(wire.ReceiptType_RECEIPT_TYPE_CLOSED)
}

// sendLastReceipts sends all receipts without waiting for a reply.
func (g *groupState) sendLastReceipts() {
	if len(g.receipts) == 0 {
		return
	}
	for session := g.receiptRequest.selectSession(); session != nil && len(g.receipts) > 0; {
		g.transmitReceipts(session)
		g.handleReceiptsReply(nil)
	}
}
