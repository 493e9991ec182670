package archive

import (
	"cmp"
	"encoding/binary"
	"slices"

	"ringtalk/internal/base/wire"
)

// AwaitedPeers describes the records that the index may lack.
type AwaitedPeers struct {
	// IDs has the servers that must restore lost copies. It is complete within the volume's lineage Lineage,
	// which is zero in an empty index and in that of an earlier release.
	IDs     []wire.ID
	Lineage uint64
	// FailedVersions has the record versions of the failed peers. While such a record is current, even an old copy
	// of the index has all that it shares with that peer.
	FailedVersions map[wire.ID]uint64
	// IsErased says that IDs follow from an empty or old volume, and not merely from a reboot or from damage.
	IsErased bool
}

func encodeIDs(ids []wire.ID) (encoded []byte) {
	for _, id := range ids {
		encoded = append(encoded, id[:]...)
	}
	return encoded
}

func decodeIDs(encoded []byte) (ids []wire.ID) {
	for id := range slices.Chunk(encoded, wire.IDSize) {
		ids = append(ids, wire.ParseID(id))
	}
	return ids
}

func (t *transaction) setAwaitedPeers(peers AwaitedPeers) {
	awaited, failed := Change{[]byte{awaitedPrefix}, encodeIDs(peers.IDs)}, Change{Key: []byte{failedPrefix}}
	for _, peer := range wire.SortedIDs(peers.FailedVersions) {
		failed.Value = binary.BigEndian.AppendUint64(append(failed.Value, peer[:]...), peers.FailedVersions[peer])
	}
	erased := Change{Key: []byte{erasedPrefix}}
	if peers.IsErased {
		erased.Value = []byte{1}
	}
	t.changes = append(t.changes, awaited, failed, erased, Change{[]byte{lineagePrefix}, encodeNumber(peers.Lineage)})
}

// ListAwaitedPeers returns the argument of the latest write with ActionSetAwaitedPeers.
func (a *Archive) ListAwaitedPeers() (AwaitedPeers, error) {
	peers := AwaitedPeers{FailedVersions: map[wire.ID]uint64{}}
	lineage, lineageErr := a.volume.Get([]byte{lineagePrefix})
	_, _ = binary.Decode(lineage, binary.BigEndian, &peers.Lineage) // An absent value is zero.
	awaited, awaitedErr := a.volume.Get([]byte{awaitedPrefix})
	peers.IDs = decodeIDs(awaited)
	const entrySize = wire.IDSize + numberSize
	failed, failedErr := a.volume.Get([]byte{failedPrefix})
	for ; len(failed) >= entrySize; failed = failed[entrySize:] {
		peers.FailedVersions[wire.ParseID(failed[:wire.IDSize])] = binary.BigEndian.Uint64(failed[wire.IDSize:])
	}
	erased, erasedErr := a.volume.Get([]byte{erasedPrefix})
	peers.IsErased = len(erased) > 0
	return peers, cmp.Or(awaitedErr, lineageErr, failedErr, erasedErr)
}
