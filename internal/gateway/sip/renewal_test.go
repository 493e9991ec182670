package sip

import (
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/deployment"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/clustertest"
)

// runDocumentedSetup runs the commands of docs/sip.md that precede the gateway's start, and returns
// the path of the credentials file.
func runDocumentedSetup(t *testing.T, cluster *localcluster.Cluster, url string) string {
	page, err := os.ReadFile("../../../docs/sip.md")
	require.NoError(t, err)
	directory, code := t.TempDir(), ""
	script := regexp.MustCompile("(?s)```sh\n(.*?)ringtalk sip").FindStringSubmatch(string(page))[1]
	for line := range strings.Lines(script) {
		line, _, _ = strings.Cut(strings.ReplaceAll(line, "CODE", code), "#")
		command := exec.Command(clustertest.BuildBinary(t), strings.Fields(line)[1:]...)
		command.Dir, command.Env = directory, []string{
			"RINGTALK_URL=" + url, "RINGTALK_CREDENTIALS=" + cluster.Deployment.GetOperatorPath(),
			"RINGTALK_TLS_CA=" + cluster.Deployment.GetTLSAuthorityPath(),
		}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", line, output)
		if code == "" {
			code = regexp.MustCompile(`\w{4,}(-\w{4,}){2,}`).FindString(string(output))
		}
	}
	return filepath.Join(directory, "console.credentials")
}

func TestDocumentedAccountIsRenewedOverHTTPSWithoutCalls(t *testing.T) { testRenewal(t, true) }

func TestDocumentedAccountIsRenewedByDefault(t *testing.T) { testRenewal(t, false) }

func testRenewal(t *testing.T, usesHTTPS bool) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Options: serverconfig.Options{CertificateLifetime: 10 * time.Second}})
	address := clustertest.ReserveAddress(t)
	server, err := cluster.AddServer(t.Context(), deployment.ServerSpec{Address: address, URL: "https://" + address})
	require.NoError(t, err)
	path := runDocumentedSetup(t, cluster, server.URL)
	enrolled, err := client.LoadCredentials(path)
	require.NoError(t, err)

	config := Config{
		Listen: netip.MustParseAddrPort("127.0.0.1:0"), Servers: cluster.ListAddressStrings(),
		Accounts: []Account{{CredentialsFile: path, Password: testPassword}},
	}
	if usesHTTPS {
		config.RenewalURLs, config.TLSAuthorityFile = []string{server.URL}, cluster.Deployment.GetTLSAuthorityPath()
	}
	gateway, err := Listen(config, slog.Default())
	require.NoError(t, err)
	runGateway(t, gateway)
	require.Eventually(t, func() bool {
		current, err := client.LoadCredentials(path)
		return err == nil && current.ExpiresAt.After(enrolled.ExpiresAt)
	}, testTimeout, 50*time.Millisecond)
	connectCaller(t, gateway, testGroup)
}

func TestAccountWhoseFileCannotBeReplacedIsRenewed(t *testing.T) {
	stateDirectory := t.TempDir()
	t.Setenv("STATE_DIRECTORY", stateDirectory)
	options := serverconfig.Options{CertificateLifetime: 10 * time.Second}
	cluster := clustertest.Start(t, localcluster.Config{Options: options})
	// Permissions do not restrict root. With this name, that of the temporary file exceeds NAME_MAX.
	path := filepath.Join(t.TempDir(), strings.Repeat("x", 255))
	require.NoError(t, os.Rename(runDocumentedSetup(t, cluster, cluster.ListURLs()[0]), path))
	gateway, err := Listen(Config{
		Listen: netip.MustParseAddrPort("127.0.0.1:0"), Servers: cluster.ListAddressStrings(),
		Accounts: []Account{{CredentialsFile: path, Password: testPassword}},
	}, slog.Default())
	require.NoError(t, err)
	runGateway(t, gateway)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(stateDirectory, "*.certificate"))
		return len(paths) > 0
	}, testTimeout, 50*time.Millisecond)
	connectCaller(t, gateway, testGroup)
}
