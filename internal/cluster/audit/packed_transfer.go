package audit

import (
	"cmp"
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

// maxPackedBytes ends a packed transfer. It exceeds maxPageBytes, because no event loop decodes the records.
const maxPackedBytes = 256 << 10

var errTruncatedTransfer = errors.New("a packed audit transfer ends within a record")

// ReadPackedTransfer returns the first records whose arrival numbers are above after.
func (a *Archive) ReadPackedTransfer(after uint64, done func(Transfer, error)) {
	runJob(a, func() (Transfer, error) { return a.table.readPackedTransfer(after) }, done)
}

func (t *table) readPackedTransfer(after uint64) (transfer Transfer, err error) {
	transfer = Transfer{After: after, Through: t.lastArrival}
	scanErr := t.Scan(selectArrivalsAfter(after), func(arrivalKey, key []byte) bool {
		var stored []byte
		if stored, err = t.Get(joinKey(recordPrefix, key)); stored != nil {
			transfer.Packed = protowire.AppendBytes(transfer.Packed, stored)
		}
		if len(transfer.Packed) >= maxPackedBytes {
			transfer.Through = decodeArrivalKey(arrivalKey)
		}
		return err == nil && len(transfer.Packed) < maxPackedBytes
	})
	return transfer, cmp.Or(err, scanErr)
}

func selectArrivalsAfter(arrival uint64) storage.Bounds {
	return storage.Bounds{Lower: joinKey(arrivalPrefix, encodeNumber(arrival+1)), Upper: joinKey(arrivalPrefix + 1)}
}

// decodeRecords returns the records of either form, without those before cutoff.
func (t Transfer) decodeRecords(cutoff time.Time) ([]*wire.AuditRecord, error) {
	records := encodeEntries(t.Entries)
	for rest := t.Packed; len(rest) > 0; {
		encoded, size := protowire.ConsumeBytes(rest)
		if size < 0 {
			return nil, errTruncatedTransfer
		}
		record := &wire.AuditRecord{}
		if err := proto.Unmarshal(encoded, record); err != nil {
			return nil, err
		}
		records, rest = append(records, record), rest[size:]
	}
	return selectRecordsSince(records, cutoff), nil
}
