package recording

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/recording/archive"
	"ringtalk/internal/network/transport"
)

const (
	// maxReceiptsPerSweep bounds what one handset can write. It repeats the others later.
	maxReceiptsPerSweep = 1024
	// retentionLifetime is how long a server without a replica uses the retention that it has read.
	retentionLifetime = time.Minute
)

// handleReceiptsRequest acknowledges receipts before they are durable. A crash loses those of the last
// lazyCommitDelay, whose outcome is then unknown.
func (s *Service) handleReceiptsRequest(session *transport.Session, request *wire.ReceiptsRequest) {
	id, handset := wire.ParseID(request.Group), session.Peer().ID
	if s.receiptCounts[handset] += len(request.Receipts); s.receiptCounts[handset] > maxReceiptsPerSweep || s.writer.isSaturated() {
		s.layers.Endpoint.CountDrop(transport.DropOverloaded)
		return
	}
	receivedAt := s.getWallMillis()
	s.findRetention(id, handset, func(retention time.Duration) {
		for _, receipt := range request.Receipts {
			if receipt.Token == 0 {
				receipt.ChangedAtMs = receivedAt - int64(min(receipt.AgeMs, uint64(receivedAt)))
			}
			if retention > 0 {
				stored := &wire.Receipt{
					Type: receipt.Type, Token: receipt.Token,
					PlayedFrameCount: receipt.PlayedFrameCount, ChangedAtMs: receipt.ChangedAtMs,
				}
				expiresAt := receivedAt + retention.Milliseconds()
				write := archive.ReceiptWrite{Group: id, Handset: handset, Receipt: stored, ExpiresAt: expiresAt}
				s.writer.pending.receipts = append(s.writer.pending.receipts, write)
				s.scheduleLazyCommit()
			}
		}
		reply := &wire.ReceiptsReply{Id: request.Id}
		session.SendProtoWithOptions(wire.KindReceiptsReply, reply, transport.SendOptions{IsDeferrable: true})
	})
}

// findRetention passes a group's retention to done, or zero if handset is known not to be a member.
// It does nothing if the directory cannot be read.
func (s *Service) findRetention(id, handset wire.ID, done func(time.Duration)) {
	if definition := s.layers.Directory.GetGroup(id); definition != nil {
		if _, isMember := definition.GetMember(handset); isMember {
			s.useGroup(id)
			done(s.layers.Directory.ResolveRetention(definition.Retention))
			return
		}
	}
	if g := s.groups[id]; g != nil && g.retentionReadAt != 0 && s.env.Scheduler.Since(g.retentionReadAt) < retentionLifetime {
		done(s.useGroup(id).retention)
		return
	}
	s.checkMembership(id, handset, func(_ uint64, refusal wire.RecordingRefusal) {
		switch refusal {
		case accepted:
			done(s.useGroup(id).retention)
		case notEntitled:
			done(0)
		}
	})
}

func (s *Service) serveReceipts(query *wire.ArchiveCall_Receipts, reply func(*wire.ArchiveResult)) {
	var uncommitted []*wire.Receipt
	for _, batch := range []writeBatch{s.writer.committing, s.writer.pending} {
		for _, write := range batch.receipts {
			isOfHandset := write.Group == wire.ParseID(query.Group) && write.Handset == wire.ParseID(query.Handset)
			if isOfHandset && (write.Receipt.Token == query.Token || write.Receipt.Token == 0) {
				uncommitted = append(uncommitted, write.Receipt)
			}
		}
	}
	s.readArchive(func(result *wire.ArchiveResult, _ int64) (err error) {
		result.Receipts, err = s.archive.ListReceipts(query)
		return err
	}, func(result *wire.ArchiveResult) {
		result.Receipts = append(result.Receipts, uncommitted...)
		reply(result)
	})
}
