package storage

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
)

func TestOperationReturnsAfterACompactionHasFoundCorruption(t *testing.T) {
	directory := t.TempDir()
	openAndAddTable := func() *Database {
		options := &pebble.Options{DisableAutomaticCompactions: true}
		database, err := OpenDatabase(vfs.Default, directory, options, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, database.Set([]byte("a"), nil, pebble.Sync))
		require.NoError(t, database.Flush())
		return database
	}
	require.NoError(t, openAndAddTable().Close())
	tables, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))

	database, finished := openAndAddTable(), make(chan error, 1)
	go func() { finished <- database.Compact(t.Context(), []byte("a"), []byte("b"), false) }()
	require.Eventually(t, func() bool { return database.GetFailure() != nil }, time.Minute, 10*time.Millisecond)
	knownissue.ExpectFailure(t, "compaction-1", func(t knownissue.T) {
		select {
		case err := <-finished:
			require.Error(t, err)
		case <-time.After(2 * time.Second):
			t.Error("Compact does not return, and holds the store's mutex")
		}
	})
}
