package server

import (
	"bufio"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/server/serverconfig"
)

// writeKeyFiles returns a configuration whose certificate was issued age ago.
func writeKeyFiles(t *testing.T, age time.Duration) serverconfig.Config {
	directory := t.TempDir()
	config := serverconfig.Config{CredentialsFile: filepath.Join(directory, "credentials"), AuthorityFile: filepath.Join(directory, "authority")}
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	credentials, err := authority.Issue(rand.Reader, time.Now().Add(-age), identity.Request{Name: "north-1", Kind: identity.KindServer})
	require.NoError(t, err)
	require.NoError(t, authority.Save(config.AuthorityFile))
	require.NoError(t, credentials.Save(config.CredentialsFile))
	return config
}

func TestCertificateIsRenewedInLastThirdOfValidity(t *testing.T) {
	for percent, isRenewalExpected := range map[time.Duration]bool{60: false, 70: true, 150: true} {
		config := writeKeyFiles(t, identity.DefaultLifetime/100*percent)
		keys, err := loadKeyring(config)
		require.NoError(t, err)
		stored, err := identity.LoadCredentials(config.CredentialsFile)
		require.NoError(t, err)
		assert.Equal(t, stored.Identity, keys.credentials.Identity)
		assert.Equal(t, isRenewalExpected, time.Since(stored.IssuedAt) < time.Hour)
	}
}

func TestExpiredCertificateWithoutAuthorityIsNamedWithItsDate(t *testing.T) {
	config := writeKeyFiles(t, 2*identity.DefaultLifetime)
	config.AuthorityFile = ""
	err := CheckFiles(config)
	require.ErrorIs(t, err, identity.ErrExpired)
	assert.Regexp(t, `north-1.*\d{4}-\d\d-\d\d`, err.Error())
}

func TestInvalidReplacementKeepsPreviousCredentials(t *testing.T) {
	config, foreign := writeKeyFiles(t, 0), writeKeyFiles(t, 0)
	keys, err := loadKeyring(config)
	require.NoError(t, err)
	expected := append(keys.credentials.Marshal(), keys.authority.Marshal()...)
	require.NoError(t, os.Rename(foreign.AuthorityFile, config.AuthorityFile))
	assert.ErrorContains(t, keys.reloadCredentials(time.Now()), "another overlay")
	require.NoError(t, os.Rename(foreign.CredentialsFile, config.CredentialsFile))
	assert.ErrorContains(t, keys.reloadCredentials(time.Now()), "not to this server")
	require.NoError(t, os.Truncate(config.CredentialsFile, 100))
	assert.Error(t, keys.reloadCredentials(time.Now()))
	assert.Equal(t, expected, append(keys.credentials.Marshal(), keys.authority.Marshal()...))
}

func TestBlockedLogOutputDoesNotBlockTheCaller(t *testing.T) {
	reader, writer := io.Pipe()
	logger, closeLogger := NewLogger(serverconfig.Options{}, writer)
	defer closeLogger()
	defer reader.Close()
	for range 2 * maxQueuedLogRecords {
		logger.Info("record")
	}
	isReported, err := regexp.MatchReader("log records were dropped", bufio.NewReader(reader))
	require.NoError(t, err)
	assert.True(t, isReported)
}
