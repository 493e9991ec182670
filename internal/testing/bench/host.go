package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/bench/adminpool"
	"ringtalk/internal/testing/bench/generator"
	"ringtalk/internal/testing/bench/runclock"
	"ringtalk/internal/testing/bench/supervisor"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// minHandsetsPerLoop keeps a loop's batches of system calls from becoming small.
const minHandsetsPerLoop = 200

// Options configures one host's part of a run.
type Options struct {
	Workload *workload.Workload
	// WorkDirectory receives the servers' data and logs, and must be empty or absent. The empty
	// string selects a temporary directory that is removed afterwards.
	WorkDirectory string
	// Binary is the ringtalk executable for the servers. Empty means the running executable.
	Binary string
	// LoopCount is the number of the generator's event loops. Zero derives it from the cores.
	LoopCount int
	Progress  io.Writer
}

// host runs the servers, the handsets or both. A role that it does not have is nil.
type host struct {
	options       Options
	plan          *workload.Plan
	workDirectory string
	progress      *log.Logger
	startedAt     time.Time
	clock         runclock.Clock

	cluster    *localcluster.Cluster
	admin      *adminpool.Pool
	supervisor *supervisor.Supervisor
	generator  *generator.Generator
	history    *history.Writer
	result     hostResult
}

func newHost(options Options) (_ *host, err error) {
	h := &host{
		options: options, plan: workload.NewPlan(options.Workload), workDirectory: options.WorkDirectory,
		progress: log.New(options.Progress, "", 0), startedAt: time.Now(),
		result: hostResult{FormatVersion: resultFormatVersion, Workload: options.Workload},
	}
	if h.workDirectory == "" {
		h.workDirectory, err = os.MkdirTemp("", "ringtalk-bench-")
		return h, err
	}
	if entries, _ := os.ReadDir(h.workDirectory); len(entries) > 0 {
		return nil, fmt.Errorf("work directory %s is not empty", h.workDirectory)
	}
	return h, os.MkdirAll(h.workDirectory, 0o700)
}

func (h *host) logf(format string, arguments ...any) {
	h.progress.Printf("[%6.1f s] %s", time.Since(h.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
}

func (h *host) getOverlayDirectory() string { return filepath.Join(h.workDirectory, "overlay") }

// isCoordinator reports whether this host creates the groups and is the reference clock.
func (h *host) isCoordinator() bool { return h.result.HostIndex == 0 }

func buildServerOptions(settings *workload.Workload) serverconfig.Options {
	return serverconfig.Options{
		Profiling: true,
		FaultInjection: &serverconfig.FaultInjection{
			SiteDelay: settings.Network.SiteDelay.Duration(), LinkPacketsPerSecond: settings.ServerLinkPacketsPerSecond,
		},
	}
}

func (h *host) createHistory(path string) (err error) {
	h.history, err = history.Create(path)
	return err
}

func (h *host) attachCluster(cluster *localcluster.Cluster) (err error) {
	h.cluster, h.result.RangeCount = cluster, cluster.Deployment.RangeCount
	h.admin, err = adminpool.New(cluster)
	return err
}

// startSupervisor completes config with what does not depend on the number of hosts.
func (h *host) startSupervisor(config supervisor.Config) (err error) {
	config.Plan, config.Cluster, config.Admin, config.Logf = h.plan, h.cluster, h.admin, h.logf
	h.supervisor, err = supervisor.New(config)
	return err
}

func (h *host) selectLoopCount(handsetCount int, coreShare float64) int {
	coreCount := int(coreShare * float64(runtime.GOMAXPROCS(0)))
	return cmp.Or(h.options.LoopCount, max(1, min(coreCount, handsetCount/minHandsetsPerLoop)))
}

// startGenerator completes config with what does not depend on the number of hosts.
func (h *host) startGenerator(config generator.Config) (err error) {
	config.Plan, config.Origin, config.History, config.Logf = h.plan, h.clock.Origin, h.history, h.logf
	config.IssueCredentials = h.cluster.IssueHandset
	for _, founder := range h.cluster.Deployment.Founders {
		config.ServerURLs = append(config.ServerURLs, founder.GetURL())
	}
	config.TLS = h.cluster.HTTPClient.Transport.(*http.Transport).TLSClientConfig
	h.logf("connecting %d handsets on %d event loops", len(config.Handsets), config.LoopCount)
	h.generator, err = generator.New(config)
	return err
}

func (h *host) connectHandsets(ctx context.Context, rampDuration, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	h.generator.Connect(ctx, rampDuration)
	h.logf("handsets started; %d memberships not joined", h.generator.ReadCounters().UnjoinedMemberships)
}

// stop ends the handsets and the servers, and completes the history file.
func (h *host) stop() (err error) {
	if h.generator != nil {
		err = h.generator.Close()
	}
	if h.cluster != nil {
		h.result.addProblem(h.cluster.CheckProcesses())
		h.cluster.Close()
	}
	if h.history != nil {
		err = errors.Join(err, h.history.Close())
	}
	return err
}

func (h *host) removeTemporaryFiles() {
	if h.options.WorkDirectory == "" {
		os.RemoveAll(h.workDirectory)
	}
}
