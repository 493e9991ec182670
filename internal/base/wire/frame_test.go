package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
)

func buildSampleBatch() *FrameBatch {
	const capture = clock.Time(time.Hour)
	return &FrameBatch{
		Group: GroupID("north"), Token: 1 << 50, FirstSequence: SequenceLimit - 3, Flags: BatchEndsBurst,
		Priority: 3, FramesPerDatagram: 2, Talker: []byte("alice"),
		Frames: []Frame{
			{Capture: capture, Expiry: capture.Add(490 * time.Millisecond), Payload: []byte("one")},
			{Capture: capture.Add(FrameDuration), Expiry: capture.Add(time.Second), Payload: []byte{}},
		},
	}
}

func TestFrameBatchRoundTrip(t *testing.T) {
	var parsed FrameBatch
	require.NoError(t, parsed.Parse(buildSampleBatch().Append(nil)))
	require.Equal(t, buildSampleBatch(), &parsed)
}

func TestEncodingNeverPostponesExpiry(t *testing.T) {
	for _, shift := range []time.Duration{999_999, 1, -2 * time.Second} {
		batch := buildSampleBatch()
		batch.Frames[1].Capture += 777
		batch.Frames[1].Expiry = batch.Frames[1].Expiry.Add(shift)
		var parsed FrameBatch
		require.NoError(t, parsed.Parse(batch.Append(nil)))
		require.LessOrEqual(t, parsed.Frames[1].Expiry, batch.Frames[1].Expiry)
	}
}

func TestTruncatedAndOversizedBatchesAreRejected(t *testing.T) {
	batch := buildSampleBatch()
	message := batch.Append(nil)
	require.ErrorIs(t, new(FrameBatch).Parse(message[:len(message)-1]), ErrMalformedMedia)
	batch.Frames[0].Payload = make([]byte, MaxFramePayloadSize+1)
	require.ErrorIs(t, new(FrameBatch).Parse(batch.Append(nil)), ErrMalformedMedia)
}

func FuzzMediaMessages(f *testing.F) {
	encodedRange := FrameRange{Token: 7, First: 1, End: 9, CopyCount: 2}.Encode()
	f.Add(encodedRange[:])
	f.Add(buildSampleBatch().Append(nil))
	f.Add((&RelayBundle{Tags: make([]ChildTag, 2), Batch: []byte("batch")}).Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		var batch FrameBatch
		if batch.Parse(message) == nil {
			require.Len(t, batch.Append(nil), len(message))
		}
		var bundle RelayBundle
		if bundle.Parse(message) == nil {
			require.Equal(t, message, bundle.Append(nil))
		}
		if frames, err := ParseFrameRange(message); err == nil {
			encoded := frames.Encode()
			require.Equal(t, message, encoded[:])
		}
	})
}
