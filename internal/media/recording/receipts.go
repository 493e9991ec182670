package recording

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/media/recording/archive"
	"ringtalk/internal/network/transport"
)

const (
	// maxReceiptsPerSweep bounds what one handset can write. It repeats the others later.
	maxReceiptsPerSweep = 1024
	// Servers send their reports at multiples of reportInterval on the wall clock, so that a store
	// merges those of several servers with one write.
	reportInterval = 3 * time.Second
	// maxReportBytes bounds the receipts that wait for their stores.
	maxReportBytes = 16 << 20
)

// reportQueue collects the receipts of this server's handsets into reports, until two stores have them.
type reportQueue struct {
	batches         []*reportBatch
	batchesByStores map[[copyCount]wire.ID]*reportBatch
	open            map[reportKey]*wire.DeliveryReport
	// byteCount includes the batches that are being stored.
	byteCount int
	// refusedCount is the number of batches that no store has accepted at the first attempt, and that are retried.
	refusedCount int
	timer        *clock.Timer
	// receiptCounts has each handset's receipts since the last sweep.
	receiptCounts map[wire.ID]int
	buffer        []byte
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
	// hasAcknowledgedReceipts says that the batch may be the last copy of some receipts.
	hasAcknowledgedReceipts bool
	isRefused               bool
}

type acknowledgement struct {
	session   *transport.Session
	requestID uint64
}

func (a acknowledgement) send() {
	reply := &wire.ReceiptsReply{Id: a.requestID}
	a.session.SendProtoWithOptions(wire.KindReceiptsReply, reply, transport.SendOptions{IsDeferrable: true})
}

func (s *Service) initializeReports() {
	s.reports = reportQueue{
		batchesByStores: map[[copyCount]wire.ID]*reportBatch{}, open: map[reportKey]*wire.DeliveryReport{},
		receiptCounts: map[wire.ID]int{}, timer: s.env.Scheduler.NewTimer(s.flushReports),
	}
}

// handleReceiptsRequest acknowledges receipts once they are durable. Those that say only "played live" are
// acknowledged at once, in the datagram that answers the refresh: their handset repeats them after a crash.
// It does so only for a few seconds, so all receipts must be durable while the stores refuse a batch.
func (s *Service) handleReceiptsRequest(session *transport.Session, request *wire.ReceiptsRequest) {
	q, id, handset := &s.reports, wire.ParseID(request.Group), session.Peer().ID
	q.receiptCounts[handset] += len(request.Receipts)
	if q.receiptCounts[handset] > maxReceiptsPerSweep || q.byteCount > maxReportBytes {
		s.layers.Endpoint.CountDrop(transport.DropOverloaded)
		return
	}
	sentAt := s.getWallMillis()
	if localTime, _ := session.ConvertPeerTime(clock.Time(request.SentAt)); request.SentAt != 0 {
		sentAt -= min(max(s.env.Scheduler.Since(localTime), 0), transport.IdleTimeout).Milliseconds()
	}
	s.findReportTerms(session, id, func(terms directory.ReportTerms) {
		expiries := map[*wire.Receipt]int64{}
		rpc.VisitAll(request.Receipts, func(receipt *wire.Receipt, finish func()) {
			normalizeReceipt(receipt, session.Peer().Name, sentAt)
			s.findReportExpiry(id, receipt, terms, sentAt, func(expiresAt int64) {
				expiries[receipt] = expiresAt
				finish()
			})
		}, func() {
			receipts := slices.DeleteFunc(request.Receipts, func(receipt *wire.Receipt) bool { return expiries[receipt] <= sentAt })
			mustBeDurable := len(receipts) > 0 && (s.layers.Overlay.Self().State != overlay.StateActive || q.refusedCount > 0)
			for _, receipt := range receipts {
				s.addReceipt(id, receipt, sentAt, expiries[receipt])
				mustBeDurable = mustBeDurable || receipt.Type != wire.ReceiptType_RECEIPT_TYPE_LIVE
				s.scheduleReportFlush()
			}
			if reply := (acknowledgement{session, request.Id}); mustBeDurable {
				batch := s.getReportBatch(id)
				batch.acknowledgements = append(batch.acknowledgements, reply)
			} else {
				if len(receipts) > 0 {
					s.getReportBatch(id).hasAcknowledgedReceipts = true
				}
				reply.send()
			}
		})
	})
}

// normalizeReceipt gives receipt its stored form.
func normalizeReceipt(receipt *wire.Receipt, handset string, sentAt int64) {
	changedAt := int64(0)
	if receipt.Token == 0 {
		changedAt = sentAt - int64(min(receipt.AgeMs, uint64(sentAt)))
	}
	*receipt = wire.Receipt{
		Type: receipt.Type, Token: receipt.Token, PlayedFrameCount: receipt.PlayedFrameCount,
		IsLowerBound: receipt.IsLowerBound, ReplayedFrameCount: receipt.ReplayedFrameCount,
		ChangedAtMs: changedAt, Handset: handset,
	}
}

func (s *Service) addReceipt(id wire.ID, receipt *wire.Receipt, sentAt, expiresAt int64) {
	q := &s.reports
	key := reportKey{id, receipt.Token, archive.TruncateToHour(receipt.ChangedAtMs)}
	report := q.open[key]
	if report == nil {
		report = &wire.DeliveryReport{Group: id.Bytes(), Token: key.token, HourAtMs: key.hour}
		batch := s.getReportBatch(id)
		q.open[key], batch.reports = report, append(batch.reports, report)
	}
	report.ReportedAtMs, report.ExpiresAtMs = sentAt, max(report.ExpiresAtMs, expiresAt)
	q.buffer, _ = proto.MarshalOptions{}.MarshalAppend(q.buffer[:0], receipt) // The name is valid UTF-8.
	q.byteCount -= len(report.Receipts)
	report.Receipts = wire.AppendAudioFrame(report.Receipts, q.buffer)
	q.byteCount += len(report.Receipts)
}

func (s *Service) getReportBatch(id wire.ID) *reportBatch {
	var stores [copyCount]wire.ID
	for index, replica := range s.layers.Overlay.LocateRange(s.getRangeID(id)).Replicas {
		if index < copyCount {
			stores[index] = replica.Server
		}
	}
	slices.SortFunc(stores[:], wire.ID.Compare)
	q := &s.reports
	if q.batchesByStores[stores] == nil {
		q.batchesByStores[stores] = &reportBatch{group: id}
		q.batches = append(q.batches, q.batchesByStores[stores])
	}
	return q.batchesByStores[stores]
}

func (s *Service) scheduleReportFlush() {
	if s.layers.Overlay.Self().State != overlay.StateActive {
		s.reports.timer.ResetIfEarlier(s.getTime())
	} else if !s.reports.timer.IsArmed() {
		s.reports.timer.ResetAfter(reportInterval - time.Duration(s.env.WallClock().UnixNano())%reportInterval)
	}
}

func (s *Service) flushReports() {
	batches := s.reports.batches
	s.reports.batches = nil
	clear(s.reports.batchesByStores)
	clear(s.reports.open)
	for _, batch := range batches {
		s.storeReports(batch)
	}
}

// storeReports tries again unless one store has the batch, which then finds a partner.
// If every store is full, it discards a batch that its handsets will repeat.
func (s *Service) storeReports(batch *reportBatch) {
	copies := placement{group: batch.group, policy: placeNewReport}
	copies.send = func(server, partner wire.ID, done func(wire.RecordingRefusal)) {
		s.sendReports(server, &wire.ArchiveCall_Reports{Reports: batch.reports, Partner: partner.Bytes()}, done)
	}
	s.placeCopies(copies, func(storedCount int, refusal wire.RecordingRefusal) {
		if storedCount == 0 && (refusal == unavailable || batch.hasAcknowledgedReceipts) {
			if !batch.isRefused {
				batch.isRefused = true
				s.reports.refusedCount++
			}
			s.env.Scheduler.AfterFunc(reportInterval, func() { s.storeReports(batch) })
			return
		}
		if batch.isRefused {
			s.reports.refusedCount--
		}
		for _, report := range batch.reports {
			s.reports.byteCount -= len(report.Receipts)
		}
		for _, reply := range batch.acknowledgements {
			if storedCount > 0 && !reply.session.IsClosed() {
				reply.send()
			}
		}
	})
}

func (s *Service) serveReceipts(query *wire.ArchiveCall_Receipts, reply replyFunc) {
	s.readArchive(func(result *wire.ArchiveResult, _ int64) (err error) {
		result.Receipts, err = s.archive.ListReceipts(query)
		return err
	}, func(result *wire.ArchiveResult) {
		if !s.writer.isMigrated {
			result.Refusal = unavailable
		}
		reply(result)
	})
}
