package location

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

func FuzzDecodeLocations(f *testing.F) {
	encoded, err := proto.Marshal(&wire.Locations{FormatVersion: formatVersion, Groups: []*wire.GroupLocation{{}}})
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		groups, _ := decodeLocations(encoded)
		require.False(t, slices.Contains(groups, nil))
	})
}
