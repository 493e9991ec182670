// Package wire defines the identifiers and message formats that nodes exchange and store.
// Control messages are Protocol Buffers; media messages have fixed binary layouts.
package wire

//go:generate sh -c "protoc --go_out=. --go_opt=paths=source_relative *.proto"

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math/bits"
	"slices"
)

// IDSize is the length of an ID in bytes.
const IDSize = 16

// ID is a position on the ring: a Node-ID or a Resource-ID. The zero ID means "none".
type ID [IDSize]byte

// RangeID is the index of one of the equal arcs into which the ring is cut, or names a pinned range.
type RangeID uint32

// ServerID returns the Node-ID of the server with the given name.
func ServerID(name string) ID { return HashID("server", name) }

// HandsetID returns the Node-ID of the named handset, which is also the Resource-ID of its record.
func HandsetID(name string) ID { return HashID("handset", name) }

// GroupID returns the Resource-ID of the group with the given name.
func GroupID(name string) ID {
	if _, isFallback := ParseFallbackGroup(name); isFallback {
		return getFallbackGroupID(name)
	}
	if IsCallGroup(name) {
		return getCallID(name)
	}
	return HashID("group", name)
}

// HashID maps a name within a namespace to a ring position.
func HashID(namespace, name string) ID {
	digest := sha256.Sum256([]byte(namespace + "\x00" + name))
	return ID(digest[:IDSize])
}

// ParseID converts a Protocol Buffers field. It returns the zero ID if the length is not IDSize.
func ParseID(field []byte) ID {
	if len(field) != IDSize {
		return ID{}
	}
	return ID(field)
}

// IsZero reports whether id is the zero ID.
func (id ID) IsZero() bool { return id == ID{} }

// Bytes returns a copy of id for a Protocol Buffers field.
func (id ID) Bytes() []byte { return id[:] }

// ComputeProcessTag returns a short name for one start of the server id, which tells a few processes apart.
func ComputeProcessTag(id ID, bootID uint64) uint32 {
	return binary.BigEndian.Uint32(id[:]) ^ uint32(bootID) ^ uint32(bootID>>32)
}

// Compare orders IDs by ring position.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// String returns id in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Range returns the range that contains id on a ring of rangeCount ranges, or the pinned range of a fallback group.
func (id ID) Range(rangeCount int) RangeID {
	if id.IsFallbackGroup() {
		return id.getPinnedRange()
	}
	index, _ := bits.Mul64(binary.BigEndian.Uint64(id[:]), uint64(rangeCount))
	return RangeID(index)
}

// SortedIDs returns the keys of table in ring order, for deterministic iteration.
func SortedIDs[V any](table map[ID]V) []ID {
	return slices.SortedFunc(maps.Keys(table), ID.Compare)
}
