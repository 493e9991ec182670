package recordingclient

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/network/transport"
)

// Invariants: a receipt is sent by its dueAt or when the round in progress ends, a reply acknowledges the receipts of
// its own round whatever was sent since, and no state is sent before an earlier one.

const (
	// The frequent receipts share the datagram of a refresh, and are sent alone after deferredReceiptDelay. The others
	// wait for receiptDelay.
	deferredReceiptDelay = 7 * time.Second
	receiptDelay         = time.Second
	// Servers are asked to store a receipt at once if it is over maxReceiptLateness late.
	maxReceiptLateness = 2 * time.Second
	// minReceiptInterval is how long a server usually takes to make receipts durable.
	minReceiptInterval = 3500 * time.Millisecond
	// maxReceiptCount bounds the unacknowledged receipts of a group. The oldest is then dropped.
	maxReceiptCount = 16384
	// maxReceiptRoundCount bounds the rounds of a group whose replies count.
	maxReceiptRoundCount = 8
)

var (
	// receiptPolicy allows for the time that a server may take to make receipts durable.
	receiptPolicy = exchange.Policy{Backoff: reportWriteDuration, MaxInterval: reportWriteDuration}
	// urgentReceiptPolicy allows for the write to two sites that precedes the reply.
	urgentReceiptPolicy = exchange.Policy{Backoff: 600 * time.Millisecond, PromptCount: 2, MaxInterval: reportWriteDuration}
)

// receiptQueue has a group's receipts until a server acknowledges them.
type receiptQueue struct {
	receipts []queuedReceipt
	// rounds has the unanswered requests, oldest first.
	rounds         []receiptRound
	receiptsSentAt clock.Time
	// receiptRequest selects the server and the time of each round. It has no id.
	receiptRequest   *request
	provisional      []provisionalReceipts
	hasReportedState bool
	// isJoinUnreported says that the servers' latest state of the handset may exclude audio of the open join.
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
	createdAt, dueAt clock.Time
}

// receiptRound is one ReceiptsRequest.
type receiptRound struct {
	id       uint64
	receipts []queuedReceipt
}

func (g *groupState) addReceipt(receipt *wire.Receipt) { g.queueReceipt(receipt, g.client.getTime()) }

// queueReceipt takes a receipt that must not change any more.
func (g *groupState) queueReceipt(receipt *wire.Receipt, createdAt clock.Time) {
	g.client.scheduleReceiptSave()
	g.queueSavedReceipt(receipt, createdAt)
}

// queueSavedReceipt is queueReceipt for a receipt whose content the saved state has already.
func (g *groupState) queueSavedReceipt(receipt *wire.Receipt, createdAt clock.Time) {
	if g.receiptRequest == nil {
		g.receiptRequest = &request{Exchange: g.client.config.Exchanges.NewExchange(g.sendDueReceipts), group: g}
	}
	if len(g.receipts) == maxReceiptCount {
		// Without a join, the servers would regard an earlier state as lasting.
		index := max(slices.IndexFunc(g.receipts, func(queued queuedReceipt) bool {
			return queued.Type != wire.ReceiptType_RECEIPT_TYPE_JOINED && !queued.IsAnswer()
		}), 0)
		g.receipts = slices.Delete(g.receipts, index, index+1)
	}
	queued, delay := queuedReceipt{Receipt: receipt, createdAt: createdAt}, receiptDelay
	if g.isUrgent(queued) {
		delay = 0
	} else if g.join != nil && (receipt.Type == wire.ReceiptType_RECEIPT_TYPE_LIVE || receipt == g.join.start && receipt.Join.AfterToken == 0) {
		delay = deferredReceiptDelay
	}
	queued.dueAt = g.client.getTime().Add(delay)
	if g.receipts = append(g.receipts, queued); delay == 0 {
		g.receiptRequest.Start(0)
	} else if len(g.rounds) == 0 {
		g.receiptRequest.LimitDelay(delay)
	}
}

func (g *groupState) hasReceiptBacklog() bool {
	return countReceiptsOfRequest(g.receipts) < len(g.receipts)
}

// needsUrgentWrite reports whether the next round asks the servers not to wait for other handsets' receipts.
func (g *groupState) needsUrgentWrite() bool {
	c := g.client
	isLate := func(queued queuedReceipt) bool { return c.env.Scheduler.Since(queued.dueAt) > maxReceiptLateness }
	isPlayingUnreported := g.isJoinUnreported && g.join != nil && g.join.lastToken != 0
	return slices.ContainsFunc(g.receipts, g.isUrgent) || !c.config.Exchanges.AreServersOverloaded() &&
		(isPlayingUnreported || g.hasReceiptBacklog() || slices.ContainsFunc(g.receipts, isLate))
}

func (g *groupState) getReceiptPolicy() exchange.Policy {
	if g.needsUrgentWrite() {
		return urgentReceiptPolicy
	}
	return receiptPolicy
}

func (g *groupState) sendDueReceipts() {
	if session := g.receiptRequest.beginAttempt(g.getReceiptPolicy()); session != nil {
		g.transmitReceipts(session)
	}
}

// SendReceipts sends the receipts of group to server, for which a Subscribe is about to leave. isParent says that the
// server will accept it, so an unreported join precedes its audio.
func (c *Client) SendReceipts(server, group wire.ID, isParent bool) {
	g := c.groups[group]
	// Otherwise each parent would store and acknowledge the same receipts.
	if g == nil || len(g.rounds) > 0 && c.env.Scheduler.Since(g.receiptsSentAt) <= minReceiptInterval {
		return
	}
	if slices.Contains(g.servers, server) || isParent && g.isJoinUnreported && !c.config.Exchanges.AreServersOverloaded() {
		g.sendReceiptsTo(server)
	}
}

func (g *groupState) sendReceiptsTo(server wire.ID) {
	if session := g.client.config.Sessions.GetSession(server); len(g.receipts) > 0 && session != nil && session.IsEstablished() {
		g.receiptRequest.Start(g.getReceiptPolicy().Backoff)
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

// selectReceipts returns those of the next round: first the receipts of orders, then the joins and states in their
// order, and then those of the latest bursts.
func (g *groupState) selectReceipts() []queuedReceipt {
	if !g.hasReceiptBacklog() {
		return slices.Clone(g.receipts)
	}
	var urgent, states, counts []queuedReceipt
	for _, queued := range g.receipts {
		switch {
		case g.isUrgent(queued):
			urgent = append(urgent, queued)
		case queued.Join != nil:
			states = append(states, queued)
		default:
			counts = append(counts, queued)
		}
	}
	slices.Reverse(counts)
	ordered := slices.Concat(urgent, states, counts)
	return slices.Clone(ordered[:countReceiptsOfRequest(ordered)])
}

func (g *groupState) transmitReceipts(session *transport.Session) {
	c := g.client
	c.lastID++
	round := receiptRound{c.lastID, g.selectReceipts()}
	g.discardRounds(len(g.rounds) + 1 - maxReceiptRoundCount)
	g.rounds, g.receiptsSentAt, c.groupsByRound[round.id] = append(g.rounds, round), c.getTime(), g
	request := &wire.ReceiptsRequest{Id: round.id, Group: g.id.Bytes(), SentAt: int64(c.getTime()), IsUrgent: g.needsUrgentWrite()}
	for _, queued := range round.receipts {
		if queued.HasTime() {
			queued.AgeMs = uint64(c.env.Scheduler.Since(queued.createdAt).Milliseconds())
		}
		request.Receipts = append(request.Receipts, queued.Receipt)
	}
	session.SendProtoWithOptions(wire.KindReceiptsRequest, request, transport.SendOptions{IsDeferrable: !request.IsUrgent})
}

// discardRounds ignores the replies to the count oldest rounds.
func (g *groupState) discardRounds(count int) {
	for _, round := range g.rounds[:max(count, 0)] {
		delete(g.client.groupsByRound, round.id)
	}
	g.rounds = slices.Delete(g.rounds, 0, max(count, 0))
}

func (c *Client) handleReceiptsReply(session *transport.Session, reply *wire.ReceiptsReply) {
	g := c.groupsByRound[reply.Id]
	if g == nil {
		return
	}
	g.receiptRequest.server = session.Peer().ID
	index := slices.IndexFunc(g.rounds, func(round receiptRound) bool { return round.id == reply.Id })
	acknowledged := g.rounds[index].receipts
	g.discardRounds(index + 1)
	g.addProvisionalReceipts(acknowledged)
	g.removeReceipts(acknowledged)
	// The stores may have had an outage since that state, which then covers none of its bursts.
	if g.joinedAt == 0 && !c.isClosing && !c.config.Exchanges.AreServersOverloaded() &&
		slices.ContainsFunc(acknowledged, func(queued queuedReceipt) bool {
			return queued.Type == wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED && c.env.Scheduler.Since(queued.dueAt) > reportWriteDuration
		}) {
		g.reportState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED)
	}
	for _, queued := range acknowledged {
		if done := g.answerCallbacks[queued.Receipt]; done != nil {
			var err error
			if delete(g.answerCallbacks, queued.Receipt); slices.Contains(reply.RefusedAnswerTokens, queued.Token) {
				err = ErrNoRecording
			}
			done(err)
		}
	}
}

// removeReceipts also schedules the next round, unless one is in progress.
func (g *groupState) removeReceipts(removed []queuedReceipt) {
	c := g.client
	g.receipts = slices.DeleteFunc(g.receipts, func(queued queuedReceipt) bool {
		return slices.ContainsFunc(removed, func(other queuedReceipt) bool { return other.Receipt == queued.Receipt })
	})
	// The next run would date a saved state by its own wall clock. Any other receipt can be repeated without effect.
	if slices.ContainsFunc(removed, queuedReceipt.HasTime) {
		c.scheduleReceiptSave()
	}
	if g.join != nil && slices.ContainsFunc(removed, g.join.isStartedBy) {
		g.isJoinUnreported = false
	}
	switch {
	case len(g.receipts) == 0:
		g.isJoinUnreported, g.isReportingCrash = false, false
		g.discardRounds(len(g.rounds))
		g.receiptRequest.Stop()
	case len(g.rounds) > 0:
	case g.hasReceiptBacklog():
		g.receiptRequest.Start(0)
	default:
		dueAt := clock.Never
		for _, queued := range g.receipts {
			dueAt = min(dueAt, queued.dueAt)
		}
		g.receiptRequest.Start(max(dueAt.Sub(c.getTime()), 0))
	}
}

// sendLastReceipts sends all receipts without waiting for a reply.
func (g *groupState) sendLastReceipts() {
	if len(g.receipts) == 0 {
		return
	}
	for session := g.receiptRequest.selectSession(); session != nil && len(g.receipts) > 0; {
		g.transmitReceipts(session)
		g.removeReceipts(g.rounds[len(g.rounds)-1].receipts)
	}
	g.discardRounds(len(g.rounds))
	g.receiptRequest.Stop()
}
