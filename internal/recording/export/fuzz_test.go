package export

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzManifest(f *testing.F) {
	f.Add([]byte(`{"group":"north","token":1,"file":"north/1.opus"}` + "\n" + `{"token":2,"file":"../2.opus"}`))
	f.Fuzz(func(t *testing.T, manifest []byte) {
		path := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(path, manifestName), manifest, 0o600))
		directory, err := openOutputDirectory(t.Context(), path)
		require.NoError(t, err)
		defer directory.manifest.Close()
		for _, saved := range directory.items {
			require.True(t, filepath.IsLocal(saved.File))
		}
	})
}
