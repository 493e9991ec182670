package identity_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
)

func TestOnlySharesOfTwoHoldersAndOneEpochGiveTheKey(t *testing.T) {
	north, south := wire.HashID("site", "north"), wire.HashID("site", "south")
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	for range 3 {
		text := authority.DeriveShare(north, 7).Marshal()
		_, err := identity.ParseAuthority(text)
		require.ErrorIs(t, err, identity.ErrOnlyShare)
		share, err := identity.ParseShare(text)
		require.NoError(t, err)
		for _, pair := range [][]*identity.Share{{share, authority.DeriveShare(south, 7)}, {authority.DeriveShare(south, 7), share}} {
			combined, err := pair[0].Combine(pair[1])
			require.NoError(t, err)
			assert.Equal(t, authority.Marshal(), combined.Marshal())
		}
		next, err := authority.AdvanceRotation(rand.Reader)
		require.NoError(t, err)
		for _, other := range []*identity.Share{share, authority.DeriveShare(south, 8), next.DeriveShare(south, 7)} {
			_, err := share.Combine(other)
			assert.Error(t, err)
		}
		authority = next
	}
}
