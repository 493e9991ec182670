package archive

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// ListReceipts reads the states of up to maxStateHourCount hours with changes before a burst, and as many after it. It
// also stops at maxStateBytes once it has read minEarlierHourCount or minLaterHourCount.
const (
	minEarlierHourCount = 24
	minLaterHourCount   = 1
	maxStateHourCount   = 7 * 24
	maxStateBytes       = 4 << 20
)

// mergeReport returns the union of two reports. Its receipts are sorted, so that equal sets are equal bytes.
func (t *transaction) mergeReport(current, added *wire.ArchiveRecord) (*wire.ArchiveRecord, error) {
	stored, report := current.GetReport(), added.Report
	t.receipts = t.receipts[:0]
	for _, rest := range [][]byte{stored.GetReceipts(), report.Receipts} {
		for len(rest) > 0 {
			var receipt []byte
			if receipt, rest, _ = wire.CutAudioFrame(rest); receipt != nil {
				t.receipts = append(t.receipts, receipt)
			}
		}
	}
	slices.SortFunc(t.receipts, bytes.Compare)
	merged := &wire.DeliveryReport{
		Group: report.Group, Token: report.Token, HourAtMs: report.HourAtMs, Part: report.Part,
		ReportedAtMs: max(report.ReportedAtMs, stored.GetReportedAtMs()),
		ExpiresAtMs:  max(report.ExpiresAtMs, stored.GetExpiresAtMs()),
		Receipts:     t.allocate(len(stored.GetReceipts()) + len(report.Receipts)),
	}
	for _, receipt := range slices.CompactFunc(t.receipts, bytes.Equal) {
		merged.Receipts = wire.AppendAudioFrame(merged.Receipts, receipt)
	}
	next := &wire.ArchiveRecord{Report: merged, Partner: added.Partner}
	switch growth := len(merged.Receipts) - len(stored.GetReceipts()); {
	case growth == 0 && proto.Equal(merged, stored) && getPartner(current) == getPartner(next):
		return current, nil
	case growth > 0:
		return next, t.reserveSpace(growth)
	}
	return next, nil
}

// GetHandset returns the sender of a stored receipt.
func GetHandset(receipt *wire.Receipt) wire.ID {
	if receipt.Handset == "" {
		return wire.ParseID(receipt.HandsetId)
	}
	return wire.HandsetID(receipt.Handset)
}

// ListReceipts returns the receipts for a burst, the states that began during it, and each handset's last states
// before it, whose order wire.StateDateTolerance leaves open. It decodes only those.
func (a *Archive) ListReceipts(query *wire.ArchiveCall_Receipts) ([]*wire.Receipt, error) {
	group, selector := wire.ParseID(query.Group), receiptSelector{query: query, senders: map[string]*senderStates{}}
	key := newRecordKey(reportPrefix, group, query.Token)
	burstErr := a.scanRecords(key, getPrefixEnd(key), Ascending, func(record *wire.ArchiveRecord) bool {
		return selector.addReport(record.Report)
	})
	first, last := newRecordKey(statesPrefix, group, 0), getPrefixEnd(newRecordKey(statesPrefix, group, uint64(query.ToMs)))
	earlierErr := a.scanRecords(first, last, Descending, selector.newStateVisitor(minEarlierHourCount))
	var laterErr error
	if query.IncludesNextStates {
		end := getPrefixEnd(buildKey(statesPrefix, group[:]))
		laterErr = a.scanRecords(last, end, Ascending, selector.newStateVisitor(minLaterHourCount))
	}
	receipts, decodeErr := selector.decodeSelected()
	return receipts, cmp.Or(burstErr, earlierErr, laterErr, selector.err, decodeErr)
}

// newStateVisitor returns a function that adds the records of whole hours.
func (s *receiptSelector) newStateVisitor(minHourCount int) func(*wire.ArchiveRecord) bool {
	hour, hourCount, byteCount := int64(-1), 0, 0
	return func(record *wire.ArchiveRecord) bool {
		if record.Report.HourAtMs != hour {
			if hourCount == maxStateHourCount || hourCount >= minHourCount && byteCount > maxStateBytes {
				return false
			}
			hour, hourCount = record.Report.HourAtMs, hourCount+1
		}
		byteCount += len(record.Report.Receipts)
		return s.addReport(record.Report)
	}
}

// receiptSelector keeps the encoded receipts that a query selects.
type receiptSelector struct {
	query    *wire.ArchiveCall_Receipts
	selected [][]byte
	// senders is keyed by Receipt.handset or handset_id, and senderOrder has its values.
	senders     map[string]*senderStates
	senderOrder []*senderStates
	err         error
}

// senderStates has the latest states of one handset before the burst, and its first one after it.
type senderStates struct {
	isQueried        bool
	lastChangeMillis int64
	states           []encodedState
	next             encodedState
}

type encodedState struct {
	changedAtMillis int64
	encoded         []byte
}

// The field numbers of wire.Receipt that a selection depends on.
const (
	changedAtField = 5
	handsetField   = 6
	handsetIDField = 7
)

func parseReceiptHeader(encoded []byte) (sender []byte, isID bool, changedAtMillis int64, err error) {
	for len(encoded) > 0 {
		number, wireType, fieldSize := protowire.ConsumeField(encoded)
		if fieldSize < 0 {
			return nil, false, 0, protowire.ParseError(fieldSize)
		}
		switch value := encoded[protowire.SizeTag(number):fieldSize]; {
		case number == changedAtField && wireType == protowire.VarintType:
			millis, _ := protowire.ConsumeVarint(value)
			changedAtMillis = int64(millis)
		case (number == handsetField || number == handsetIDField) && wireType == protowire.BytesType:
			sender, _ = protowire.ConsumeBytes(value)
			isID = number == handsetIDField
		}
		encoded = encoded[fieldSize:]
	}
	return sender, isID, changedAtMillis, nil
}

// addReport returns false after an error.
func (s *receiptSelector) addReport(report *wire.DeliveryReport) bool {
	for rest := report.GetReceipts(); len(rest) > 0 && s.err == nil; {
		var encoded []byte
		if encoded, rest, s.err = wire.CutAudioFrame(rest); s.err == nil {
			s.err = s.addReceipt(encoded, report.Token == 0)
		}
	}
	return s.err == nil
}

func (s *receiptSelector) addReceipt(encoded []byte, isState bool) error {
	name, isID, changedAt, err := parseReceiptHeader(encoded)
	sender, tolerance := s.getSender(name, isID), wire.StateDateTolerance.Milliseconds()
	switch {
	case err != nil, !sender.isQueried:
	case changedAt > s.query.ToMs:
		if s.query.IncludesNextStates && (sender.next.encoded == nil || changedAt < sender.next.changedAtMillis) {
			sender.next = encodedState{changedAt, append(sender.next.encoded[:0], encoded...)}
		}
	case !isState || changedAt > s.query.FromMs:
		s.selected = append(s.selected, bytes.Clone(encoded))
	case changedAt >= sender.lastChangeMillis-tolerance:
		sender.lastChangeMillis = max(sender.lastChangeMillis, changedAt)
		isOutdated := func(state encodedState) bool { return state.changedAtMillis < sender.lastChangeMillis-tolerance }
		sender.states = append(slices.DeleteFunc(sender.states, isOutdated), encodedState{changedAt, bytes.Clone(encoded)})
	}
	return err
}

func (s *receiptSelector) getSender(name []byte, isID bool) *senderStates {
	sender := s.senders[string(name)]
	if sender == nil {
		sender = &senderStates{isQueried: len(s.query.Handset) == 0 || isID && bytes.Equal(name, s.query.Handset)}
		if !sender.isQueried && !isID {
			sender.isQueried = wire.HandsetID(string(name)) == wire.ParseID(s.query.Handset)
		}
		s.senders[string(name)], s.senderOrder = sender, append(s.senderOrder, sender)
	}
	return sender
}

// decodeSelected returns the receipts, newest first.
func (s *receiptSelector) decodeSelected() (receipts []*wire.Receipt, err error) {
	for _, sender := range s.senderOrder {
		for _, state := range sender.states {
			s.selected = append(s.selected, state.encoded)
		}
		if sender.next.encoded != nil {
			s.selected = append(s.selected, sender.next.encoded)
		}
	}
	for _, encoded := range s.selected {
		receipt := &wire.Receipt{}
		if err := proto.Unmarshal(encoded, receipt); err != nil {
			return nil, err
		}
		receipts = append(receipts, receipt)
	}
	slices.SortStableFunc(receipts, func(a, b *wire.Receipt) int { return cmp.Compare(b.ChangedAtMs, a.ChangedAtMs) })
	return receipts, nil
}
