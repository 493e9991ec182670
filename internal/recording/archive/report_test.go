package archive

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestStoreDiscardsNoReceiptOfALargeReport(t *testing.T) {
	archive := New(openVolume(t, DiskConfig{Directory: t.TempDir()}))
	var states []*wire.Receipt
	for index := range 70_000 { // Over 8 MiB
		states = append(states, &wire.Receipt{Handset: fmt.Sprintf("%0128d", index%1000), ChangedAtMs: startMillis + int64(index)})
	}
	requireWrite(t, archive, newReportWrite(states...))
	requireWrite(t, archive, newReportWrite(&wire.Receipt{Handset: "bo", ChangedAtMs: startMillis}))
	receipts, err := archive.ListReceipts(&wire.ArchiveCall_Receipts{
		Group: north.Bytes(), Token: 7, FromMs: startMillis + 80_000, ToMs: startMillis + 81_000,
	})
	require.NoError(t, err)
	assert.Equal(t, 1001, len(receipts), "the last state of each handset") //nolint:testifylint // Len would print them all.
}

func TestPartsOfAReportAreSeparateRecordsOfOneAnswer(t *testing.T) {
	volume := openVolume(t, DiskConfig{Directory: t.TempDir()})
	archive := New(volume)
	const partCount = 2 * maxStateHourCount
	for part := range uint64(partCount) {
		name := fmt.Sprint("crew-", part)
		for _, receipt := range []*wire.Receipt{{Handset: name, Token: 7}, {Handset: name, ChangedAtMs: startMillis}} {
			write := newReportWrite(receipt)
			write.Record.Report.Part = part
			requireWrite(t, archive, write)
		}
		format, err := volume.Get([]byte{formatPrefix})
		require.NoError(t, err)
		require.Equal(t, part > 0, format[0] == formatVersion, "an earlier release can open an index without parts")
	}
	receipts, err := archive.ListReceipts(&wire.ArchiveCall_Receipts{
		Group: north.Bytes(), Token: 7, FromMs: startMillis, ToMs: startMillis,
	})
	require.NoError(t, err)
	assert.Len(t, receipts, 2*partCount)
	for _, selection := range []Selection{{Group: north}, {ToMs: math.MaxInt64}} {
		selection.MaxCount, selection.MaxBytes = math.MaxInt, math.MaxInt
		records, _, err := archive.ListRecords(selection)
		require.NoError(t, err)
		assert.Len(t, records, 2*partCount)
	}
}
