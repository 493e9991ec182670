package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBackupFromAPartialViewFailsAndKeepsTheEarlierFile(t *testing.T) {
	s := startOperatorShell(t)
	s.runCommand(0, "group create north alice")
	s.runCommand(0, "backup file.backup")
	complete, err := os.ReadFile(filepath.Join(s.directory, "file.backup"))
	require.NoError(t, err)
	for _, faulty := range s.cluster.Servers()[:2] {
		require.NoError(t, faulty.Stop(t.Context()))
		path := filepath.Join(faulty.DataDirectory, "audit")
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, faulty.Start())
		require.NoError(t, faulty.WaitUntilReady(t.Context()))
	}

	assert.Contains(t, s.runCommand(2, "backup file.backup"), "file.backup.partial")
	kept, err := os.ReadFile(filepath.Join(s.directory, "file.backup"))
	require.NoError(t, err)
	assert.Equal(t, complete, kept)
	assert.FileExists(t, filepath.Join(s.directory, "file.backup.partial"))
}
