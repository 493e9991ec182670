// Package supervisor carries out a workload's faults on the servers of one host, and measures them.
//
// It takes no commands. When a run spans hosts, each one selects a fault's targets by the same
// rule from the workload's seed and the admin API, and acts on those that are its own.
package supervisor

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/bench/adminpool"
	"ringtalk/internal/testing/bench/runclock"
	"ringtalk/internal/testing/workload"
)

// Config describes one host's servers.
type Config struct {
	Plan    *workload.Plan
	Cluster *localcluster.Cluster
	Admin   *adminpool.Pool
	// AddedAddresses maps the name of each server that a fault adds on this host to its address.
	// An empty address selects a free loopback port.
	AddedAddresses map[string]string
	// SelectionLead is how long before a fault its targets are selected. With several hosts it must
	// exceed the time that selection takes, or a slow host would see the controller's successor.
	SelectionLead time.Duration
	// Logf prints progress.
	Logf func(format string, arguments ...any)
}

// Supervisor is safe for concurrent use.
type Supervisor struct {
	config Config
	// impaired maps the name of each local server that is under a fault to the workload.Action.
	impaired sync.Map

	mutex  sync.Mutex
	meters map[string]*meter
}

// New returns the supervisor of running servers.
func New(config Config) (*Supervisor, error) {
	s := &Supervisor{config: config, meters: map[string]*meter{}}
	config.Admin.IsImpaired = s.isImpaired
	return s, applyToServers(config.Cluster.Servers(), s.prepareRollback)
}

// prepareRollback copies the disk of a server that has just started, if any fault can need it.
func (s *Supervisor) prepareRollback(server *localcluster.Server) error {
	isRollback := func(fault workload.Fault) bool { return fault.Action == workload.ActionRollback }
	if slices.ContainsFunc(s.config.Plan.Workload.Faults, isRollback) {
		return server.SaveDisk()
	}
	return nil
}

// RunFaults injects the faults that target servers, and returns when all have ended, or at the
// workload's finish deadline.
func (s *Supervisor) RunFaults(ctx context.Context, clock runclock.Clock) []*Injection {
	ctx, cancel := context.WithTimeout(ctx, s.config.Plan.Workload.GetFinishDeadline()-clock.ReadPlanTime())
	defer cancel()
	var injections []*Injection
	var group sync.WaitGroup
	for index, fault := range s.config.Plan.Workload.Faults {
		if !fault.AffectsHandsets() {
			injector := &injector{Supervisor: s, clock: clock, fault: fault, result: Injection{FaultIndex: index}}
			injections = append(injections, &injector.result)
			group.Go(func() { injector.run(ctx) })
		}
	}
	group.Wait()
	return injections
}

// ListMemberAddresses returns the addresses of the local servers that have not been drained. It
// includes failed servers, of which a handset's configuration would not know.
func (s *Supervisor) ListMemberAddresses() []netip.AddrPort {
	var addresses []netip.AddrPort
	for _, server := range s.config.Cluster.Servers() {
		if action, _ := s.impaired.Load(server.Name); action != workload.ActionDrain {
			addresses = append(addresses, server.Address)
		}
	}
	return addresses
}

func (s *Supervisor) isImpaired(serverName string) bool {
	_, isImpaired := s.impaired.Load(serverName)
	return isImpaired
}

// applyToServers runs operation on all servers at once.
func applyToServers[Server any](servers []Server, operation func(Server) error) error {
	failures := make([]error, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		group.Go(func() { failures[index] = operation(server) })
	}
	group.Wait()
	return errors.Join(failures...)
}
