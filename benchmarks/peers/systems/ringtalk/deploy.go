// Package ringtalk measures a Ringtalk overlay of three servers in three sites, with floor control,
// replication and encryption.
package ringtalk

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"ringtalk/benchmarks/peers/harness"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/handset"
)

const (
	// MinRelayedGroupSize is the size from which servers use relays in a standing group.
	MinRelayedGroupSize = 1000

	serverCount = 3
	// One in relayInterval clients offers relayUplink bit/s.
	relayInterval = 10
	relayUplink   = 1_000_000
	joinTimeout   = time.Minute
	// settleDuration lets registrations, standby sessions and relay assignments complete. Handsets
	// first refresh their subscriptions 9 to 15 s after joining; with this value the default burst
	// contains about as many refreshes as it would in the steady state.
	settleDuration = 5 * time.Second
)

// Variant selects the handsets' options.
type Variant struct {
	UsesHomeServer bool
	UsesRelays     bool
	// IsAdaptive leaves the packetization to the handset, which is the product's default.
	IsAdaptive bool
}

// PrepareProgram builds the ringtalk executable with the dependencies of the product's own module.
func PrepareProgram(ctx context.Context, buildDirectory string) (harness.Program, error) {
	moduleDirectory, err := harness.RunCommand(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "ringtalk")
	if err != nil {
		return harness.Program{}, err
	}
	path := filepath.Join(buildDirectory, "ringtalk")
	_, err = harness.RunCommand(ctx, "go", "-C", moduleDirectory, "build", "-o", path, "./cmd/ringtalk")
	return harness.Program{Path: path}, err
}

// Deploy is the harness.DeployFunc of the variant.
func (v Variant) Deploy(ctx context.Context, scenario *harness.Scenario, deployment *harness.Deployment) error {
	cluster, err := startCluster(ctx, scenario, deployment)
	if err != nil {
		return err
	}
	members := make([]*member, len(scenario.Clients))
	err = scenario.ForEachClient(ctx, func(client *harness.Client) error {
		config, err := v.buildHandsetConfig(cluster, client, scenario.FramesPerDatagram)
		if err == nil {
			members[client.Index], err = connectMember(ctx, client, config)
		}
		return err
	})
	if err != nil {
		return err
	}
	getTalker := func(groupIndex int) *member { return members[groupIndex*scenario.GroupSize] }
	deployment.BeginBurst = func(ctx context.Context, groupIndex int) error {
		return getTalker(groupIndex).acquireFloor(ctx)
	}
	deployment.EndBurst = func(ctx context.Context, groupIndex int) error {
		return getTalker(groupIndex).releaseFloor(ctx)
	}
	deployment.SendFrame = func(groupIndex int, frame []byte) error { return getTalker(groupIndex).sendFrame(frame) }
	deployment.ReadCounters = func(counters *harness.Counters) error {
		for _, current := range members {
			current.addCounters(counters)
		}
		return cluster.CheckProcesses()
	}
	return errors.Join(waitUntilJoined(ctx, members), harness.Sleep(ctx, settleDuration))
}

func startCluster(
	ctx context.Context, scenario *harness.Scenario, deployment *harness.Deployment,
) (*localcluster.Cluster, error) {
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Directory:   scenario.Directory,
		Binary:      scenario.Executable,
		ServerCount: serverCount,
		SiteCount:   serverCount,
	})
	if err != nil {
		return nil, err
	}
	deployment.AddCleanup(cluster.Close)
	for _, server := range cluster.Servers() {
		if err := deployment.AddServer(scenario, server.ProcessID()); err != nil {
			return nil, err
		}
	}
	for clients := range slices.Chunk(scenario.Clients, scenario.GroupSize) {
		names := make([]string, len(clients))
		for index, client := range clients {
			names[index] = formatHandsetName(client)
		}
		if err := cluster.PutGroup(ctx, formatGroupName(clients[0]), names...); err != nil {
			return nil, err
		}
	}
	return cluster, nil
}

func (v Variant) buildHandsetConfig(
	cluster *localcluster.Cluster, client *harness.Client, framesPerDatagram int,
) (handset.Config, error) {
	credentials, err := cluster.IssueHandset(formatHandsetName(client), identity.RoleCrew)
	config := handset.Config{
		Credentials:       (*identity.Credentials)(credentials),
		Site:              localcluster.FormatSiteName(client.Index % serverCount),
		FramesPerDatagram: framesPerDatagram,
		UseHomeServer:     v.UsesHomeServer,
		ImmediatePlayout:  true, // The other systems' clients have no jitter buffer either.
	}
	if v.IsAdaptive {
		config.FramesPerDatagram = 0
	}
	for _, server := range cluster.Servers() {
		config.Servers = append(config.Servers, server.Address)
	}
	if v.UsesRelays && client.Index%relayInterval == 1 {
		config.Relay.UplinkBitsPerSecond = relayUplink
	}
	return config, err
}

func waitUntilJoined(ctx context.Context, members []*member) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for index, current := range members {
		if err := harness.WaitUntil(ctx, current.isJoined.Load); err != nil {
			return fmt.Errorf("client %d has not joined its group: %w", index, err)
		}
	}
	return nil
}

func formatHandsetName(client *harness.Client) string { return fmt.Sprintf("handset-%d", client.Index) }

func formatGroupName(client *harness.Client) string {
	return fmt.Sprintf("group-%d", client.GroupIndex)
}
