package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/bench/generator"
	"ringtalk/internal/testing/bench/supervisor"
)

const (
	// selectionLead exceeds the time that any host needs to select a fault's targets.
	selectionLead = 2 * time.Second
	// maxRampDuration bounds the period over which a generator host starts its handsets.
	maxRampDuration = 20 * time.Second
)

// HostOptions configures one host of a run that spans several. Only Index differs between hosts.
type HostOptions struct {
	Options
	Layout Layout
	// Index counts the generator hosts first, and then the server hosts.
	Index int
	// StartTime is when the load starts, on the wall clock of the first generator host.
	StartTime time.Time
	// OverlayDirectory comes from Prepare or, for an existing cluster, from `ringtalk init`. It is only read.
	OverlayDirectory string
	// OutputDirectory receives the host's result and history, for Merge.
	OutputDirectory string
}

// RunHost runs one host's part of the workload.
func RunHost(ctx context.Context, options HostOptions) error {
	h, err := newHost(options.Options)
	if err != nil {
		return err
	}
	defer h.removeTemporaryFiles()
	err = errors.Join(options.Layout.validate(h.plan, options.Index), os.MkdirAll(options.OutputDirectory, 0o755))
	if err != nil {
		return err
	}
	h.result.RunID, h.result.Layout, h.result.HostIndex = options.computeRunID(), options.Layout, options.Index
	d := &distributedHost{host: h, HostOptions: options}
	if err := errors.Join(d.run(ctx), h.stop(), context.Cause(ctx)); err != nil {
		return err
	}
	for _, problem := range h.result.Problems {
		h.logf("the run is invalid: %s", problem)
	}
	h.logf("writing %s", d.getOutputPath(resultFileSuffix))
	return h.result.save(d.getOutputPath(resultFileSuffix))
}

// computeRunID hashes what all hosts must agree on.
func (o HostOptions) computeRunID() uint64 {
	hash := fnv.New64a()
	traces := o.Workload.BuildAccessProfile().Schedule.Traces
	settings := []any{o.Workload, traces, o.Layout, o.StartTime.UnixNano()}
	_ = json.NewEncoder(hash).Encode(settings) // These types always encode.
	return hash.Sum64()
}

// distributedHost is a host that has either the handsets' or the servers' role.
type distributedHost struct {
	*host
	HostOptions
}

func (d *distributedHost) getName() string { return d.Layout.listHosts()[d.Index] }

func (d *distributedHost) getOutputPath(suffix string) string {
	return filepath.Join(d.OutputDirectory, fmt.Sprint("host-", d.Index, suffix))
}

func (d *distributedHost) getRemainingSetUpTime() time.Duration {
	return d.getIdleStart() - d.clock.ReadPlanTime()
}

func (d *distributedHost) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := d.synchronizeClock(ctx); err != nil {
		return err
	}
	if err := d.setUp(ctx); err != nil {
		return fmt.Errorf("set-up with %.1f s left: %w", d.getRemainingSetUpTime().Seconds(), err)
	}
	clockProblem := make(chan error)
	go func() { clockProblem <- d.measureClockDrift(ctx) }()
	d.runLoad(ctx)
	d.result.addProblem(<-clockProblem)
	if d.supervisor != nil {
		// No host tells another that it has finished, so the servers run for the longest possible time.
		d.clock.SleepUntil(ctx, d.plan.Workload.GetFinishDeadline()+generator.MaxOverrun)
	}
	return nil
}

func (d *distributedHost) setUp(ctx context.Context) error {
	if d.getRemainingSetUpTime() <= 0 {
		return errors.New("the start time is too early")
	}
	ctx, cancel := context.WithTimeout(ctx, d.getRemainingSetUpTime())
	defer cancel()
	if d.Index < len(d.Layout.GeneratorHosts) {
		return d.setUpGenerator(ctx)
	}
	return d.setUpServers(ctx)
}

func (d *distributedHost) openCluster(directory string) error {
	cluster, err := localcluster.Open(localcluster.Config{
		Directory: directory, Binary: d.Binary, CoreCount: d.Workload.ServerCores,
	})
	if err != nil {
		return err
	}
	return d.attachCluster(cluster)
}

func (d *distributedHost) setUpServers(ctx context.Context) error {
	var founders []string
	config := supervisor.Config{AddedAddresses: map[string]string{}, SelectionLead: selectionLead}
	for _, server := range d.Layout.placeServers(d.plan) {
		switch {
		case server.hostIndex != d.Index-len(d.Layout.GeneratorHosts):
		case server.isFounder:
			founders = append(founders, server.Name)
		default:
			config.AddedAddresses[server.Name] = server.Address
		}
	}
	if err := d.copyOverlay(founders); err != nil {
		return err
	}
	if err := d.openCluster(d.getOverlayDirectory()); err != nil {
		return err
	}
	d.logf("starting %d servers", len(founders))
	if err := d.cluster.StartServers(founders...); err != nil {
		return err
	}
	if err := d.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	return d.startSupervisor(config)
}

func (d *distributedHost) setUpGenerator(ctx context.Context) error {
	historyPath := d.getOutputPath(historyFileSuffix)
	if err := errors.Join(d.openCluster(d.OverlayDirectory), d.createHistory(historyPath)); err != nil {
		return err
	}
	config, err := d.buildGeneratorConfig(ctx)
	if err != nil {
		return err
	}
	prepareGroups := d.waitForGroups
	if d.isCoordinator() {
		if err := d.waitForServers(ctx); err != nil {
			return err
		}
		prepareGroups = d.provisionGroups
	}
	if err := prepareGroups(ctx); err != nil {
		return err
	}
	if err := d.startGenerator(config); err != nil {
		return err
	}
	remaining := d.getRemainingSetUpTime()
	if remaining <= 0 {
		return errors.New("no time is left to connect the handsets")
	}
	d.connectHandsets(ctx, min(remaining/2, maxRampDuration), remaining)
	return nil
}

func (d *distributedHost) buildGeneratorConfig(ctx context.Context) (generator.Config, error) {
	servers := slices.Clone(d.cluster.Deployment.Founders)
	if len(d.Layout.ServerHosts) > 0 {
		for _, server := range d.Layout.placeServers(d.plan)[d.plan.Workload.Servers:] {
			servers = append(servers, server.ServerSpec)
		}
	}
	network, networkErr := d.Layout.resolveTopology(ctx, d.plan, servers)
	address, addressErr := d.Layout.resolveHost(ctx, d.getName())
	handsets := d.Layout.listHandsets(d.plan, d.Index)
	return generator.Config{
		Handsets: handsets, HostIndex: d.Index, HostCount: len(d.Layout.GeneratorHosts),
		LoopCount: d.selectLoopCount(len(handsets), 1), HostAddress: address.Addr(), FindSite: network.findSite,
		ListServers: func() []netip.AddrPort { return network.servers[:len(d.cluster.Deployment.Founders)] },
	}, errors.Join(networkErr, addressErr)
}
