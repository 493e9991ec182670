package archive

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

const (
	// maxReportSize bounds the receipts of one report, in bytes: ten for each of 20,000 members.
	maxReportSize = 8 << 20
	// maxStateReportCount bounds the hours with changes of state that ListReceipts reads for one burst.
	maxStateReportCount = 24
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
		Group: report.Group, Token: report.Token, HourAtMs: report.HourAtMs,
		ReportedAtMs: max(report.ReportedAtMs, stored.GetReportedAtMs()),
		ExpiresAtMs:  max(report.ExpiresAtMs, stored.GetExpiresAtMs()),
		Receipts:     t.allocate(len(stored.GetReceipts()) + len(report.Receipts)),
	}
	for _, receipt := range slices.CompactFunc(t.receipts, bytes.Equal) {
		merged.Receipts = wire.AppendAudioFrame(merged.Receipts, receipt)
	}
	next := &wire.ArchiveRecord{Report: merged, Partner: added.Partner}
	switch growth := len(merged.Receipts) - len(stored.GetReceipts()); {
	case len(merged.Receipts) > maxReportSize,
		growth == 0 && proto.Equal(merged, stored) && getPartner(current) == getPartner(next):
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
// before it, whose order wire.StateDateTolerance leaves open.
func (a *Archive) ListReceipts(query *wire.ArchiveCall_Receipts) ([]*wire.Receipt, error) {
	group := wire.ParseID(query.Group)
	key := newRecordKey(reportPrefix, group, query.Token)
	record, readErr := readRecord(a.volume, key[:])
	encoded, reportCount := record.GetReport().GetReceipts(), 0
	first, last := newRecordKey(statesPrefix, group, 0), newRecordKey(statesPrefix, group, uint64(query.ToMs))
	scanErr := a.scanRecords(first[:], getPrefixEnd(last[:]), Descending, func(states *wire.ArchiveRecord) bool {
		encoded = append(encoded, states.Report.Receipts...)
		reportCount++
		return reportCount < maxStateReportCount
	})
	receipts, decodeErr := decodeReceipts(encoded)
	return selectReceipts(receipts, query), cmp.Or(readErr, scanErr, decodeErr)
}

func decodeReceipts(encoded []byte) (receipts []*wire.Receipt, err error) {
	frames, err := wire.ParseAudio(encoded)
	for _, frame := range frames {
		receipt := &wire.Receipt{}
		if err := proto.Unmarshal(frame, receipt); err != nil {
			return nil, err
		}
		receipts = append(receipts, receipt)
	}
	return receipts, err
}

func selectReceipts(receipts []*wire.Receipt, query *wire.ArchiveCall_Receipts) (selected []*wire.Receipt) {
	slices.SortStableFunc(receipts, func(a, b *wire.Receipt) int { return cmp.Compare(b.ChangedAtMs, a.ChangedAtMs) })
	lastChangeBefore := map[wire.ID]int64{}
	for _, receipt := range receipts {
		handset := GetHandset(receipt)
		switch {
		case len(query.Handset) > 0 && handset != wire.ParseID(query.Handset), receipt.ChangedAtMs > query.ToMs:
		case receipt.Token != 0 || receipt.ChangedAtMs > query.FromMs:
			selected = append(selected, receipt)
		case receipt.ChangedAtMs >= lastChangeBefore[handset]-wire.StateDateTolerance.Milliseconds():
			selected = append(selected, receipt)
			lastChangeBefore[handset] = max(lastChangeBefore[handset], receipt.ChangedAtMs)
		}
	}
	return selected
}
