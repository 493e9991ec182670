// Package sim runs the production servers and handsets on a simulated clock, network and disk, and
// judges the handsets' history with package checker. A seed reproduces an execution exactly.
//
// Cluster is the API for scripted scenarios. RunWorkload runs a benchmark workload on it, and
// RunSeed a random scenario with faults.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/checker"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

const (
	// pollInterval is how often the simulator evaluates a condition that it waits for.
	pollInterval = 10 * time.Millisecond
	// setupTimeout bounds each step of bringing a cluster up.
	setupTimeout = time.Minute
	// descriptorSpreadDuration lets gossip deliver every range's descriptor. Before that, each
	// server's readiness check computes the placement of all ranges, and the checks are serial.
	descriptorSpreadDuration = 3 * time.Second
)

// Output says where a simulation writes besides its report. The zero value writes nothing.
type Output struct {
	// History receives every record.
	History history.Sink
	// Log receives the faults, the handsets' events and all nodes' log records.
	Log io.Writer
}

// Acceleration has the options that make the largest simulations feasible. They are off by default,
// because each one reduces what a simulation tests (journal/control-plane-scale.md).
type Acceleration struct {
	// IsParallel runs each site on its own goroutine; see simnet.Network.EnableParallelSites.
	IsParallel bool
	// StubsCryptography is that of simnet.Network.
	StubsCryptography bool
}

// Config describes a cluster. A zero field selects the stated default.
type Config struct {
	Output
	Acceleration
	Seed        uint64
	ServerCount int // Default 3.
	SiteCount   int // Default 3. Servers are assigned to sites in turn.
	RangeCount  int // Default 4.
	// ServersPerHost, if not zero, gives that many consecutive servers the name of one host.
	ServersPerHost int
	// ProtocolVersion is the first Server.ProtocolVersion of each server. No server can return to a version below the cluster's.
	ProtocolVersion wire.ProtocolVersion

	HandsetLink, ServerLink netem.Profile
	SiteDelay               time.Duration
	// HandsetAccess adds a radio and a NAT to HandsetLink. See Cluster.StartLinkSchedules.
	HandsetAccess netem.AccessProfile
	// ServerPacketsPerSecond is the argument of simnet.Host.SetCapacity. Default unlimited.
	ServerPacketsPerSecond int
	// SiteCoreCount, if not zero, makes the servers of each site share a simnet.CPU with that many cores.
	SiteCoreCount int
	// ServerLinkPacketsPerSecond is each server's simnet.Host.PacketLimit. Default unlimited.
	ServerLinkPacketsPerSecond int
	// DiskLatency is the mean duration of a write. Default 2 ms.
	DiskLatency time.Duration
	// HasFallbackGroups gives each site a fallback group, as the initialization of a real overlay does.
	HasFallbackGroups bool
	// HoldDown is overlay.Config.HoldDown.
	HoldDown time.Duration
	// DurableMarkerCount is how many servers, from the first on, have Server.HasDurableMarker.
	DurableMarkerCount int

	// FrameBytes is the payload size of a frame. Default 60.
	FrameBytes int
	// FramesPerDatagram and UseHomeServer are those of handset.Config.
	FramesPerDatagram int
	UseHomeServer     bool
	// CatchUp makes the handsets download each burst that they missed.
	CatchUp bool
	// CertificateAge is how long before their start the nodes were enrolled.
	CertificateAge time.Duration
}

// Cluster is a simulated deployment. It is not safe for concurrent use.
type Cluster struct {
	*simnet.Network
	Servers  []*Server
	Handsets []*Handset
	// CPUs has an element per site, or none without Config.SiteCoreCount.
	CPUs []*simnet.CPU
	// OnRangeChange, if not nil, observes each change of a replica. It runs inside the server's
	// machine, so it must inject faults through AfterFunc.
	OnRangeChange func(*Server, wire.RangeID)

	config    Config
	entropy   io.Reader
	authority *identity.Authority
	checker   *checker.Checker
	sink      synchronizedSink
	faults    []*Fault
	// consoles are the handsets of the dispatchers, who listen only to fallback groups.
	consoles []*Handset
	// recordsAlarms is set by AddSiteDispatchers.
	recordsAlarms bool
	restrictions  []*Restriction
	quorum        quorumTracker
	// linkScheduleStart is zero before StartLinkSchedules.
	linkScheduleStart time.Duration
}

// synchronizedSink takes the records of sites that run in parallel.
type synchronizedSink struct {
	mutex sync.Mutex
	sinks history.MultiSink
}

func (s *synchronizedSink) Add(record *history.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sinks.Add(record)
}

// NewCluster initializes an overlay and runs it until every server is ready.
func NewCluster(config Config) (*Cluster, error) {
	config.ServerCount = cmp.Or(config.ServerCount, 3)
	config.SiteCount = cmp.Or(config.SiteCount, 3)
	config.RangeCount = cmp.Or(config.RangeCount, 4)
	config.DiskLatency = cmp.Or(config.DiskLatency, 2*time.Millisecond)
	config.FrameBytes = cmp.Or(config.FrameBytes, 60)

	cluster := &Cluster{Network: simnet.New(config.Seed), config: config, checker: checker.New()}
	cluster.SiteDelay, cluster.entropy = config.SiteDelay, cluster.NewEntropy()
	cluster.sink.sinks = history.MultiSink{cluster.checker}
	cluster.quorum = quorumTracker{cluster: cluster, losses: map[quorumLossKey][]history.Record{}}
	if config.History != nil {
		cluster.sink.sinks = append(cluster.sink.sinks, config.History)
	}
	if config.Log != nil {
		cluster.SetLogOutput(config.Log, slog.LevelDebug)
	}
	cluster.StubsCryptography = config.StubsCryptography
	if config.IsParallel {
		if config.SiteDelay <= 0 {
			return nil, fmt.Errorf("the delay between sites is %v; a parallel simulation requires a positive one", config.SiteDelay)
		}
		cluster.EnableParallelSites()
	}
	for site := 0; site < config.SiteCount && config.SiteCoreCount > 0; site++ {
		cluster.CPUs = append(cluster.CPUs, cluster.AddCPU(workload.FormatSiteName(site), config.SiteCoreCount))
	}
	cluster.authority = requireValue(identity.NewAuthority(cluster.entropy))
	if err := cluster.startFounders(); err != nil {
		return nil, err
	}
	if config.IsParallel {
		cluster.RunFor(descriptorSpreadDuration)
	}
	if !cluster.WaitUntil(cluster.AreServersReady, setupTimeout) {
		return nil, fmt.Errorf("the servers are not ready %v after their start", setupTimeout)
	}
	return cluster, nil
}

func (c *Cluster) startFounders() error {
	var founders []overlay.Member
	for index := range c.config.ServerCount {
		server := c.createServer(index % c.config.SiteCount)
		founders = append(founders, overlay.Member{Name: server.Name(), Site: server.Site(), Address: server.Address()})
	}
	placement := overlay.PlaceRanges(founders, c.config.RangeCount)
	pinnedStates := map[string][]*wire.RangeModuleState{}
	placeRange := func(rangeID wire.RangeID) []wire.ID { return placement[rangeID] }
	for _, server := range c.Servers {
		version := cmp.Or(server.ProtocolVersion, wire.CurrentProtocolVersion)
		if err := replica.InitializeDisk(server.Disk, server.ID, version, c.config.RangeCount, placeRange); err != nil {
			return fmt.Errorf("initialize the disk of %s: %w", server.Name(), err)
		}
		if err := c.initializePinnedRange(server, founders, pinnedStates); err != nil {
			return err
		}
		server.knownMembers = founders
		server.SaveDiskCopy()
		server.startNode()
	}
	return nil
}

// WaitUntil runs the simulation until condition holds or timeout has passed, and reports whether it
// holds. Unlike RunUntil, it evaluates condition only every 10 ms.
func (c *Cluster) WaitUntil(condition func() bool, timeout time.Duration) bool {
	deadline, isFinished := c.Now()+timeout, false
	c.pollUntil(func() bool {
		isFinished = condition() || c.Now() >= deadline
		return isFinished
	})
	c.RunUntil(func() bool { return isFinished }, timeout+pollInterval)
	return condition()
}

// pollUntil calls step now, and then every pollInterval, until it returns true.
func (c *Cluster) pollUntil(step func() bool) {
	if !step() {
		c.AfterFunc(pollInterval, func() { c.pollUntil(step) })
	}
}

// AreServersReady reports whether every server that has not been removed runs and is ready.
func (c *Cluster) AreServersReady() bool {
	return !slices.ContainsFunc(c.Servers, func(server *Server) bool { return !server.IsRemoved && !server.IsReady() })
}

// CheckHistory releases every open press, lets the outcomes and the last frames arrive, and judges
// the history. It ends the simulation.
func (c *Cluster) CheckHistory(options checker.Options) (*checker.Report, error) {
	c.releasePresses()
	c.RunFor(time.Second)
	for _, handset := range slices.Concat(c.Handsets, c.consoles) {
		handset.user.Flush()
	}
	for _, server := range c.Servers {
		server.requireNoRaftError()
	}
	c.recordFaults()
	return c.checker.Check(options)
}

func (c *Cluster) releasePresses() {
	const outcomeTimeout = 15 * time.Second
	pressing := selectElements(c.Handsets, (*Handset).hasOpenPress)
	for _, handset := range pressing {
		handset.user.ReleaseAll()
	}
	c.WaitUntil(func() bool { return !slices.ContainsFunc(pressing, (*Handset).hasOpenPress) }, outcomeTimeout)
}

// createHost gives most hosts a clock rate error at one of the assumed bounds.
func (c *Cluster) createHost(name string, site int, link netem.Profile) *simnet.Host {
	const bound = clock.MaxRateErrorPPM
	rateError := min(max(c.Random().Int64N(6*bound+1)-3*bound, -bound), bound)
	return c.AddHost(simnet.HostConfig{
		Name: name, Site: workload.FormatSiteName(site), Link: link, RateErrorPPM: rateError,
	})
}

func (c *Cluster) issueCredentials(request identity.Request) *identity.Credentials {
	return requireValue(c.authority.Issue(c.entropy, c.WallClock().Add(-c.config.CertificateAge), request))
}

func (c *Cluster) getHistoryTime() history.Time { return history.ConvertDuration(c.Now()) }

// requireValue panics on an error that only a defect can cause, since a simulation does no I/O.
func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
