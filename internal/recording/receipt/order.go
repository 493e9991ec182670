package receipt

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/transport"
)

const (
	// maxListedMemberCount bounds OrderStatusReply.members.
	maxListedMemberCount = 24
	// A status takes about 3 µs of the event loop per member. It is reused for statusLifetimePerMember, so a talker
	// that polls takes at most about 1% of that loop.
	statusLifetimePerMember = 250 * time.Microsecond
	// maxStatusWaiterCount bounds the retransmissions that wait for one query.
	maxStatusWaiterCount = 8
)

// IsHeard reports whether the handset has played the whole burst, live or as a recording.
func (d Delivery) IsHeard() bool { return d.Outcome == OutcomeLive || d.Outcome == OutcomeReplayed }

// addAnswers sets the earliest acknowledgement and read-back among receipts. A retransmission stores another copy.
func (d *Delivery) addAnswers(receipts []*wire.Receipt) {
	for _, receipt := range receipts {
		answeredAt := time.UnixMilli(receipt.AnsweredAtMs).UTC()
		switch {
		case !receipt.IsAnswer():
		case receipt.ReadBackToken == 0 && (d.AcknowledgedAt.IsZero() || answeredAt.Before(d.AcknowledgedAt)):
			d.AcknowledgedAt = answeredAt
		case receipt.ReadBackToken > receipt.Token && (d.ReadBackAt.IsZero() || answeredAt.Before(d.ReadBackAt)):
			d.ReadBackAt, d.ReadBackToken = answeredAt, receipt.ReadBackToken
		}
	}
	if !d.AcknowledgedAt.IsZero() {
		d.Explanation += " It acknowledged the order."
	}
	if d.ReadBackToken != 0 {
		d.Explanation += fmt.Sprintf(" Its read-back is burst %d.", d.ReadBackToken)
	}
}

// Totals counts the listeners of one burst.
type Totals struct{ MemberCount, HeardCount, AcknowledgedCount, ReadBackCount int }

// CountDeliveries omits the talker, and the handsets that were no members.
func CountDeliveries(deliveries []Delivery) (totals Totals) {
	for _, delivery := range deliveries {
		if !delivery.isListener() {
			continue
		}
		if totals.MemberCount++; delivery.IsHeard() {
			totals.HeardCount++
		}
		if !delivery.AcknowledgedAt.IsZero() {
			totals.AcknowledgedCount++
		}
		if delivery.ReadBackToken != 0 {
			totals.ReadBackCount++
		}
	}
	return totals
}

func (d Delivery) isListener() bool {
	// A member that was added during the order can answer it before it has reported its playout.
	hasAnswered := !d.AcknowledgedAt.IsZero() || d.ReadBackToken != 0
	return d.Outcome != OutcomeTalker && (d.Outcome != OutcomeNotMember || hasAnswered)
}

type burstKey struct {
	group string
	token uint64
}

// statusQuery reads the status of one order for the requests that arrive meanwhile, and keeps it for a short time.
type statusQuery struct {
	waiters []func(*wire.OrderStatusReply)
	status  *wire.OrderStatusReply
}

// handleStatusRequest answers only the order's talker, and only while that may fetch the burst.
func (s *Service) handleStatusRequest(session *transport.Session, request *wire.OrderStatusRequest) {
	reply := func(status *wire.OrderStatusReply) {
		status.Id = request.Id
		session.SendProto(wire.KindOrderStatusReply, status)
	}
	refuse := func(refusal wire.RecordingRefusal) { reply(&wire.OrderStatusReply{Refusal: refusal}) }
	checkBurst := func(entitlement directory.Entitlement, info *wire.BurstInfo, err error) {
		switch {
		case err != nil && !apierror.IsRefusal(err):
			refuse(unavailable)
		case !info.GetIsOrder() || !info.IsRecorded():
			refuse(wire.RecordingRefusal_RECORDING_REFUSAL_NOT_FOUND)
		case info.Talker != session.Peer().Name || !entitlement.Contains(info.GroupVersion):
			refuse(wire.RecordingRefusal_RECORDING_REFUSAL_NOT_ENTITLED)
		default:
			s.readStatus(info, reply)
		}
	}
	if request.Token == 0 {
		refuse(wire.RecordingRefusal_RECORDING_REFUSAL_NOT_FOUND)
		return
	}
	s.Access.CheckMembership(wire.GroupID(request.Group), session.Peer().ID,
		func(entitlement directory.Entitlement, refusal wire.RecordingRefusal) {
			if refusal != wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED {
				refuse(refusal)
				return
			}
			s.findBurst(request.Group, request.Token, func(info *wire.BurstInfo, err error) {
				checkBurst(entitlement, info, err)
			})
		})
}

func (s *Service) readStatus(info *wire.BurstInfo, done func(*wire.OrderStatusReply)) {
	key := burstKey{info.Group, info.Token}
	if running := s.statusQueries[key]; running != nil {
		if running.status != nil {
			done(running.status)
		} else if len(running.waiters) < maxStatusWaiterCount {
			running.waiters = append(running.waiters, done)
		}
		return
	}
	query := &statusQuery{waiters: []func(*wire.OrderStatusReply){done}}
	s.statusQueries[key] = query
	finish := func(status *wire.OrderStatusReply) {
		query.status = status
		lifetime := time.Duration(status.MemberCount) * statusLifetimePerMember
		s.env.Scheduler.AfterFunc(lifetime, func() { delete(s.statusQueries, key) })
		for _, waiter := range query.waiters {
			waiter(status)
		}
	}
	// The states of a large group far exceed its receipts, and say only why a member has not heard the burst.
	s.collectReceipts(info, nil, 0, func(e *evidence, err error) {
		if err != nil {
			finish(&wire.OrderStatusReply{Refusal: unavailable})
			return
		}
		s.addMembers(e, func() { finish(e.describeOrder()) })
	})
}

func (e *evidence) describeOrder() *wire.OrderStatusReply {
	var deliveries []Delivery
	for _, handset := range e.listHandsets() {
		delivery := e.judge(handset)
		// A member that has played all that the servers have may still lack the end of the order.
		hasEnd := hasReceipt(e.receipts[wire.HandsetID(handset)], wire.ReceiptType_RECEIPT_TYPE_LIVE)
		if delivery.IsHeard() && !hasEnd && !e.info.IsComplete() {
			delivery.Outcome = OutcomeFramesLost
		}
		if delivery.isListener() {
			deliveries = append(deliveries, delivery)
		}
	}
	totals := CountDeliveries(deliveries)
	status := &wire.OrderStatusReply{
		MemberCount: uint32(totals.MemberCount), HeardCount: uint32(totals.HeardCount),
		AcknowledgedCount: uint32(totals.AcknowledgedCount), ReadBackCount: uint32(totals.ReadBackCount),
		// One silent store suffices, because a server that has been cut off may not know the other one yet.
		IsPartial: len(e.members) == 0 || e.hasSilentStore || len(e.unreachable) > 0,
	}
	rankDelivery := func(delivery Delivery) int {
		return slices.Index([]bool{!delivery.IsHeard(), delivery.AcknowledgedAt.IsZero(), true}, true)
	}
	slices.SortStableFunc(deliveries, func(a, b Delivery) int { return cmp.Compare(rankDelivery(a), rankDelivery(b)) })
	for _, delivery := range deliveries[:min(len(deliveries), maxListedMemberCount)] {
		status.Members = append(status.Members, &wire.OrderStatusReply_Member{
			Handset: delivery.Handset, Outcome: string(delivery.Outcome), ReadBackToken: delivery.ReadBackToken,
			AcknowledgedAtMs: max(delivery.AcknowledgedAt.UnixMilli(), 0),
			ReadBackAtMs:     max(delivery.ReadBackAt.UnixMilli(), 0),
		})
	}
	return status
}
