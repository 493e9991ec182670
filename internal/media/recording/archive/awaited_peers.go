package archive

import (
	"cmp"
	"encoding/binary"
	"slices"

	"ringtalk/internal/base/wire"
)

func (t *transaction) setAwaitedPeers(peers []wire.ID, lineage uint64) {
	change := Change{Key: []byte{awaitedPrefix}}
	for _, peer := range peers {
		change.Value = append(change.Value, peer[:]...)
	}
	t.changes = append(t.changes, change, Change{[]byte{lineagePrefix}, encodeNumber(lineage)})
}

// ListAwaitedPeers returns the AwaitedPeers and Lineage of the latest write with ActionSetAwaitedPeers.
func (a *Archive) ListAwaitedPeers() (peers []wire.ID, lineage uint64, err error) {
	encodedLineage, lineageErr := a.volume.Get([]byte{lineagePrefix})
	_, _ = binary.Decode(encodedLineage, binary.BigEndian, &lineage) // An absent value is zero.
	value, err := a.volume.Get([]byte{awaitedPrefix})
	for encoded := range slices.Chunk(value, wire.IDSize) {
		peers = append(peers, wire.ParseID(encoded))
	}
	return peers, lineage, cmp.Or(err, lineageErr)
}
