package storage

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openDamagedDatabase returns a store with two overlapping tables, of which the older is damaged.
func openDamagedDatabase(t *testing.T, options *pebble.Options) *Database {
	directory := t.TempDir()
	openAndAddTable := func(options *pebble.Options) *Database {
		database, err := OpenDatabase(vfs.Default, directory, options, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, database.Set([]byte("a"), nil, pebble.Sync))
		_, err = database.AsyncFlush()
		require.NoError(t, err)
		return database
	}
	intact := openAndAddTable(&pebble.Options{DisableAutomaticCompactions: true})
	require.NoError(t, intact.Flush())
	require.NoError(t, intact.Close())
	tables, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[0] ^= 1
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))
	return openAndAddTable(options)
}

func awaitResult(t *testing.T, operation func() error) error {
	finished := make(chan error, 1)
	go func() { finished <- operation() }()
	select {
	case err := <-finished:
		return err
	case <-time.After(20 * time.Second):
		require.FailNow(t, "the operation does not return")
		return nil
	}
}

func TestOperationReturnsAfterACompactionHasFoundCorruption(t *testing.T) {
	database := openDamagedDatabase(t, &pebble.Options{DisableAutomaticCompactions: true})
	require.NoError(t, database.Flush())
	require.Error(t, awaitResult(t, func() error { return database.Compact(t.Context(), []byte("a"), []byte("b"), false) }))
	require.ErrorContains(t, database.GetFailure(), "checksum")
	require.NoError(t, awaitResult(t, database.Close))
}

func TestCompactionOfADamagedTableIsNotRepeated(t *testing.T) {
	database := openDamagedDatabase(t, &pebble.Options{})
	require.Eventually(t, func() bool { return database.GetFailure() != nil }, time.Minute, 10*time.Millisecond)
	require.Eventually(t, func() bool { return database.Metrics().Compact.NumInProgress == 0 }, 20*time.Second, 10*time.Millisecond)
	time.Sleep(3 * exhaustionRetryInterval)
	require.EqualValues(t, 1, database.Metrics().Compact.FailedCount)
	require.NoError(t, awaitResult(t, database.Close))
}

func TestWriteThatWaitsForTheCompactionOfADamagedTableReturns(t *testing.T) {
	database := openDamagedDatabase(t, &pebble.Options{L0CompactionThreshold: 2, L0StopWritesThreshold: 2})
	require.Eventually(t, func() bool { return database.GetFailure() != nil }, time.Minute, 10*time.Millisecond)
	// These writes stand for those that began before the failure. Their flushes exceed the threshold.
	for range 3 {
		require.NoError(t, awaitResult(t, func() error {
			return errors.Join(database.Set([]byte("a"), nil, pebble.NoSync), database.Flush())
		}))
	}
	require.ErrorContains(t, awaitResult(t, database.WaitForCompactions), "checksum")
	require.NoError(t, awaitResult(t, database.Close))
}

func TestCompactionsKeepUpWithoutATimer(t *testing.T) {
	options := &pebble.Options{L0CompactionThreshold: 1, L0StopWritesThreshold: 2}
	database, err := OpenDatabase(vfs.NewMem(), "store", options, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	// A write blocks while two flushes await their compaction.
	require.NoError(t, awaitResult(t, func() (err error) {
		for index := 0; index < 300 && err == nil; index++ {
			err = errors.Join(database.WaitForCompactions(), database.Set([]byte("a"), []byte{byte(index)}, pebble.NoSync), database.Flush())
		}
		return err
	}))
	require.Greater(t, database.Metrics().Compact.Count, int64(100))
	require.NoError(t, awaitResult(t, database.Close))
}
