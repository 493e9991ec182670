package roster

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

func TestCodeFileContinuesAfterAnInterruptedWrite(t *testing.T) {
	content := codeFileHeader + "alice,CODE-1,2030-01-02T00:00:00Z\n"
	for size := range len(content) - 1 {
		file := CodeFile{Path: filepath.Join(t.TempDir(), "codes.csv")}
		require.NoError(t, os.WriteFile(file.Path, []byte(content[:size]), 0o600))
		_, err := file.ReadCodes()
		require.NoError(t, err)
		require.NoError(t, file.appendRecords([][]string{{"Bob Ray", "CODE-2", "2030-01-03T00:00:00Z"}}))
		codes, err := file.ReadCodes()
		require.NoError(t, err)
		assert.Equal(t, map[string]Code{"Bob Ray": {"CODE-2", "2030-01-03T00:00:00Z"}}, codes)
	}
}

func TestOnlyTheLatestUnexpiredCodeIsUsable(t *testing.T) {
	for _, lifetime := range []time.Duration{time.Hour, -time.Hour} {
		handset := directory.HandsetInfo{CodeExpiresAt: time.Now().Add(lifetime)}
		assert.Equal(t, lifetime > 0, Code{"CODE", handset.CodeExpiresAt.Format(time.RFC3339)}.IsUsable(handset))
		assert.False(t, Code{"CODE", handset.CodeExpiresAt.Add(-time.Minute).Format(time.RFC3339)}.IsUsable(handset))
	}
}

func TestCodeFileKeepsALastRowWithoutALineBreak(t *testing.T) {
	file := CodeFile{Path: filepath.Join(t.TempDir(), "codes.csv")}
	require.NoError(t, os.WriteFile(file.Path, []byte(codeFileHeader+"alice,CODE-1,2030-01-02T00:00:00Z"), 0o600))
	expected := map[string]Code{"alice": {"CODE-1", "2030-01-02T00:00:00Z"}}
	codes, err := file.ReadCodes()
	require.NoError(t, err)
	assert.Equal(t, expected, codes)

	require.NoError(t, file.appendRecords([][]string{{"bob", "CODE-2", "2030-01-03T00:00:00Z"}}))
	expected["bob"] = Code{"CODE-2", "2030-01-03T00:00:00Z"}
	codes, err = file.ReadCodes()
	require.NoError(t, err)
	assert.Equal(t, expected, codes)
}
