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

func TestBackupWithoutAnyAuditLogWritesItsRanges(t *testing.T) {
	s := startOperatorShell(t)
	for _, faulty := range s.cluster.Servers() {
		require.NoError(t, faulty.Stop(t.Context()))
		path := filepath.Join(faulty.DataDirectory, "audit")
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, faulty.Start())
		require.NoError(t, faulty.WaitUntilReady(t.Context()))
	}
	assert.Contains(t, s.runCommand(2, "backup file.backup"), "audit log is incomplete")
	assert.FileExists(t, filepath.Join(s.directory, "file.backup.partial"))
}

func TestRestoreNamesTheSettingsThatItKeeps(t *testing.T) {
	s := startOperatorShell(t)
	for _, commandLine := range []string{"recording retention 90d", "call-policy off", "backup file.backup"} {
		s.runCommand(0, commandLine)
	}
	assert.NotContains(t, s.runCommand(0, "restore --overwrite file.backup"), "Settings")
	s.runCommand(0, "recording retention off")
	s.runCommand(0, "call-policy anyone")
	output := s.runCommand(0, "restore --overwrite file.backup")
	assert.Regexp(t, "retention is off.*recording retention 90d", output)
	assert.Regexp(t, "call policy is anyone.*call-policy off", output)
}

func TestRestoreRefusesToRevokeTheServersOrTheOperatorOfItsTarget(t *testing.T) {
	standby, source := startOperatorShell(t), startOperatorShell(t)
	removed := source.cluster.Servers()[2]
	removed.Kill()
	source.runCommand(0, "remove-server "+removed.Name)
	source.runCommand(0, "authority renew-operator"+source.getOverlayFlag())
	path := filepath.Join(source.directory, "file.backup")
	source.runCommand(0, "backup "+path+" --credentials "+source.cluster.Deployment.GetOperatorPath())

	standby.runCommand(0, "group create later")
	output := standby.runCommand(2, "restore --overwrite "+path)
	assert.Regexp(t, "(?s)nothing was changed.*renew-server "+removed.Name+".*renew-operator", output)
	standby.runCommand(0, "member list later")
}
