package archive

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/storage"
)

func TestOldCopyOfAVolumeHasANewLineage(t *testing.T) {
	directory, oldCopy, marker := t.TempDir(), t.TempDir(), storage.Marker{Path: filepath.Join(t.TempDir(), "marker")}
	openAndWrite := func(directory string, token uint64) (lineage uint64) {
		volume := NewDiskVolume(DiskConfig{Directory: directory, MinFreeBytes: 1, Marker: marker, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, volume.Open())
		requireWrite(t, New(volume), newWrite("north", "ada", token))
		require.NoError(t, volume.Close())
		return volume.Lineage()
	}
	lineage := openAndWrite(directory, 1)
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
	require.Equal(t, lineage, openAndWrite(directory, 2))
	require.NotEqual(t, lineage, openAndWrite(oldCopy, 3))
}

func TestConfirmedPeersOutlastARestartUntilTheVolumeOpens(t *testing.T) {
	marker := storage.Marker{Path: filepath.Join(t.TempDir(), "confirmations"), IsDurable: true}
	config := DiskConfig{Directory: t.TempDir(), Confirmations: marker}
	for _, added := range [][]wire.ID{{partner}, nil} {
		volume := NewDiskVolume(config)
		require.Equal(t, []wire.ID{partner}, volume.MergeConfirmedPeers(added))
		require.NoError(t, volume.Close())
	}
	require.Empty(t, openVolume(t, config).MergeConfirmedPeers(nil))
}
