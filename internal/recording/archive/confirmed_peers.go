package archive

import (
	"os"
	"slices"

	"ringtalk/internal/base/wire"
)

func mergeIDs(first, second []wire.ID) []wire.ID {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(first, second)), wire.ID.Compare))
}

// MergeConfirmedPeers implements Volume. After an error of the file, the peers confirm again.
func (v *DiskVolume) MergeConfirmedPeers(peers []wire.ID) []wire.ID {
	encoded, _ := os.ReadFile(v.config.Confirmations.Path)
	stored := decodeIDs(encoded)
	if peers = mergeIDs(stored, peers); len(peers) > len(stored) {
		v.areConfirmationsCleared = false
		_ = v.config.Confirmations.Replace(encodeIDs(peers))
	}
	return peers
}

func (v *DiskVolume) clearConfirmedPeers() error {
	if !v.areConfirmationsCleared {
		if err := v.config.Confirmations.Remove(); err != nil {
			return err
		}
	}
	v.areConfirmationsCleared = true
	return nil
}

// MergeConfirmedPeers implements Volume.
func (v *MemoryVolume) MergeConfirmedPeers(peers []wire.ID) []wire.ID {
	v.confirmedPeers = mergeIDs(v.confirmedPeers, peers)
	return v.confirmedPeers
}
