package archive

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

// Release e83e423 wrote testdata/format1: the bursts 1 to 20 of newWrite, a hold without frames, and three receipts.
func TestFormat1OpensWhole(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/format1")))
	volume := openVolume(t, DiskConfig{Directory: directory})
	archive, reference := New(volume), New(openVolume(t, DiskConfig{Directory: t.TempDir()}))
	requireContent := func() {
		for token := uint64(1); token <= 20; token++ {
			record, audio, err := archive.Read(north, token, startMillis)
			require.NoError(t, err)
			expected := newWrite("north", "ada", token)
			require.Equal(t, expected.Audio, audio)
			require.Equal(t, appendValue(nil, expected.Record.Info), appendValue(nil, record.Info))
			requireWrite(t, reference, expected)
		}
		found, _, err := archive.Search(newSearch("north", "ada", 100), startMillis)
		require.NoError(t, err)
		require.Len(t, found, 20)
		holds, err := archive.Lookup(
			&wire.ArchiveCall_Lookup{Group: north.Bytes(), AfterToken: 20, LastToken: 21},
			1,
			startMillis,
		)
		require.NoError(t, err)
		require.Len(t, holds, 1)
	}
	requireContent()
	isFinished, err := archive.Migrate(startMillis)
	require.NoError(t, err)
	require.True(t, isFinished)
	requireContent()
	assert.Equal(t, listDigests(t, reference, 0), listDigests(t, archive, 0))

	receipts, err := archive.ListReceipts(&wire.ArchiveCall_Receipts{
		Group: north.Bytes(), Token: 3, FromMs: startMillis, ToMs: startMillis + 20,
	})
	require.NoError(t, err)
	types := map[wire.ID]wire.ReceiptType{}
	for _, receipt := range receipts {
		types[GetHandset(receipt)] = receipt.Type
	}
	assert.Equal(t, map[wire.ID]wire.ReceiptType{
		wire.HandsetID("bo"): wire.ReceiptType_RECEIPT_TYPE_LIVE,
		wire.HandsetID("cy"): wire.ReceiptType_RECEIPT_TYPE_FRAMES_LOST,
		wire.HandsetID("di"): wire.ReceiptType_RECEIPT_TYPE_CLOSED,
	}, types)
	require.NoError(t, volume.Scan([]byte{0}, []byte{math.MaxUint8}, Ascending, func(key, _ []byte) bool {
		return assert.NotContains(t, []byte{migrationPrefix, oldPartnerPrefix, oldReceiptPrefix, oldStatePrefix}, key[0])
	}))
}
