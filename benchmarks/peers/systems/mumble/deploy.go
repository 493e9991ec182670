// Package mumble measures mumble-server 1.3 with encrypted UDP voice, one channel per group.
package mumble

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"time"

	"ringtalk/benchmarks/peers/harness"
)

const (
	// keepaliveInterval is the time between two pings of one client on its control connection.
	keepaliveInterval = 10 * time.Second
	voiceThreadName   = "Server"
)

// configTemplate binds to loopback, disables discovery, registration and RPC, and raises the limits
// on users, connection attempts and control messages. Started by root without uname, Debian's build
// would switch to the mumble-server user, who cannot open the scenario's directory.
const configTemplate = `host=%s
port=%d
users=%d
sslCert=%[4]s
sslKey=%[4]s
database=%s
uname=%s
sqlite_wal=1
logfile=
logdays=-1
bandwidth=72000
timeout=300
autobanAttempts=0
autobanTimeframe=0
messagelimit=100000
messageburst=100000
channelcountlimit=0
allowping=false
bonjour=false
ice=
dbus=
registerName=
`

// PrepareProgram finds the installed mumble-server.
func PrepareProgram(ctx context.Context, _ string) (harness.Program, error) {
	for _, name := range []string{"murmurd", "/usr/sbin/murmurd"} {
		if path, err := exec.LookPath(name); err == nil {
			// The version is written to the log, and the exit status is not always zero.
			output, _ := exec.CommandContext(ctx, path, "-version").CombinedOutput()
			version := regexp.MustCompile(`\S+\s*$`).Find(output)
			return harness.Program{Path: path, Version: "mumble-server " + string(bytes.TrimSpace(version))}, nil
		}
	}
	return harness.Program{}, fmt.Errorf("murmurd (Debian package mumble-server): %w", exec.ErrNotFound)
}

// Deploy is the harness.DeployFunc of mumble-server.
func Deploy(ctx context.Context, scenario *harness.Scenario, deployment *harness.Deployment) error {
	administrator, err := startServer(ctx, scenario, deployment)
	if err != nil {
		return err
	}
	if err := createChannels(ctx, administrator, scenario.GroupCount); err != nil {
		return fmt.Errorf("create channels: %w", err)
	}
	clients := make([]*voiceClient, len(scenario.Clients))
	err = scenario.ForEachClient(ctx, func(client *harness.Client) (err error) {
		clients[client.Index], err = connectClient(ctx, client, account{
			server:   administrator.server,
			dialer:   tls.Dialer{NetDialer: client.NewTCPDialer(), Config: administrator.dialer.Config},
			username: fmt.Sprintf("user%d", client.Index),
		})
		return err
	})
	if err != nil {
		return err
	}
	// The server notifies every user of every join. That work must end before the measurement.
	err = scenario.ForEachClient(ctx, func(client *harness.Client) error {
		return clients[client.Index].control.waitForRoundTrip()
	})
	if err != nil {
		return err
	}
	go sendKeepalives(ctx, clients)
	deployment.SendFrame = scenario.Packetize(func(talkerIndex int, frames []byte) error {
		return clients[talkerIndex].sendFrames(frames)
	})
	deployment.ReadCounters = func(counters *harness.Counters) (err error) {
		counters.VoiceThreadCPU, err = harness.ReadNamedThreadCPU(deployment.ServerPIDs[0], voiceThreadName)
		return err
	}
	return nil
}

// startServer starts mumble-server and returns its administrator's account.
func startServer(ctx context.Context, scenario *harness.Scenario, deployment *harness.Deployment) (account, error) {
	address, err := deployment.ReserveAddress()
	if err != nil {
		return account{}, err
	}
	certificatePath, tlsConfig, err := scenario.WriteCertificate()
	if err != nil {
		return account{}, err
	}
	currentUser, err := user.Current()
	if err != nil {
		return account{}, err
	}
	configPath := filepath.Join(scenario.Directory, "mumble-server.ini")
	config := fmt.Appendf(nil, configTemplate, address.Addr(), address.Port(), len(scenario.Clients)+10,
		certificatePath, filepath.Join(scenario.Directory, "mumble-server.sqlite"), currentUser.Username)
	if err := os.WriteFile(configPath, config, 0o600); err != nil {
		return account{}, err
	}
	administrator := account{
		server: address, dialer: tls.Dialer{Config: tlsConfig}, username: "SuperUser", password: rand.Text(),
	}
	if _, err := harness.RunCommand(ctx, scenario.Executable,
		"-fg", "-ini", configPath, "-supw", administrator.password); err != nil {
		return account{}, err
	}
	return administrator, deployment.StartServer(ctx, scenario,
		exec.Command(scenario.Executable, "-fg", "-ini", configPath), address)
}

func createChannels(ctx context.Context, administrator account, groupCount int) error {
	ctx, disconnect := context.WithCancel(ctx)
	defer disconnect()
	control, err := dialControl(ctx, administrator, func() {})
	if err != nil {
		return err
	}
	for groupIndex := 1; groupIndex < groupCount; groupIndex++ {
		if err := control.createChannel(fmt.Sprintf("group%d", groupIndex)); err != nil {
			return err
		}
	}
	return control.waitForRoundTrip()
}

// sendKeepalives pings from the clients in turn until ctx ends.
func sendKeepalives(ctx context.Context, clients []*voiceClient) {
	ticker := time.NewTicker(keepaliveInterval / time.Duration(len(clients)))
	defer ticker.Stop()
	for index := 0; ; index = (index + 1) % len(clients) {
		select {
		case <-ticker.C:
			// A broken connection shows as undelivered frames.
			_ = clients[index].control.sendMessage(messagePing)
		case <-ctx.Done():
			return
		}
	}
}
