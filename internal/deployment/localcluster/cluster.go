// Package localcluster runs servers as child processes on this host, and injects faults into them.
//
// Start creates a whole overlay on loopback. For an overlay that spans hosts, call
// deployment.Initialize once, copy its directory to each host, and there call Open and StartServers.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/serverconfig"
)

const bootstrapCount = 3

// Config describes a cluster. Open uses only the fields up to CoreCount.
type Config struct {
	// Directory is the overlay directory. For Start it must be empty or absent.
	Directory string
	// Binary is the path of the ringtalk executable. Empty means the running executable.
	Binary string
	// CoreCount, if not zero, pins each server to this many cores. Servers share cores only if the
	// host has too few.
	CoreCount int

	// The servers are named by FormatServerName, and server i is in site i modulo SiteCount.
	ServerCount int
	// FirstPort, if not zero, gives server i the port FirstPort+i instead of any free one.
	FirstPort int
	// SiteCount of zero means 3.
	SiteCount int
	// RangeCount of zero means the default of deployment.Spec.
	RangeCount int
	// OmitsFallbackGroups is that of deployment.Spec.
	OmitsFallbackGroups bool
	// UsesTLS serves HTTPS on loopback too.
	UsesTLS bool
	// Options applies to every server. Isolate requires Options.FaultInjection.
	Options serverconfig.Options
}

// Cluster is the set of servers that this process manages. It is safe for concurrent use.
type Cluster struct {
	// Deployment holds the overlay's authority and range count.
	Deployment *deployment.Deployment
	// Operator authenticates to the admin API.
	Operator *identity.Credentials
	// HTTPClient trusts the servers' HTTPS certificates.
	HTTPClient *http.Client

	config           Config
	startedCount     atomic.Int32
	mutex            sync.Mutex
	servers          []*Server
	portReservations []*Reservation
	nextServerIndex  int
	isClosed         bool
}

// FormatServerName returns the name of the server with the zero-based index: server-1 for 0.
func FormatServerName(index int) string { return fmt.Sprint("server-", index+1) }

// FormatSiteName returns the name of the site with the zero-based index: site-1 for 0.
func FormatSiteName(index int) string { return fmt.Sprint("site-", index+1) }

// Start initializes an overlay, starts its servers and waits until all are ready. The servers run
// until Close or the end of this process; ctx bounds only the wait.
func Start(ctx context.Context, config Config) (_ *Cluster, err error) {
	cluster := &Cluster{config: config}
	defer func() {
		if err != nil {
			cluster.Close()
		}
	}()
	spec := deployment.Spec{
		RangeCount: config.RangeCount, Options: config.Options, OmitsFallbackGroups: config.OmitsFallbackGroups,
	}
	var names []string
	for range config.ServerCount {
		founder, err := cluster.completeSpec(deployment.ServerSpec{})
		if err != nil {
			return nil, err
		}
		spec.Founders, names = append(spec.Founders, founder), append(names, founder.Name)
	}
	if _, err := deployment.Initialize(config.Directory, spec); err != nil {
		return nil, err
	}
	if err := cluster.openDeployment(); err != nil {
		return nil, err
	}
	if err := cluster.StartServers(names...); err != nil {
		return nil, err
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	return cluster, nil
}

// Open returns a cluster without running servers for an existing overlay directory.
func Open(config Config) (*Cluster, error) {
	cluster := &Cluster{config: config}
	if err := cluster.openDeployment(); err != nil {
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) openDeployment() (err error) {
	if c.config.Binary == "" {
		if c.config.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.Deployment, err = deployment.Open(c.config.Directory); err != nil {
		return err
	}
	if c.HTTPClient, err = httpapi.LoadHTTPSClient(c.Deployment.GetTLSAuthorityPath()); err != nil {
		return err
	}
	c.nextServerIndex = len(c.Deployment.Founders)
	c.Operator, err = identity.LoadCredentials(c.Deployment.GetOperatorPath())
	return err
}

// StartServers starts servers that are enrolled in the overlay directory. It does not wait.
func (c *Cluster) StartServers(names ...string) error {
	for _, name := range names {
		server, err := c.newServer(name)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		server.isClosed = c.isClosed
		c.servers = append(c.servers, server)
		c.mutex.Unlock()
		if err := server.Start(); err != nil {
			return err
		}
	}
	return nil
}

// AddServer enrolls and starts a server, and waits until it is ready. An empty Name, Site or
// Address of spec is chosen as in Start. The server joins through the bootstrap addresses, or
// else through running servers of this cluster, or else through founders.
func (c *Cluster) AddServer(ctx context.Context, spec deployment.ServerSpec, bootstrap ...string) (*Server, error) {
	spec, err := c.completeSpec(spec)
	if err != nil {
		return nil, err
	}
	if running := c.ListRunningServers(); len(bootstrap) == 0 {
		for _, server := range running[:min(len(running), bootstrapCount)] {
			bootstrap = append(bootstrap, server.Address.String())
		}
	}
	if err := c.Deployment.EnrollServer(spec, bootstrap); err != nil {
		return nil, err
	}
	if err := c.StartServers(spec.Name); err != nil {
		return nil, err
	}
	server := c.GetServer(spec.Name)
	return server, server.WaitUntilReady(ctx)
}

func (c *Cluster) completeSpec(spec deployment.ServerSpec) (deployment.ServerSpec, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	spec.Name = cmp.Or(spec.Name, FormatServerName(c.nextServerIndex))
	spec.Site = cmp.Or(spec.Site, FormatSiteName(c.nextServerIndex%cmp.Or(c.config.SiteCount, 3)))
	port := c.config.FirstPort + c.nextServerIndex
	c.nextServerIndex++
	if spec.Address == "" && c.config.FirstPort != 0 {
		if port < 1 || port > math.MaxUint16 {
			return spec, fmt.Errorf("the port of %s is %d, expected 1 to %d", spec.Name, port, math.MaxUint16)
		}
		spec.Address = formatLoopbackAddress(port)
		if err := checkAddressIsFree(spec.Address); err != nil {
			return spec, fmt.Errorf("the port of %s is not available: %w", spec.Name, err)
		}
	}
	if spec.Address == "" {
		reservation, err := ReservePorts(1)
		if err != nil {
			return spec, err
		}
		spec.Address, c.portReservations = reservation.Address(), append(c.portReservations, reservation)
	}
	if c.config.UsesTLS {
		spec.URL = cmp.Or(spec.URL, "https://"+spec.Address)
	}
	return spec, nil
}

// Servers returns every server that was ever started, in that order.
func (c *Cluster) Servers() []*Server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.servers)
}

// ListRunningServers returns the servers that have a process, even a paused one.
func (c *Cluster) ListRunningServers() []*Server {
	return slices.DeleteFunc(c.Servers(), func(server *Server) bool { return server.ProcessID() == 0 })
}

// GetServer returns the named server, or nil.
func (c *Cluster) GetServer(name string) *Server {
	for _, server := range c.Servers() {
		if server.Name == name {
			return server
		}
	}
	return nil
}

// ListAddressStrings returns the UDP addresses of the running servers.
func (c *Cluster) ListAddressStrings() []string {
	return collectFromRunning(c, func(server *Server) string { return server.Address.String() })
}

// ListURLs returns the HTTP base URLs of the running servers.
func (c *Cluster) ListURLs() []string {
	return collectFromRunning(c, func(server *Server) string { return server.URL })
}

func collectFromRunning[T any](c *Cluster, getField func(*Server) T) []T {
	var fields []T
	for _, server := range c.ListRunningServers() {
		fields = append(fields, getField(server))
	}
	return fields
}

// WaitUntilReady waits until every server that was not stopped on purpose is ready.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	for _, server := range c.ListRunningServers() {
		if err := server.waitUntilReady(ctx, c.CheckProcesses); err != nil {
			return err
		}
	}
	return c.CheckProcesses()
}

// CheckProcesses returns an error, with the end of the log, for each server that exited by itself.
func (c *Cluster) CheckProcesses() error {
	var problems []error
	for _, server := range c.Servers() {
		problems = append(problems, server.CheckProcess())
	}
	return errors.Join(problems...)
}

// Close kills all servers and waits for them. It keeps the directory.
func (c *Cluster) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	var group sync.WaitGroup
	for _, server := range c.servers {
		group.Go(server.close)
	}
	group.Wait()
	for _, reservation := range c.portReservations {
		reservation.Release()
	}
	c.portReservations = nil
}
