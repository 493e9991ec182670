package wire

import "encoding/binary"

// The sizes in bytes that a SharedBatch adds to its Batch.
const (
	SharedBatchHeaderSize = 2
	SharingIndexSize      = 4
)

// SharedBatch is one batch for several handsets that have the same Subscribe.SharingKey. Its big-endian layout is:
//
//	recipient_count[2] per recipient: sharing_index[4] batch
type SharedBatch struct {
	// Recipients has the Subscribe.SharingIndex of each handset that may play Batch.
	Recipients []uint32
	// Batch is an encoded FrameBatch.
	Batch []byte
}

// Append appends the encoding of b to buffer.
func (b *SharedBatch) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(b.Recipients)))
	for _, recipient := range b.Recipients {
		buffer = binary.BigEndian.AppendUint32(buffer, recipient)
	}
	return append(buffer, b.Batch...)
}

// Parse decodes message into b, reusing b.Recipients. Batch aliases message.
func (b *SharedBatch) Parse(message []byte) error {
	if len(message) < SharedBatchHeaderSize {
		return ErrMalformedMedia
	}
	batchOffset := SharedBatchHeaderSize + SharingIndexSize*int(binary.BigEndian.Uint16(message))
	if len(message) < batchOffset {
		return ErrMalformedMedia
	}
	b.Recipients, b.Batch = b.Recipients[:0], message[batchOffset:]
	for offset := SharedBatchHeaderSize; offset < batchOffset; offset += SharingIndexSize {
		b.Recipients = append(b.Recipients, binary.BigEndian.Uint32(message[offset:]))
	}
	return nil
}
