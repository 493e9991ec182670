package deployment

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/server/datadirectory"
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

func TestFounderKnowsTheURLsOfTheOthersBeforeItReachesThem(t *testing.T) {
	founders, err := ParseServerList(serverList)
	require.NoError(t, err)
	overlay, err := Initialize(t.TempDir(), Spec{Founders: founders})
	require.NoError(t, err)
	members, err := datadirectory.LoadMembers(filepath.Join(overlay.GetServerDirectory("a1"), dataDirectoryName))
	require.NoError(t, err)
	require.Len(t, members, len(founders))
	for _, member := range members {
		config, err := serverconfig.Load(overlay.GetConfigPath(member.Name))
		require.NoError(t, err)
		assert.Equal(t, config.HTTP.URL, member.URL)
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

func initializeExample(t *testing.T) *Deployment {
	founders, err := ParseServerList("a a n1.talk.example.org:7400\nb b example.co.uk:7400\nc c 10.1.2.3:7400")
	require.NoError(t, err)
	overlay, err := Initialize(t.TempDir(), Spec{Founders: founders, RangeCount: 4})
	require.NoError(t, err)
	return overlay
}

// verifyServer checks the HTTPS certificate of a server against the PEM text of a CA.
func verifyServer(t *testing.T, overlay *Deployment, name string, authority []byte) error {
	directory, roots := overlay.GetServerDirectory(name), x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authority))
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, "tls.pem"), filepath.Join(directory, "tls.key"))
	require.NoError(t, err)
	_, err = certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots})
	return err
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func TestHTTPSAuthorityCoversOnlyTheDomainsAndNetworksOfServers(t *testing.T) {
	overlay := initializeExample(t)
	installed := readFile(t, overlay.GetTLSAuthorityPath())
	for index, host := range []string{"N2.talk.example.org", "10.1.9.9", "mail.example.org", "bank.co.uk", "10.2.0.1", "[2001:db8::1]"} {
		name := fmt.Sprint("server-", index)
		require.NoError(t, overlay.EnrollServer(ServerSpec{Name: name, Site: "a", Address: host + ":7400"}, nil))
		assert.Equal(t, index < 2, verifyServer(t, overlay, name, installed) == nil, host)
		assert.NoError(t, verifyServer(t, overlay, name, readFile(t, overlay.GetTLSAuthorityPath())), host)
	}
	assert.NoError(t, verifyServer(t, overlay, "a", readFile(t, overlay.GetTLSAuthorityPath())))
}

func TestRestoredOverlayKeepsTheHTTPSAuthority(t *testing.T) {
	lost := initializeExample(t)
	installed, keyPath := readFile(t, lost.GetTLSAuthorityPath()), filepath.Join(lost.Directory, authorityFileName)
	onlyCopy := filepath.Join(t.TempDir(), "copy.key")
	require.NoError(t, os.Rename(keyPath, onlyCopy))
	// The first release kept the HTTPS CA only in the files beside the key.
	require.NoError(t, lost.Authority.Save(keyPath))
	for _, path := range []string{onlyCopy, keyPath} {
		restored, err := InitializeWithAuthority(t.TempDir(), lost.Spec, path)
		require.NoError(t, err)
		assert.Equal(t, installed, readFile(t, restored.GetTLSAuthorityPath()))
		assert.NoError(t, verifyServer(t, restored, "a", installed))
	}
}

func TestServersOfAReplacementOverlayRequireProtocolVersion4(t *testing.T) {
	const requirement = "min_protocol_version: 4"
	lost := initializeExample(t)
	assert.NotContains(t, string(readFile(t, lost.GetConfigPath("a"))), requirement)
	created, err := InitializeWithAuthority(t.TempDir(), lost.Spec, filepath.Join(lost.Directory, authorityFileName))
	require.NoError(t, err)
	replacement, err := Open(created.Directory)
	require.NoError(t, err)
	require.NoError(t, replacement.EnrollServer(ServerSpec{Name: "a2", Site: "a", Address: "n2.talk.example.org:7400"}, nil))
	for _, name := range []string{"a", "a2"} {
		assert.Contains(t, string(readFile(t, replacement.GetConfigPath(name))), requirement)
		_, err = serverconfig.Load(replacement.GetConfigPath(name))
		assert.NoError(t, err)
	}
}

func TestNoServerDirectoryHoldsTheAuthority(t *testing.T) {
	overlay := initializeExample(t)
	require.NoError(t, overlay.EnrollServer(ServerSpec{Name: "a2", Site: "a", Address: "n2.talk.example.org:7400"}, nil))
	var shares []*identity.Share
	for _, name := range []string{"a", "a2"} {
		path := filepath.Join(overlay.GetServerDirectory(name), authorityFileName)
		_, err := InitializeWithAuthority(t.TempDir(), overlay.Spec, path)
		require.ErrorIs(t, err, identity.ErrOnlyShare)
		share, err := identity.LoadShare(path)
		require.NoError(t, err)
		shares = append(shares, share)
	}
	_, err := shares[0].Combine(shares[1])
	assert.Error(t, err, "the disks of one site give the key")
}

func TestAddedServerGetsNoShareIfTheFoundersRestrictTheCAKey(t *testing.T) {
	founders, err := ParseServerList(serverList)
	require.NoError(t, err)
	require.NoError(t, RestrictAuthority(founders, []string{"b1"}))
	created, err := Initialize(t.TempDir(), Spec{Founders: founders})
	require.NoError(t, err)
	overlay, err := Open(created.Directory)
	require.NoError(t, err)
	for name, isRequested := range map[string]bool{"a3": false, "a4": true} {
		server := ServerSpec{Name: name, Site: "a", Address: "a1.example:7402", HoldsAuthority: isRequested}
		require.NoError(t, overlay.EnrollServer(server, nil))
		require.NoError(t, overlay.RenewServer(name))
		_, err = os.Stat(filepath.Join(overlay.GetServerDirectory(name), authorityFileName))
		assert.Equal(t, isRequested, err == nil, "presence of the CA key on %s", name)
	}
}
