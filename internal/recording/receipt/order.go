package receipt

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

const (
	// maxListedMemberCount bounds OrderStatusReply.members, and maxAnswerPageSize its answers, in bytes.
	maxListedMemberCount = 24
	maxAnswerPageSize    = 32 << 10
	// maxResolvedMemberCount bounds the members whose states one status reads.
	maxResolvedMemberCount = 2 * maxListedMemberCount
	// A status takes up to 3 µs of the event loop per member that has reported. It is reused for statusLifetimePerMember,
	// which is a second at 40,000 members.
	statusLifetimePerMember = 25 * time.Microsecond
	// maxStatusWaiterCount bounds the retransmissions that wait for one query.
	maxStatusWaiterCount = 8
)

// IsHeard reports whether the handset has played the whole burst, live or as a recording.
func (d Delivery) IsHeard() bool { return d.Outcome == OutcomeLive || d.Outcome == OutcomeReplayed }

// addAnswers sets the earliest acknowledgement and read-back among receipts. A retransmission stores another copy.
// A read-back counts only if talkers, which has later bursts by their token, names the handset.
func (d *Delivery) addAnswers(receipts []*wire.Receipt, talkers map[uint64]string) {
	for _, receipt := range receipts {
		answeredAt := time.UnixMilli(receipt.AnsweredAtMs).UTC()
		switch {
		case !receipt.IsAnswer():
		case receipt.ReadBackToken == 0 && (d.AcknowledgedAt.IsZero() || answeredAt.Before(d.AcknowledgedAt)):
			d.AcknowledgedAt = answeredAt
		case talkers[receipt.ReadBackToken] == d.Handset && (d.ReadBackAt.IsZero() || answeredAt.Before(d.ReadBackAt)):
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
		totals.add(delivery)
	}
	return totals
}

func (t *Totals) add(delivery Delivery) {
	if !delivery.isListener() {
		return
	}
	if t.MemberCount++; delivery.IsHeard() {
		t.HeardCount++
	}
	if !delivery.AcknowledgedAt.IsZero() {
		t.AcknowledgedCount++
	}
	if delivery.ReadBackToken != 0 {
		t.ReadBackCount++
	}
}

func (d Delivery) hasAnswered() bool { return !d.AcknowledgedAt.IsZero() || d.ReadBackToken != 0 }

func (d Delivery) isListener() bool {
	// A member that was added during the order can answer it before it has reported its playout.
	return d.Outcome != OutcomeTalker && (d.Outcome != OutcomeNotMember || d.hasAnswered())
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
		session.SendProto(wire.KindOrderStatusReply, selectPage(status, request))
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

// selectPage returns the reply to request. status has all answers.
func selectPage(status *wire.OrderStatusReply, request *wire.OrderStatusRequest) *wire.OrderStatusReply {
	page := &wire.OrderStatusReply{
		Id: request.Id, Refusal: status.Refusal, MemberCount: status.MemberCount, HeardCount: status.HeardCount,
		AcknowledgedCount: status.AcknowledgedCount, ReadBackCount: status.ReadBackCount, IsPartial: status.IsPartial,
		Members: status.Members,
	}
	if request.AfterHandset == nil {
		return page
	}
	first := sort.Search(len(status.Answers), func(index int) bool { return status.Answers[index].Handset > *request.AfterHandset })
	end := first
	for size := 0; end < len(status.Answers) && size < maxAnswerPageSize; end++ {
		size += proto.Size(status.Answers[end])
	}
	page.Answers, page.HasMoreAnswers = status.Answers[first:end], end < len(status.Answers)
	// An answer that members has too would double the size of a small group's status.
	if !page.HasMoreAnswers && first == 0 && int(status.MemberCount) <= maxListedMemberCount {
		page.Answers = nil
	}
	return page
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
	e := s.newEvidence(info)
	s.addMembers(e, func() {
		s.addReceipts(e, nil, false, func(err error) {
			if err != nil {
				finish(&wire.OrderStatusReply{Refusal: unavailable})
				return
			}
			summary := &orderSummary{evidence: e}
			s.visitInSlices(e.listHandsets(), summary.addHandset, func() {
				status := summary.describe()
				s.resolveLowerBounds(e, slices.Concat(status.Members, status.Answers), func() { finish(status) })
			})
		})
	})
}

// resolveLowerBounds reads the states of the first members whose outcome is unknown without them, because they can make a
// count exact. Those of a whole group far exceed its other receipts, and say only why a member has not heard the burst.
func (s *Service) resolveLowerBounds(e *evidence, members []*wire.OrderStatusReply_Member, done func()) {
	var unresolved []*wire.OrderStatusReply_Member
	for _, member := range members {
		if member.Outcome == string(OutcomeUnknown) && !e.isRecent() && len(unresolved) < maxResolvedMemberCount &&
			slices.ContainsFunc(e.receipts[wire.HandsetID(member.Handset)], (*wire.Receipt).GetIsLowerBound) && !slices.Contains(unresolved, member) {
			unresolved = append(unresolved, member)
		}
	}
	rpc.VisitAll(unresolved, func(member *wire.OrderStatusReply_Member, finish func()) {
		own := s.newEvidence(e.info)
		own.members, own.isMembershipUnknown = e.members, e.isMembershipUnknown
		s.addReceipts(own, wire.HandsetID(member.Handset).Bytes(), true, func(err error) {
			// A member that has heard the order meanwhile would contradict the totals.
			if delivery := own.judge(member.Handset); err == nil && !delivery.IsHeard() {
				member.Outcome = string(delivery.Outcome)
			}
			finish()
		})
	}, done)
}

// orderSummary collects the status of an order from its handsets, in the order of their names.
type orderSummary struct {
	*evidence
	totals Totals
	// listed has the first members that have not heard the order, that have not acknowledged it, and that have.
	listed  [3][]*wire.OrderStatusReply_Member
	answers []*wire.OrderStatusReply_Member
}

func (o *orderSummary) addHandset(handset string) {
	delivery, receipts := Delivery{Handset: handset, Outcome: OutcomeUnknown}, o.receipts[wire.HandsetID(handset)]
	if slices.ContainsFunc(receipts, func(receipt *wire.Receipt) bool { return receipt.Token != 0 }) || handset == o.info.Talker {
		delivery = o.judge(handset)
	}
	// A member that has played all that the servers have may still lack the end of the order.
	if delivery.IsHeard() && !hasReceipt(receipts, wire.ReceiptType_RECEIPT_TYPE_LIVE) && !o.info.IsComplete() {
		delivery.Outcome = OutcomeFramesLost
	}
	o.totals.add(delivery)
	listed := &o.listed[slices.Index([]bool{!delivery.IsHeard(), delivery.AcknowledgedAt.IsZero(), true}, true)]
	if !delivery.isListener() || len(*listed) == maxListedMemberCount && !delivery.hasAnswered() {
		return
	}
	member := &wire.OrderStatusReply_Member{
		Handset: handset, Outcome: string(delivery.Outcome), ReadBackToken: delivery.ReadBackToken,
		AcknowledgedAtMs: max(delivery.AcknowledgedAt.UnixMilli(), 0), ReadBackAtMs: max(delivery.ReadBackAt.UnixMilli(), 0),
	}
	if len(*listed) < maxListedMemberCount {
		*listed = append(*listed, member)
	}
	if delivery.hasAnswered() {
		o.answers = append(o.answers, member)
	}
}

func (o *orderSummary) describe() *wire.OrderStatusReply {
	members := slices.Concat(o.listed[:]...)
	return &wire.OrderStatusReply{
		MemberCount: uint32(o.totals.MemberCount), HeardCount: uint32(o.totals.HeardCount),
		AcknowledgedCount: uint32(o.totals.AcknowledgedCount), ReadBackCount: uint32(o.totals.ReadBackCount),
		// One silent store suffices, because a server that has been cut off may not know the other one yet.
		IsPartial: o.isMembershipUnknown || o.hasSilentStore || len(o.unreachable) > 0 || o.mayLackReadBacks,
		Members:   members[:min(len(members), maxListedMemberCount)], Answers: o.answers,
	}
}
