package subscription

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const testTime = clock.Time(time.Hour)

func buildBatch(token uint64, first uint32, frameCount, payloadSize int) *wire.FrameBatch {
	batch := &wire.FrameBatch{Token: token, FirstSequence: first, Talker: make([]byte, 128)}
	for range frameCount {
		batch.Frames = append(batch.Frames, wire.Frame{Capture: testTime, Expiry: testTime.Add(time.Second), Payload: make([]byte, payloadSize)})
	}
	return batch
}

func TestBufferDeduplicatesPerOrigin(t *testing.T) {
	var buffer Buffer
	require.Equal(t, Insertion{true, false, Span{0, 2}, Span{0, 2}}, buffer.Insert(testTime, buildBatch(7, 0, 2, 1), FromParent))
	require.Equal(t, Insertion{}, buffer.Insert(testTime, buildBatch(7, 0, 2, 1), FromParent))
	require.Equal(t, Insertion{false, false, Span{2, 3}, Span{0, 3}}, buffer.Insert(testTime, buildBatch(7, 0, 3, 1), FromTalker))
}

func TestHigherTokenDiscardsLowerToken(t *testing.T) {
	var buffer Buffer
	buffer.Insert(testTime, buildBatch(7, 0, 5, 1), FromParent)
	buffer.Insert(testTime, buildBatch(8, 3, 1, 1), FromParent)
	require.Equal(t, Insertion{}, buffer.Insert(testTime, buildBatch(7, 5, 1, 1), FromParent))
	require.EqualValues(t, 3, buffer.FindPlayable(testTime, 0).Sequence)
}

func TestBufferLimitsFrameRate(t *testing.T) {
	var buffer Buffer
	require.Equal(t, Span{0, slotCount}, buffer.Insert(testTime, buildBatch(7, 0, 100, 1), FromTalker).New)
}

func TestEncodeSpanSplitsAtHolesAndAtDatagramSize(t *testing.T) {
	var buffer Buffer
	buffer.Insert(testTime, buildBatch(7, 0, 3, 1), FromTalker)
	last := buildBatch(7, 4, 2, wire.MaxFramePayloadSize)
	last.Flags = wire.BatchEndsBurst
	buffer.Insert(testTime, last, FromTalker)

	var spans []Span
	var parsed wire.FrameBatch
	new(Codec).EncodeSpan(testTime, &buffer, SpanFrom(1), EncodeOptions{}, func(message []byte) {
		require.LessOrEqual(t, len(message)+wire.MaxRelayBundleOverhead, transport.MaxUnfragmentedSize)
		require.NoError(t, parsed.Parse(message))
		spans = append(spans, Span{parsed.FirstSequence, parsed.EndSequence()})
	})
	require.Equal(t, []Span{{1, 3}, {4, 5}, {5, 6}}, spans)
	require.Equal(t, wire.BatchEndsBurst, parsed.Flags)
}

func TestForwardingDoesNotAllocate(t *testing.T) {
	var buffer Buffer
	var codec Codec
	batch := buildBatch(0, 0, 3, 60)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		batch.Token++
		codec.EncodeSpan(testTime, &buffer, buffer.Insert(testTime, batch, FromTalker).New, EncodeOptions{}, func([]byte) {})
	}))
}

func TestCopyWithLaterExpiryReplacesFrame(t *testing.T) {
	var buffer Buffer
	shortened := buildBatch(7, 0, 1, 1)
	shortened.Frames[0].Expiry = testTime.Add(100 * time.Millisecond)
	buffer.Insert(testTime, shortened, FromParent)
	require.Equal(t, Span{0, 1}, buffer.Insert(testTime, buildBatch(7, 0, 1, 1), FromParent).New)
	require.Equal(t, Insertion{}, buffer.Insert(testTime, shortened, FromParent))
	require.NotNil(t, buffer.FindPlayable(testTime.Add(300*time.Millisecond), 0))
}
