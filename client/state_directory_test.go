package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestTemporaryStateDirectoryMustBePrivate(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	directory := filepath.Join(os.TempDir(), fmt.Sprint("ringtalk-", os.Getuid()))
	file := client.AlarmFile(filepath.Join(directory, "alarms"))
	require.NoError(t, file.Save([]byte("state")))

	require.NoError(t, os.Chmod(directory, 0o777))
	_, err := file.Load()
	require.ErrorContains(t, err, "STATE_DIRECTORY")
	require.ErrorContains(t, file.Save(nil), "STATE_DIRECTORY")

	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Symlink(t.TempDir(), directory))
	require.ErrorContains(t, file.Save(nil), "STATE_DIRECTORY")
}
