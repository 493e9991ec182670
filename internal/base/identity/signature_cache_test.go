package identity

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachedSignatureCoversOnlyItsOwnKeyAndMessage(t *testing.T) {
	key, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	otherKey, _, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	message := []byte("certificate")
	signature := ed25519.Sign(privateKey, message)
	for range 2 {
		require.True(t, verifyCached(key, message, signature))
		require.False(t, verifyCached(otherKey, message, signature))
		require.False(t, verifyCached(key, message[1:], signature))
		require.False(t, verifyCached(key, message[1:], slices.Concat(signature, message[:1])))
	}
}
