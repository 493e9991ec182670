package deployment

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/server/serverconfig"
)

const serverList = `# comment
a1 a a1.example:7400
a2,a,a1.example:7401
b1 b b1.example:7400 https://talk.example
c1 c 192.0.2.1:7400 # comment
`

func TestInitializeLaysOutServersForSeveralHosts(t *testing.T) {
	founders, err := ParseServerList(serverList)
	require.NoError(t, err)
	require.Error(t, RestrictAuthority(founders, []string{"unknown"}))
	require.NoError(t, RestrictAuthority(founders, []string{"b1"}))
	created, err := Initialize(t.TempDir(), Spec{Founders: founders})
	require.NoError(t, err)
	overlay, err := Open(created.Directory)
	require.NoError(t, err)

	config, err := serverconfig.Load(overlay.GetConfigPath("a1"))
	require.NoError(t, err)
	assert.Equal(t, []string{"a1.example:7401", "b1.example:7400", "192.0.2.1:7400"}, config.Bootstrap)
	assert.Equal(t, "https://a1.example:7400", config.HTTP.URL)
	assert.Equal(t, minDefaultRangeCount, config.RangeCount)

	// The operator has moved the server directories to their hosts.
	require.NoError(t, os.RemoveAll(filepath.Join(overlay.Directory, "servers")))
	assert.ErrorContains(t, overlay.EnrollServer(founders[0], nil), "already enrolled")
	assert.ErrorContains(t, overlay.RenewServer("unknown"), "not enrolled")
	for name, host := range map[string]string{"a1": "a1.example", "b1": "talk.example", "c1": "192.0.2.1"} {
		require.NoError(t, overlay.RenewServer(name))
		directory := overlay.GetServerDirectory(name)
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.pem"), filepath.Join(directory, "tls.key"))
		require.NoError(t, err)
		assert.NoError(t, certificate.Leaf.VerifyHostname(host))
		_, err = os.Stat(filepath.Join(directory, authorityFileName))
		assert.Equal(t, name == "b1", err == nil, "presence of the CA key on %s", name)
	}
}

func TestInvalidServerListWritesNothing(t *testing.T) {
	for line, expected := range map[string]string{
		"a1 d d1.example:7400":                        "two servers have the name a1",
		"d1 d a1.example:7400":                        "two servers have the address",
		"../d1 d d1.example:7400":                     `name is "../d1"`,
		"d1 d d1.example":                             "HOST:PORT",
		"d1 d d1.example:7400 http://d1.example:7400": "expected https",
		"d1 d": "line 6",
	} {
		directory := filepath.Join(t.TempDir(), "overlay")
		founders, err := ParseServerList(serverList + line)
		if err == nil {
			_, err = Initialize(directory, Spec{Founders: founders})
		}
		assert.ErrorContains(t, err, expected)
		assert.NoDirExists(t, directory)
	}
}

func FuzzParseServerList(f *testing.F) {
	f.Add(serverList)
	f.Fuzz(func(t *testing.T, text string) {
		servers, _ := ParseServerList(text)
		for _, server := range servers {
			reparsed, err := ParseServerList(fmt.Sprintln(server.Name, server.Site, server.Address, server.URL))
			require.NoError(t, err)
			require.Equal(t, []ServerSpec{server}, reparsed)
		}
	})
}
