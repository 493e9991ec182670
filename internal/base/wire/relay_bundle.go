package wire

// KindRelayIntroduction is a RelayIntroduction, from a server to a relay.
const KindRelayIntroduction Kind = 184

const (
	// MaxRelayChildren is the most listeners that one relay serves.
	MaxRelayChildren = 8
	// MaxRelayBundleOverhead is the most that a RelayBundle adds to its batch, in bytes.
	MaxRelayBundleOverhead = 1 + MaxRelayChildren*childTagSize

	childTagSize = IDSize + 16
)

// ChildTag authenticates a batch for one child of a relay. The key belongs to the session between
// the child and the server, so the relay cannot compute a tag.
type ChildTag struct {
	Child ID
	Tag   [16]byte
}

// RelayBundle is an encoded FrameBatch with a tag for each child that should receive it:
//
//	tag_count[1] (child[16] tag[16])... batch
type RelayBundle struct {
	Tags  []ChildTag
	Batch []byte
}

// Append appends the encoded bundle to buffer.
func (b *RelayBundle) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(len(b.Tags)))
	for _, tag := range b.Tags {
		buffer = append(append(buffer, tag.Child[:]...), tag.Tag[:]...)
	}
	return append(buffer, b.Batch...)
}

// Parse decodes message into b, reusing b.Tags. Batch aliases message.
func (b *RelayBundle) Parse(message []byte) error {
	if len(message) == 0 || message[0] > MaxRelayChildren || len(message) <= int(message[0])*childTagSize {
		return ErrMalformedMedia
	}
	b.Tags, b.Batch = b.Tags[:0], message[1:]
	for range message[0] {
		b.Tags = append(b.Tags, ChildTag{Child: ID(b.Batch), Tag: [16]byte(b.Batch[IDSize:])})
		b.Batch = b.Batch[childTagSize:]
	}
	return nil
}
