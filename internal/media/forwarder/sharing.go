package forwarder

import (
	"cmp"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// sharedSender sends a batch once to the subscribers that have one sharing key. The message names them, so this
// server still decides who may play each batch.
type sharedSender struct {
	recipients []*subscriber
	shared     wire.SharedBatch
	message    []byte
}

// sendBatch sends batch to the recipients, and forgets them.
func (s *sharedSender) sendBatch(batch []byte) {
	slices.SortFunc(s.recipients, func(a, b *subscriber) int { return cmp.Compare(a.sharingKey, b.sharingKey) })
	maxCount := (transport.MaxUnfragmentedSize - wire.SharedBatchHeaderSize - len(batch)) / wire.SharingIndexSize
	for remaining := s.recipients; len(remaining) > 0; {
		count := 1
		for count < min(len(remaining), maxCount) && remaining[count].sharingKey == remaining[0].sharingKey {
			count++
		}
		s.sendDatagram(remaining[:count], batch)
		remaining = remaining[count:]
	}
	clear(s.recipients)
	s.recipients = s.recipients[:0]
}

func (s *sharedSender) sendDatagram(recipients []*subscriber, batch []byte) {
	if len(recipients) == 1 {
		recipients[0].sendFrames(batch)
		return
	}
	s.shared.Recipients, s.shared.Batch = s.shared.Recipients[:0], batch
	for _, recipient := range recipients {
		s.shared.Recipients = append(s.shared.Recipients, recipient.sharingIndex)
	}
	s.message = s.shared.Append(s.message[:0])
	// If that handset has gone without notice, the first NACK of another one replaces it.
	slices.MaxFunc(recipients, func(a, b *subscriber) int {
		return cmp.Compare(a.session.LastReceived(), b.session.LastReceived())
	}).session.Send(wire.KindSharedFrames, s.message)
}
