package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/testing/clustertest"
)

func TestDamagedRecordingIndexIsReportedAndTheDrainEnds(t *testing.T) {
	const groupCount = 100
	s := startOperatorShell(t)
	events := make(chan client.Event, 100*groupCount)
	for index := range groupCount {
		name := fmt.Sprint("crew-", index)
		require.NoError(t, s.cluster.PutGroup(t.Context(), name, name))
	}
	storedCount := 0
	for index := range groupCount {
		name, ownEvents := fmt.Sprint("crew-", index), make(chan client.Event, 100)
		handset := s.connectHandset(name, func(event client.Event) {
			events <- event
			ownEvents <- event
		})
		require.NoError(t, handset.Join(name))
		clustertest.AcquireFloor(t, handset, name, ownEvents)
		require.NoError(t, handset.SendFrame(name, []byte(name)))
		handset.Release(name)
	}
	s.waitUntil("the bursts are stored", func() bool {
		for len(events) > 0 {
			if (<-events).Type == client.EventBurstStored {
				storedCount++
			}
		}
		return storedCount >= groupCount
	})
	damaged := s.cluster.Servers()[0]
	// A start turns the index's log into a table. After the next start, a compaction may find the damage before the drain does.
	index := filepath.Join(damaged.DataDirectory, "recordings", "index")
	require.NoError(t, damaged.Stop(t.Context()))
	require.NoError(t, damaged.Start())
	require.NoError(t, damaged.WaitUntilReady(t.Context()))
	require.NoError(t, damaged.Stop(t.Context()))
	table := filepath.Join(index, findLargestFile(t, index, "*.sst").Name())
	content, err := os.ReadFile(table)
	require.NoError(t, err)
	// The first block has burst records, which the drain reads. The middle third may have only search keys.
	content[0] ^= 1
	for offset := len(content) / 3; offset < 2*len(content)/3; offset += 256 {
		content[offset] ^= 1
	}
	require.NoError(t, os.WriteFile(table, content, 0o600))
	require.NoError(t, damaged.Start())
	s.waitUntil("the server answers", func() bool {
		_, err := damaged.Admin.GetServerStatus(t.Context(), damaged.Name)
		return err == nil
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, damaged.Admin.DrainServer(ctx, damaged.Name, nil))
	status, err := damaged.Admin.GetServerStatus(ctx, damaged.Name)
	require.NoError(t, err)
	require.Contains(t, status.StoreFaults["recordings"], "checksum")
}

func findLargestFile(t *testing.T, directory, pattern string) (largest os.FileInfo) {
	paths, _ := filepath.Glob(filepath.Join(directory, pattern))
	require.NotEmpty(t, paths, pattern)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if largest == nil || info.Size() > largest.Size() {
			largest = info
		}
	}
	return largest
}
