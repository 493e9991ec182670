package archive

import (
	"slices"

	"ringtalk/internal/base/wire"
)

func (t *transaction) setAwaitedPeers(peers []wire.ID) {
	change := Change{Key: []byte{awaitedPrefix}}
	for _, peer := range peers {
		change.Value = append(change.Value, peer[:]...)
	}
	t.changes = append(t.changes, change)
}

// ListAwaitedPeers returns the AwaitedPeers of the latest write with ActionSetAwaitedPeers.
func (a *Archive) ListAwaitedPeers() (peers []wire.ID, err error) {
	value, err := a.volume.Get([]byte{awaitedPrefix})
	for encoded := range slices.Chunk(value, wire.IDSize) {
		peers = append(peers, wire.ParseID(encoded))
	}
	return peers, err
}
