package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/server/datadirectory"
)

func TestRunOfAnEarlierReleaseInvalidatesTheConfirmations(t *testing.T) {
	for version, expected := range map[wire.ProtocolVersion]string{wire.ProtocolVersion2: "", wire.ProtocolVersion3: "peers"} {
		s := &server{keys: &keyring{credentials: &identity.Credentials{}}}
		s.keys.credentials.Name, s.confirmationsMarker.Path = "south-1", filepath.Join(t.TempDir(), "confirmations")
		require.NoError(t, os.WriteFile(s.confirmationsMarker.Path, []byte("peers"), 0o600))
		require.NoError(t, s.discardOutdatedConfirmations([]datadirectory.Member{
			{Name: "north-1", BootID: uint64(wire.ProtocolVersion3) << 1}, {Name: "south-1", BootID: uint64(version) << 1},
		}))
		content, _ := os.ReadFile(s.confirmationsMarker.Path) // A missing file confirms nothing.
		require.Equal(t, expected, string(content))
	}
}
