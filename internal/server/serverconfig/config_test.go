package serverconfig

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/network/httpapi"
)

const validConfig = `site: north
address: 127.0.0.1:7400
range_count: 64
credentials_file: server.credentials
data_directory: /data
hold_down: 30s
http: {url: "http://127.0.0.1:7400"}
`

func TestLoadResolvesRelativePaths(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", "/run/ringtalk")
	path := filepath.Join(t.TempDir(), "server.yaml")
	require.NoError(t, os.WriteFile(path, []byte(validConfig), 0o600))
	config, err := Load(path)
	require.NoError(t, err)
	assert.Equal(t, filepath.Join(filepath.Dir(path), "server.credentials"), config.CredentialsFile)
	assert.Equal(t, "/data", config.DataDirectory)
	assert.Equal(t, "/run/ringtalk", config.RuntimeDirectory)
	assert.Empty(t, config.AuthorityFile)
}

func TestInvalidConfigurationNamesTheKey(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"site: north", "zone: north", "field zone not found"},
		{"site: north", "site: a b", `site is "a b"`},
		{"address: 127.0.0.1:7400", "address: 0.0.0.0:7400", "expected a reachable HOST:PORT"},
		{"address: 127.0.0.1:7400", "address: localhost", `address is "localhost"`},
		{"64", "0", `range_count is "0"`},
		{"30s", "30", "cannot unmarshal"},
		{"30s", "5ms", "expected at least 1s"},
		{"hold_down: 30s", "bootstrap: [localhost:99999]", "bootstrap is"},
		{"hold_down: 30s", "min_protocol_version: 99", "min_protocol_version is"},
		{"hold_down: 30s", "log_level: loud", "log_level is"},
		{"hold_down: 30s", "link_packets_per_second: 100", "expected at least 500"},
		{"hold_down: 30s", "runtime_directory: /data/run", "outside data_directory"},
		{"hold_down: 30s", "marker_directory: /data", "marker_directory is"},
		{"hold_down: 30s", "marker_directory: /audio/marker\nrecording_directory: /audio", "marker_directory is"},
		{`7400"}`, `7400", listen: "0.0.0.0:7400"}`, "https on an interface other than loopback"},
		{"http://127.0.0.1", "http://server.example", "https on an interface other than loopback"},
		{"http://", "https://", "http.certificate_file"},
		{`7400"}`, `7400/path"}`, "without a path"},
	} {
		_, err := Parse([]byte(strings.Replace(validConfig, test.original, test.replacement, 1)))
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestListenAddressesDefaultToAllInterfacesExceptOnLoopback(t *testing.T) {
	allInterfaces, loopback := netip.AddrPortFrom(netip.Addr{}, 7400), netip.MustParseAddrPort("127.0.0.1:7400")
	for advertised, expected := range map[string]netip.AddrPort{
		"127.0.0.1:7400": loopback, "192.0.2.1:7400": allInterfaces, "[2001:db8::1]:7400": allInterfaces,
	} {
		assert.Equal(t, expected, Config{}.GetListenAddress(netip.MustParseAddrPort(advertised)))
	}
	assert.Equal(t, ":443", HTTP{URL: "https://server.example"}.GetListenAddress())
	assert.Equal(t, "localhost:7400", HTTP{URL: "http://localhost:7400"}.GetListenAddress())
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(validConfig))
	f.Fuzz(func(t *testing.T, content []byte) {
		if config, err := Parse(content); err == nil {
			assert.True(t, config.HTTP.UsesTLS() || config.HTTP.Plaintext || httpapi.IsLoopback(config.HTTP.GetListenAddress()))
		}
	})
}
