// Package bench runs a workload against real server processes, on one host or on many, and
// reports the checker's result with the cost of the servers. See docs/benchmarking.md.
package bench

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/testing/bench/generator"
	"ringtalk/internal/testing/bench/supervisor"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/history"
)

const (
	// setUpTimeout, plus setUpTimePerHandset, bounds the whole set-up.
	setUpTimeout        = 5 * time.Minute
	setUpTimePerHandset = 2 * time.Millisecond
	// connectionsPerSecondPerLoop paces the handshakes, which share the host's cores with the servers.
	connectionsPerSecondPerLoop = 80
	// joinTimeout bounds the wait for the handsets to join after the last one has started.
	joinTimeout = 30 * time.Second
)

// RunLocal runs the whole workload on loopback, and writes the history to historyPath unless that
// is empty. It stops everything that it started before it returns.
func RunLocal(ctx context.Context, options Options, historyPath string) (*Report, error) {
	h, err := newHost(options)
	if err != nil {
		return nil, err
	}
	defer h.removeTemporaryFiles()
	if historyPath == "" || historyPath == os.DevNull {
		historyPath = filepath.Join(h.workDirectory, "history.jsonl")
	}
	if err := h.createHistory(historyPath); err != nil {
		return nil, err
	}
	h.clock.Origin = eventloop.Now()
	results := runResults{plan: h.plan, hosts: []*hostResult{&h.result}}
	if err = h.setUpLocalRun(ctx); err == nil {
		h.clock.LoadStart = eventloop.Now().Add(-h.getIdleStart())
		h.runLoad(ctx)
		results.writeFaultRecords(h.history)
	}
	if err := errors.Join(err, h.stop(), context.Cause(ctx)); err != nil {
		return nil, err
	}
	h.logf("checking the history")
	records := checker.New()
	if err := history.ReadFile(historyPath, records); err != nil {
		return nil, err
	}
	return results.buildReport(records)
}

func (h *host) setUpLocalRun(ctx context.Context) error {
	settings := h.plan.Workload
	ctx, cancel := context.WithTimeout(ctx, setUpTimeout+time.Duration(settings.Handsets)*setUpTimePerHandset)
	defer cancel()
	h.logf("workload %s: starting %d servers in %d sites", settings.Name, settings.Servers, settings.Sites)
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Directory: h.getOverlayDirectory(), Binary: h.options.Binary, CoreCount: settings.ServerCores,
		UsesTLS:     settings.PageFraction > 0,
		ServerCount: settings.Servers, SiteCount: settings.Sites,
		RangeCount: settings.Ranges, Options: buildServerOptions(settings),
	})
	if err != nil {
		return fmt.Errorf("start servers: %w", err)
	}
	if err := h.attachCluster(cluster); err != nil {
		return err
	}
	addedAddresses := map[string]string{}
	for _, server := range h.plan.Servers[settings.Servers:] {
		addedAddresses[server.Name] = ""
	}
	if err := h.provisionGroups(ctx); err != nil {
		return err
	}
	if err := h.startSupervisor(supervisor.Config{AddedAddresses: addedAddresses}); err != nil {
		return err
	}
	return h.connectLocalHandsets(ctx)
}

func (h *host) connectLocalHandsets(ctx context.Context) error {
	config := generator.Config{
		HostCount: 1, ListServers: h.supervisor.ListMemberAddresses, FindSite: h.findLocalServerSite,
	}
	for index := range h.plan.Handsets {
		config.Handsets = append(config.Handsets, index)
	}
	// The servers need about half of the cores.
	config.LoopCount = h.selectLoopCount(len(config.Handsets), 0.5)
	if err := h.startGenerator(config); err != nil {
		return err
	}
	connectionsPerSecond := time.Duration(connectionsPerSecondPerLoop * config.LoopCount)
	rampDuration := time.Duration(h.plan.Workload.Handsets) * time.Second / connectionsPerSecond
	h.connectHandsets(ctx, rampDuration, rampDuration+joinTimeout)
	return nil
}

func (h *host) findLocalServerSite(address netip.AddrPort) int {
	for _, planned := range h.plan.Servers {
		if server := h.cluster.GetServer(planned.Name); server != nil && server.Address == address {
			return planned.Site
		}
	}
	return -1
}
