package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

func FuzzIndexValues(f *testing.F) {
	encoded, err := proto.Marshal(&wire.ArchiveRecord{Info: &wire.BurstInfo{Token: 1}})
	require.NoError(f, err)
	f.Add(encoded)
	f.Add(wire.AppendAudioFrame(nil, []byte{}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if record, err := decodeRecord(value); err == nil {
			require.NotEqual(t, record.Info == nil, record.Report == nil)
		}
		selector := receiptSelector{query: &wire.ArchiveCall_Receipts{}, senders: map[string]*senderStates{}}
		selector.addReport(&wire.DeliveryReport{Receipts: value})
		if receipts, err := selector.decodeSelected(); err == nil {
			require.LessOrEqual(t, len(receipts), len(value))
		}
		decodeDigest(value)
	})
}
