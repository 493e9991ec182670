package client_test

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
)

func TestMalformedCredentialsAreRefused(t *testing.T) {
	config := createOfflineConfig(t)
	running, err := client.Connect(config)
	require.NoError(t, err)
	defer running.Close()
	certificate, privateKey, authorityKeys := config.Credentials.Certificate, config.Credentials.PrivateKey, config.Credentials.AuthorityKeys
	for _, credentials := range []*client.Credentials{
		{Certificate: certificate, PrivateKey: createOfflineConfig(t).Credentials.PrivateKey, AuthorityKeys: authorityKeys},
		{Certificate: certificate, PrivateKey: privateKey, AuthorityKeys: []ed25519.PublicKey{{1}}},
		{Certificate: certificate, PrivateKey: privateKey},
		{Certificate: certificate, AuthorityKeys: authorityKeys},
		{},
		nil,
	} {
		config.Credentials = credentials
		_, err := client.Connect(config)
		require.ErrorIs(t, err, client.ErrInvalidConfig)
		_, err = client.Renew(t.Context(), client.EnrollmentConfig{URLs: []string{"http://" + config.Servers[0]}}, credentials)
		require.ErrorIs(t, err, client.ErrInvalidConfig)
		require.ErrorIs(t, credentials.Save(filepath.Join(t.TempDir(), "credentials")), client.ErrInvalidConfig)
		running.SetCredentials(credentials)
		require.NoError(t, running.Join(testGroup))
	}
}
