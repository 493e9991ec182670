package mumble

import (
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

// fixture has real servers, a gateway's process with the account ann, and the Go handset crew. Both are members of
// north and south.
type fixture struct {
	testing.TB
	cluster   *localcluster.Cluster
	admin     *admin.Client
	directory string
	tlsConfig *tls.Config
	password  string
	gateway   *gatewayProcess
	// gatewayCores and the apps' receiveBufferSize are unrestricted by default.
	gatewayCores      string
	receiveBufferSize int
	// linkAddress, unless it is empty, relays the apps' connections.
	linkAddress string

	crew   *client.Handset
	events chan client.Event
}

type gatewayProcess struct {
	*exec.Cmd
	address, stateDirectory string
	log                     *gatewaytest.Buffer
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return startSerialFixture(t)
}

func startSerialFixture(t *testing.T) *fixture {
	f := createFixture(t, localcluster.Config{})
	f.password = f.addAccount("ann")
	f.startGateway()
	f.connectCrew()
	return f
}

func createFixture(t testing.TB, config localcluster.Config) *fixture {
	f := &fixture{TB: t, directory: t.TempDir(), events: make(chan client.Event, 1000), cluster: clustertest.Start(t, config)}
	var err error
	f.admin, err = f.cluster.NewAdminClient()
	require.NoError(t, err)
	for _, group := range []string{"north", "south"} {
		require.NoError(t, f.cluster.PutGroup(t.Context(), group, "ann", "crew"))
	}
	_, f.tlsConfig = gatewaytest.WriteCertificate(t, f.directory)
	require.NoError(t, os.Mkdir(f.getPath("accounts"), 0o700))
	return f
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) writeFile(name, content string) {
	require.NoError(f, os.MkdirAll(filepath.Dir(f.getPath(name)), 0o700))
	require.NoError(f, os.WriteFile(f.getPath(name), []byte(content), 0o600))
}

func (f *fixture) createCommand(program string, arguments ...string) *exec.Cmd {
	return gatewaytest.CreateCommand(f, f.directory, program, arguments...)
}

func (f *fixture) saveCredentials(name, path string) {
	credentials, err := f.cluster.IssueHandset(name, identity.RoleCrew)
	require.NoError(f, err)
	require.NoError(f, credentials.Save(f.getPath(path)))
}

func (f *fixture) addAccount(name string) (password string) {
	f.saveCredentials(name, "accounts/"+name+".credentials")
	return f.resetPassword(name)
}

func (f *fixture) resetPassword(name string) (password string) {
	output, err := f.createCommand(clustertest.BuildBinary(f), "mumble", "password", "accounts/"+name+".credentials").Output()
	require.NoError(f, err)
	return regexp.MustCompile(`Password: +(\S+)`).FindStringSubmatch(string(output))[1]
}

func (f *fixture) formatServers() string {
	return fmt.Sprintf("servers: [%s]\n", strings.Join(f.cluster.ListAddressStrings(), ", "))
}

// startGateway replaces f.gateway by a further one, with its own port and state directory.
func (f *fixture) startGateway() {
	f.gateway = &gatewayProcess{address: clustertest.ReserveAddress(f), stateDirectory: f.TempDir()}
	f.restartGateway()
}

func (f *fixture) restartGateway() {
	g := f.gateway
	f.writeFile("mumble.yaml", f.formatServers()+"certificate_file: tls.pem\nkey_file: tls.key\nlisten: "+g.address)
	g.Cmd = f.createCommand(clustertest.BuildBinary(f), "mumble")
	if f.gatewayCores != "" {
		g.Cmd = f.createCommand("taskset", "-c", f.gatewayCores, g.Path, "mumble")
	}
	g.Env = append(g.Env, "STATE_DIRECTORY="+g.stateDirectory)
	g.log = gatewaytest.StartProcess(f, g.Cmd)
	g.log.WaitForText(f, "Mumble gateway started")
}

func (f *fixture) connectCrew() {
	credentials, err := f.cluster.IssueHandset("crew", identity.RoleCrew)
	require.NoError(f, err)
	f.connectCrewAs(credentials)
}

func (f *fixture) connectCrewAs(credentials *client.Credentials) {
	var err error
	f.crew, err = client.Connect(client.Config{
		Credentials: credentials, Servers: f.cluster.ListAddressStrings(), AlarmStore: &client.MemoryAlarmStore{},
		Selection: client.Selection{Selected: "north", Scanned: []string{"south"}},
		OnEvent:   func(event client.Event) { f.events <- event },
	})
	require.NoError(f, err)
	go func() { _ = f.crew.Run(f.Context()) }()
	f.Cleanup(f.crew.Close)
	f.waitForEvent(client.EventJoined)
	f.waitForEvent(client.EventJoined)
}

func (f *fixture) waitForEvent(expected client.EventType) client.Event {
	f.Helper()
	for deadline := time.After(gatewaytest.Timeout); ; {
		select {
		case event := <-f.events:
			if event.Type == expected {
				return event
			}
		case <-deadline:
			f.Fatalf("no event %s within %s", expected, gatewaytest.Timeout)
		}
	}
}

func (f *fixture) waitForPresence(group, handset, expected string) {
	f.Helper()
	gatewaytest.WaitUntil(f, handset+" is "+expected+" in "+group, func() bool {
		status, _ := f.admin.ShowGroup(f.Context(), group)
		for _, member := range status.Presence {
			if member.Handset == handset {
				return string(member.State) == expected
			}
		}
		return false
	})
}

// createFrames returns distinct 20 ms packets, which nothing on their way decodes.
func createFrames(label byte, count int) (frames [][]byte) {
	for index := range count {
		frames = append(frames, []byte{0xf8, label, byte(index >> 8), byte(index)})
	}
	return frames
}

// talkAsCrew returns when the burst has ended.
func (f *fixture) talkAsCrew(group string, frames [][]byte) {
	clustertest.AcquireFloor(f, f.crew, group, f.events)
	gatewaytest.PlayInRealTime(frames, func(frame []byte) {
		_ = f.crew.SendFrame(group, frame) // A refused frame is missing in the comparison.
	})
	f.crew.Release(group)
	f.waitForEvent(client.EventBurstStored)
}

// waitForRecording requires that ann's recordings in group have exactly the expected frames, apart from the silence
// that fills a stall.
func (f *fixture) waitForRecording(group string, expected [][]byte) {
	f.Helper()
	var actual [][]byte
	gatewaytest.WaitUntil(f, "the speech is recorded", func() bool {
		actual = slices.DeleteFunc(gatewaytest.FetchPackets(f.Context(), f.crew, group, "ann"), isSilence)
		return len(actual) >= len(expected)
	})
	require.Equal(f, expected, actual)
}

// requireLiveAudio repeats an attempt that has failed while the host stalled, because late frames expire.
func (f *fixture) requireLiveAudio(attempt func() error) {
	f.Helper()
	const maxAttemptCount, maxHostStall = 5, 100 * time.Millisecond
	probe := clustertest.StartTimerProbe(f)
	defer probe.Stop()
	for attemptCount := 1; ; attemptCount++ {
		start := time.Now()
		err := attempt()
		if stall := probe.SumStalls(start); err == nil || stall < maxHostStall || attemptCount == maxAttemptCount {
			require.NoError(f, err, "the host stalled for %s", stall)
			return
		}
		f.Logf("repeating after a stall of the host: %s", err)
	}
}

// pollBriefly waits for the audio of a burst that has ended.
func pollBriefly(check func() error) (err error) {
	for deadline := time.Now().Add(3 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		if err = check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// requireHeard makes crew talk in group, and requires that the app gets every frame from a user named crew.
func (f *fixture) requireHeard(listener *testApp, group string) {
	f.Helper()
	f.requireLiveAudio(func() error {
		frames := createFrames('c', 25)
		listener.clearVoice()
		f.talkAsCrew(group, frames)
		return pollBriefly(func() error { return listener.compareVoice("crew", frames) })
	})
}

// loadStateFile returns the content of the only account's file with extension, or nil.
func (g *gatewayProcess) loadStateFile(extension string) (content []byte) {
	paths, _ := filepath.Glob(filepath.Join(g.stateDirectory, "*"+extension))
	for _, path := range paths {
		content, _ = client.AlarmFile(path).Load()
	}
	return content
}
