package storage

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Pebble reads a value that is stored apart from its key only on demand, so the iterator is valid until then.
func TestScanVisitsNoValueThatCannotBeRead(t *testing.T) {
	directory := t.TempDir()
	options := &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation, Logger: pebbleLogger{
		&guardedFS{FS: vfs.Default, logger: slog.New(slog.DiscardHandler)},
	}}
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1, MaxBlobReferenceDepth: 1}
	}
	database, err := pebble.Open(directory, options)
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, database.Set([]byte("a"), bytes.Repeat([]byte("value"), 100), pebble.Sync))
	require.NoError(t, database.Flush())
	blobs, _ := filepath.Glob(filepath.Join(directory, "*.blob"))
	require.Len(t, blobs, 1)
	content, err := os.ReadFile(blobs[0])
	require.NoError(t, err)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(blobs[0], content, 0o600))

	disk, visitCount := &PebbleDisk{database: database}, 0
	require.Error(t, disk.Scan(Bounds{Upper: []byte("b")}, func(_, _ []byte) bool { visitCount++; return true }))
	require.Error(t, disk.visitAll(func(_, _ []byte) error { visitCount++; return nil }))
	require.Zero(t, visitCount)
}
