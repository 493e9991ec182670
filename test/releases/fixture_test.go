// Package releases tests that the data of every release opens whole. write_fixture.sh says what a fixture holds.
package releases

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

const (
	serverCount = 3
	timeout     = time.Minute
)

type release struct {
	commit string
	// hasStores is true if the release stored recordings, alarms and an audit log.
	hasStores bool
	// savesSpeech is true if its handsets kept unconfirmed speech in a file.
	savesSpeech bool
	// hasDispatch is true if it had profiles, orders, private calls, voice messages and fallback groups.
	hasDispatch bool
	// incidentPriority is the highest priority that it stored in an incident for a member whose group permits 1.
	incidentPriority int
}

var releases = []release{
	{commit: "69fb68a", incidentPriority: 3},
	{commit: "e83e423", hasStores: true, incidentPriority: 1},
	{commit: "f440436", hasStores: true, savesSpeech: true, incidentPriority: 1},
	{commit: "dcdc0b6", hasStores: true, savesSpeech: true, incidentPriority: 1},
	{commit: "7d72c679", hasStores: true, savesSpeech: true, hasDispatch: true, incidentPriority: 1},
}

// fixture is an extracted archive of testdata, and the present release's servers that run on it.
type fixture struct {
	*testing.T
	release
	directory string
	// overlay is the servers' overlay directory, relative to directory.
	overlay   string
	addresses []string
	// storedToken is a burst that ended normally, and interruptedToken one during which all servers were killed.
	storedToken, interruptedToken uint64
}

func forEachRelease(t *testing.T, test func(*fixture)) {
	for _, release := range releases {
		t.Run(release.commit, func(t *testing.T) {
			t.Parallel()
			f := &fixture{T: t, release: release, directory: t.TempDir(), overlay: "overlay"}
			output, err := exec.Command("tar", "-C", f.directory, "-xzf", "testdata/"+f.commit+".tar.gz").CombinedOutput()
			require.NoError(t, err, "%s", output)
			_, err = fmt.Sscan(f.readFile("tokens.txt"), &f.storedToken, &f.interruptedToken)
			require.NoError(t, err)
			for range serverCount {
				f.addresses = append(f.addresses, clustertest.ReserveAddress(t))
			}
			test(f)
		})
	}
}

func (f *fixture) readFile(name string) string {
	content, err := os.ReadFile(filepath.Join(f.directory, name))
	require.NoError(f, err)
	return string(content)
}

// replaceAddresses moves the stored servers to the reserved ports.
func (f *fixture) replaceAddresses() {
	var replacements []string
	for index, address := range f.addresses {
		replacements = append(replacements, "127.0.0.1:"+strconv.Itoa(7401+index), address)
	}
	for index := range serverCount {
		for _, name := range []string{"server.yaml", "data/members.json"} {
			path := filepath.Join(f.overlay, "servers", localcluster.FormatServerName(index), name)
			content := strings.NewReplacer(replacements...).Replace(f.readFile(path))
			require.NoError(f, os.WriteFile(filepath.Join(f.directory, path), []byte(content), 0o600))
		}
	}
}

func (f *fixture) startServers() *localcluster.Cluster {
	cluster, err := localcluster.Open(localcluster.Config{
		Directory: filepath.Join(f.directory, f.overlay), Binary: clustertest.BuildBinary(f),
	})
	require.NoError(f, err)
	clustertest.RegisterCleanup(f, cluster)
	for index := range serverCount {
		require.NoError(f, cluster.StartServers(localcluster.FormatServerName(index)))
	}
	return cluster
}

func (f *fixture) newContext() context.Context {
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	f.Cleanup(cancel)
	return ctx
}

// runCommand runs ringtalk as the overlay's operator, and returns its standard output.
func (f *fixture) runCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(f.newContext(), clustertest.BuildBinary(f), arguments...)
	command.Dir = f.directory
	command.Env = append(os.Environ(),
		"RINGTALK_URL=http://"+f.addresses[0], "RINGTALK_CREDENTIALS="+filepath.Join(f.overlay, "operator.credentials"))
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("ringtalk %s: %w: %s", strings.Join(arguments, " "), err, &errorOutput)
	}
	return string(output), err
}

// waitForOutput repeats a command until it succeeds with an output that matches every pattern.
func (f *fixture) waitForOutput(commandLine string, patterns ...string) {
	f.Helper()
	require.EventuallyWithT(f, func(t *assert.CollectT) {
		output, err := f.runCommand(strings.Fields(commandLine)...)
		require.NoError(t, err)
		for _, pattern := range patterns {
			assert.Regexp(t, "(?m)"+pattern, output)
		}
	}, timeout, 200*time.Millisecond)
}

// connectHandset runs a handset on the credentials and the files that the release stored for name.
func (f *fixture) connectHandset(name string) (*client.Handset, <-chan client.Event) {
	credentials, err := client.LoadCredentials(filepath.Join(f.directory, name+".credentials"))
	require.NoError(f, err)
	alarmFile := filepath.Base(string(client.GetStateFile(credentials, ".alarms")))
	events := make(chan client.Event, 1000)
	handset, err := client.Connect(client.Config{
		Credentials: credentials, Servers: f.addresses,
		AlarmStore: client.AlarmFile(filepath.Join(f.directory, "handsets", alarmFile)),
		OnEvent:    func(event client.Event) { events <- event },
	})
	require.NoError(f, err)
	f.Cleanup(handset.Close)
	go func() { _ = handset.Run(f.Context()) }()
	return handset, events
}
