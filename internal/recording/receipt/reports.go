package receipt

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/replication"
)

const (
	// maxReceiptCount bounds what one handset can write per receiptCountInterval. It repeats the others later.
	maxReceiptCount      = 4096
	receiptCountInterval = 4 * time.Second
	// Servers send their reports at multiples of reportInterval on the wall clock, so that a store
	// merges those of several servers with one write.
	reportInterval = 3 * time.Second
	// urgentReportInterval replaces reportInterval for the receipts of orders, whose talkers wait for them, and for
	// those that are late.
	urgentReportInterval = 100 * time.Millisecond
	// maxReportBytes bounds the receipts that wait for their stores.
	maxReportBytes = 16 << 20
	// The replies to a batch leave in up to about maxAcknowledgementStepCount steps, one per acknowledgementInterval.
	acknowledgementInterval     = 10 * time.Millisecond
	minAcknowledgementStepSize  = 16
	maxAcknowledgementStepCount = 50
	// A server adds about maxPartBytes to one part of a report, and begins new parts every partInterval. So the size of a
	// record is bounded by the number of servers, whatever the size and the activity of its group.
	maxPartBytes = 8 << 10
	partInterval = 10 * time.Minute
)

// reportQueue collects the receipts of this server's handsets into reports, until two stores have them.
type reportQueue struct {
	ordinary, urgent *reportLane
	// byteCount includes the batches that are being stored.
	byteCount int
	// receiptCounts has each handset's receipts until countsExpireAt.
	receiptCounts  map[wire.ID]int
	countsExpireAt clock.Time
	buffer         []byte
	// reportSizes has the bytes that this server has added to each report in the partInterval with partPeriod.
	reportSizes map[reportKey]int
	partPeriod  int64
}

// reportLane has the batches that are sent to their stores at one time.
type reportLane struct {
	isUrgent        bool
	batches         []*reportBatch
	batchesByStores map[[replication.CopyCount]wire.ID]*reportBatch
	open            map[reportKey]*wire.DeliveryReport
	timer           *clock.Timer
}

func (s *Service) newReportLane(isUrgent bool) *reportLane {
	lane := &reportLane{
		isUrgent: isUrgent, batchesByStores: map[[replication.CopyCount]wire.ID]*reportBatch{},
		open: map[reportKey]*wire.DeliveryReport{},
	}
	lane.timer = s.env.Scheduler.NewTimer(func() { s.flushReports(lane) })
	return lane
}

type reportKey struct {
	group wire.ID
	token uint64
	hour  int64
}

// reportBatch has reports that normally go to the same two stores as those of group.
type reportBatch struct {
	group            wire.ID
	reports          []*wire.DeliveryReport
	acknowledgements []acknowledgement
	isUrgent         bool
}

type acknowledgement struct {
	session   *transport.Session
	requestID uint64
	group     wire.ID
	// isAnswer is set for an answer to an order, whose user is told that it is stored. Its handset repeats it until it
	// has both copies, and queries find one of them.
	isAnswer bool
	// refusedAnswerTokens is that of the reply.
	refusedAnswerTokens []uint64
}

func (a acknowledgement) send() {
	if a.session.IsClosed() {
		return
	}
	reply := &wire.ReceiptsReply{Id: a.requestID, RefusedAnswerTokens: a.refusedAnswerTokens}
	a.session.SendProtoWithOptions(wire.KindReceiptsReply, reply, transport.SendOptions{IsDeferrable: true})
}

// handleReceiptsRequest acknowledges receipts once they are durable.
func (s *Service) handleReceiptsRequest(session *transport.Session, request *wire.ReceiptsRequest) {
	q, id, handset := &s.reports, wire.ParseID(request.Group), session.Peer().ID
	if now := s.env.Scheduler.Now(); now >= q.countsExpireAt {
		clear(q.receiptCounts)
		q.countsExpireAt = now.Add(receiptCountInterval)
	}
	q.receiptCounts[handset] += len(request.Receipts)
	if q.receiptCounts[handset] > maxReceiptCount || q.byteCount > maxReportBytes {
		s.Endpoint.CountDrop(transport.DropOverloaded)
		return
	}
	lane, sentAt := q.ordinary, s.getWallMillis()
	if request.IsUrgent {
		lane = q.urgent
	}
	if localTime, _ := session.ConvertPeerTime(clock.Time(request.SentAt)); request.SentAt != 0 {
		sentAt -= min(max(s.env.Scheduler.Since(localTime), 0), transport.IdleTimeout).Milliseconds()
	}
	s.Access.FindReportTerms(session, id, func(terms directory.ReportTerms) {
		expiries := map[*wire.Receipt]int64{}
		rpc.VisitAll(request.Receipts, func(receipt *wire.Receipt, finish func()) {
			normalizeReceipt(receipt, session.Peer().Name, sentAt)
			s.findReportExpiry(id, receipt, terms, sentAt, func(expiresAt int64) {
				expiries[receipt] = expiresAt
				finish()
			})
		}, func() {
			reply := acknowledgement{session: session, requestID: request.Id, group: id}
			receipts := slices.DeleteFunc(request.Receipts, func(receipt *wire.Receipt) bool {
				if expiries[receipt] <= sentAt && receipt.IsAnswer() {
					reply.refusedAnswerTokens = append(reply.refusedAnswerTokens, receipt.Token)
				}
				return expiries[receipt] <= sentAt
			})
			if reply.isAnswer = slices.ContainsFunc(receipts, (*wire.Receipt).IsAnswer); len(receipts) == 0 {
				reply.send()
				return
			}
			for _, receipt := range receipts {
				s.addReceipt(lane, id, receipt, sentAt, expiries[receipt])
			}
			batch := s.getReportBatch(lane, id)
			batch.acknowledgements = append(batch.acknowledgements, reply)
			s.scheduleReportFlush(lane)
		})
	})
}

// normalizeReceipt gives receipt its stored form.
func normalizeReceipt(receipt *wire.Receipt, handset string, sentAt int64) {
	changedAt, answeredAt := int64(0), int64(0)
	if createdAt := sentAt - int64(min(receipt.AgeMs, uint64(sentAt))); receipt.Token == 0 {
		changedAt = createdAt
	} else if receipt.IsAnswer() {
		answeredAt = max(createdAt, 1)
	}
	*receipt = wire.Receipt{
		Type: receipt.Type, Token: receipt.Token, PlayedFrameCount: receipt.PlayedFrameCount,
		IsLowerBound: receipt.IsLowerBound, ReplayedFrameCount: receipt.ReplayedFrameCount,
		ChangedAtMs: changedAt, Handset: handset, Join: receipt.Join,
		ReadBackToken: receipt.ReadBackToken, AnsweredAtMs: answeredAt, Revision: receipt.Revision,
	}
	if receipt.Join != nil {
		receipt.Join.ProtoReflect().SetUnknown(nil)
	}
}

func (s *Service) addReceipt(lane *reportLane, id wire.ID, receipt *wire.Receipt, sentAt, expiresAt int64) {
	q := &s.reports
	key := reportKey{id, receipt.Token, archive.TruncateToHour(receipt.ChangedAtMs)}
	q.buffer, _ = proto.MarshalOptions{}.MarshalAppend(q.buffer[:0], receipt) // The name is valid UTF-8.
	report, part := lane.open[key], s.assignPart(key, len(q.buffer))
	if report == nil || report.Part != part {
		report = &wire.DeliveryReport{Group: id.Bytes(), Token: key.token, HourAtMs: key.hour, Part: part}
		batch := s.getReportBatch(lane, id)
		lane.open[key], batch.reports = report, append(batch.reports, report)
	}
	report.ReportedAtMs, report.ExpiresAtMs = sentAt, max(report.ExpiresAtMs, expiresAt)
	q.byteCount -= len(report.Receipts)
	report.Receipts = wire.AppendAudioFrame(report.Receipts, q.buffer)
	q.byteCount += len(report.Receipts)
}

// assignPart returns the part for byteCount further bytes of a report. All servers use the same numbers, so the receipts
// of a small group share a record.
func (s *Service) assignPart(key reportKey, byteCount int) uint64 {
	q := &s.reports
	if s.Overlay.ClusterVersion() < wire.ProtocolVersion5 {
		return 0
	}
	if period := s.getWallMillis() / partInterval.Milliseconds(); period != q.partPeriod || q.reportSizes == nil {
		q.partPeriod, q.reportSizes = period, map[reportKey]int{}
	}
	q.reportSizes[key] += byteCount
	return uint64(q.partPeriod)<<32 | uint64(1+q.reportSizes[key]/maxPartBytes)
}

func (s *Service) getReportBatch(lane *reportLane, id wire.ID) *reportBatch {
	var stores [replication.CopyCount]wire.ID
	for index, replica := range s.Locations.LocateRange(id).Replicas {
		if index < replication.CopyCount {
			stores[index] = replica.Server
		}
	}
	slices.SortFunc(stores[:], wire.ID.Compare)
	if lane.batchesByStores[stores] == nil {
		lane.batchesByStores[stores] = &reportBatch{group: id, isUrgent: lane.isUrgent}
		lane.batches = append(lane.batches, lane.batchesByStores[stores])
	}
	return lane.batchesByStores[stores]
}

func (s *Service) scheduleReportFlush(lane *reportLane) {
	interval := reportInterval
	if lane.isUrgent {
		interval = urgentReportInterval
	}
	if s.Overlay.Self().State != overlay.StateActive {
		lane.timer.ResetIfEarlier(s.env.Scheduler.Now())
	} else if !lane.timer.IsArmed() {
		lane.timer.ResetAfter(interval - time.Duration(s.env.WallClock().UnixNano())%interval)
	}
}

func (s *Service) flushReports(lane *reportLane) {
	batches := lane.batches
	lane.batches = nil
	clear(lane.batchesByStores)
	clear(lane.open)
	for _, batch := range batches {
		s.storeReports(batch)
	}
}

// storeReports tries again unless one store has the batch, which then finds a partner.
// If every store is full, it discards the batch, which its handsets repeat.
func (s *Service) storeReports(batch *reportBatch) {
	copies := replication.Placement{Group: batch.group, Policy: replication.PlaceNewReport}
	var stores []wire.ID
	copies.Send = func(server, partner wire.ID, done func(wire.RecordingRefusal)) {
		request := &wire.ArchiveCall_Reports{Reports: batch.reports, Partner: partner.Bytes(), IsUrgent: batch.isUrgent}
		request.HasAnswers = slices.ContainsFunc(batch.acknowledgements, func(a acknowledgement) bool { return a.isAnswer })
		s.Store.SendReports(server, request, func(refusal wire.RecordingRefusal) {
			if refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED {
				stores = append(stores, server)
			}
			done(refusal)
		})
	}
	s.Store.PlaceCopies(copies, func(storedCount int, refusal wire.RecordingRefusal) {
		if storedCount == 0 && refusal == unavailable {
			s.env.Scheduler.AfterFunc(reportInterval, func() { s.storeReports(batch) })
			return
		}
		for _, report := range batch.reports {
			s.reports.byteCount -= len(report.Receipts)
		}
		if storedCount > 0 {
			s.acknowledgeBatch(batch, stores, refusal == wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED)
		}
	})
}

// acknowledgeBatch replies to the handsets of a batch that stores have committed.
func (s *Service) acknowledgeBatch(batch *reportBatch, stores []wire.ID, hasBothCopies bool) {
	answersByGroup := map[wire.ID][]acknowledgement{}
	var others []acknowledgement
	for _, reply := range batch.acknowledgements {
		if !reply.isAnswer {
			others = append(others, reply)
		} else if hasBothCopies {
			answersByGroup[reply.group] = append(answersByGroup[reply.group], reply)
		}
	}
	s.sendAcknowledgements(others)
	for _, group := range wire.SortedIDs(answersByGroup) {
		s.Store.RunIfIndexed(group, stores, func() { s.sendAcknowledgements(answersByGroup[group]) })
	}
}

// sendAcknowledgements paces replies, which would otherwise delay live audio after each flush.
func (s *Service) sendAcknowledgements(replies []acknowledgement) {
	count := s.Endpoint.ComputeRoundSize(len(replies), maxAcknowledgementStepCount, minAcknowledgementStepSize)
	var sendNext func()
	sendNext = func() {
		for _, reply := range replies[:min(count, len(replies))] {
			reply.send()
		}
		if replies = replies[min(count, len(replies)):]; len(replies) > 0 {
			s.env.Scheduler.AfterFunc(acknowledgementInterval, sendNext)
		}
	}
	sendNext()
}

// findReportExpiry passes the Unix time until which receipt is kept to done. That is no earlier than the expiry of
// a burst that it concerns, which may have had a longer retention than the group has now.
func (s *Service) findReportExpiry(
	id wire.ID, receipt *wire.Receipt, terms directory.ReportTerms, sentAt int64, done func(expiresAt int64),
) {
	current, longest := sentAt+terms.Retention.Milliseconds(), sentAt+terms.LongestRetention.Milliseconds()
	switch {
	case current == longest,
		receipt.Token == 0 && receipt.ChangedAtMs > terms.ChangedAtMs+wire.PlayoutAllowance.Milliseconds():
		done(current)
	case receipt.Token == 0:
		done(longest)
	default:
		s.Bursts.FindExpiry(id, receipt.Token, longest, func(expiresAt int64) { done(max(current, expiresAt)) })
	}
}
