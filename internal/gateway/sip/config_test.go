package sip

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func loadTestConfig(t *testing.T, content string) (Config, error) {
	directory := t.TempDir()
	require.NoError(t, issueCredentials(t).Save(filepath.Join(directory, "console.credentials")))
	path := filepath.Join(directory, "sip.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return LoadConfig(path)
}

func TestDocumentedConfigIsValid(t *testing.T) {
	page, err := os.ReadFile("../../../docs/sip.md")
	require.NoError(t, err)
	config, err := loadTestConfig(t, regexp.MustCompile("(?s)```yaml(.*?)```").FindStringSubmatch(string(page))[1])
	require.NoError(t, err)
	config.applyDefaults()
	require.NoError(t, config.validate())
	require.FileExists(t, config.Accounts[0].CredentialsFile)
}

func TestInvalidConfigNamesKey(t *testing.T) {
	const account = "{credentials_file: console.credentials, password: " + testPassword + "}"
	for content, expected := range map[string]string{
		"port: 5060":                             "field port not found",
		"listen: 0.0.0.0:5060":                   "advertise must be set",
		"media_ports: {first: 101, last: 99}":    "media_ports 101 to 99",
		"servers: [127.0.0.1]":                   "servers: address 127.0.0.1: missing port",
		"accounts: [{password: short}]":          "accounts[0].password",
		"accounts: [{voice_threshold_dbfs: 40}]": "accounts[0].voice_threshold_dbfs is 40",
		"{servers: ['127.0.0.1:1'], accounts: [" + account + "], listen: '127.0.0.1:0', tls: {certificate_file: a, key_file: b}}": "tls: certificate_file",
		"{servers: ['127.0.0.1:1'], accounts: [" + account + "," + account + "]}":                                                 `accounts[1]: handset "console" already has an account`,
	} {
		config, err := loadTestConfig(t, content)
		if err == nil {
			_, err = Listen(config, slog.Default())
		}
		require.ErrorContains(t, err, expected)
	}
}
