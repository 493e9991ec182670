package server

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/datadirectory"
	"ringtalk/internal/server/serverconfig"
)

const (
	resolutionTimeout     = 5 * time.Second
	resolutionConcurrency = 32
	// memberSaveDelay keeps membership churn from competing with the replicas for fsync.
	memberSaveDelay = 5 * time.Second
)

// loadOverlayConfig combines the configuration with the stored membership table. Only the server's
// own address must resolve; gossip supplies the address of any other.
func (s *server) loadOverlayConfig(ctx context.Context) (config overlay.Config, err error) {
	ctx, cancel := context.WithTimeout(ctx, resolutionTimeout)
	defer cancel()
	config = overlay.Config{Site: s.config.Site, URL: s.config.HTTP.URL, RangeCount: s.config.RangeCount, HoldDown: s.config.HoldDown}
	if config.Address, err = serverconfig.ResolveAddress(ctx, s.config.Address); err != nil {
		return config, err
	}
	stored, err := datadirectory.LoadMembers(s.config.DataDirectory)
	if err != nil {
		s.logger.Warn("ignoring the stored membership table", "error", err)
	}
	var group errgroup.Group
	group.SetLimit(resolutionConcurrency)
	resolveInto := func(address *netip.AddrPort, hostPort string) {
		group.Go(func() (err error) {
			*address, err = serverconfig.ResolveAddress(ctx, hostPort)
			return err
		})
	}
	config.Bootstrap, config.Members = make([]netip.AddrPort, len(s.config.Bootstrap)), make([]overlay.Member, len(stored))
	for index, hostPort := range s.config.Bootstrap {
		resolveInto(&config.Bootstrap[index], hostPort)
	}
	for index, member := range stored {
		config.Members[index] = overlay.Member{
			Name: member.Name, Site: member.Site, URL: member.URL, BootID: member.BootID,
			State: member.State, Version: member.Version, IsFailed: member.IsFailed,
		}
		if member.Address != "" {
			resolveInto(&config.Members[index].Address, member.Address)
		}
		// A drain continues after a restart, and a drained server does not rejoin by itself.
		if member.Name == s.keys.credentials.Name && (member.State == overlay.StateDraining || member.State == overlay.StateLeft) {
			config.State = member.State
		}
	}
	if err := group.Wait(); err != nil {
		s.logger.Warn("the address of another server does not resolve", "error", err)
	}
	config.Bootstrap = slices.DeleteFunc(config.Bootstrap, func(address netip.AddrPort) bool { return !address.IsValid() })
	if len(config.Bootstrap) == 0 && len(s.config.Bootstrap) > 0 && len(stored) <= 1 {
		return config, group.Wait()
	}
	return config, nil
}

// watchMembers returns a channel that holds the latest table to store. A change of this server's
// own state is passed on at once, so that a restart resumes a drain.
func (s *server) watchMembers() <-chan []overlay.Member {
	tables := make(chan []overlay.Member, 1)
	ring, scheduler := s.node.Overlay, s.port.Environment().Scheduler
	timer := scheduler.NewTimer(func() { replaceValue(tables, ring.ListMembersToStore()) })
	ring.OnMemberChange(func(id wire.ID) {
		if id == ring.SelfID() {
			timer.ResetAfter(0)
		} else {
			timer.ResetIfEarlier(scheduler.Now().Add(memberSaveDelay))
		}
	})
	return tables
}

// persistMembers stores the table, so that a restart does not depend on the bootstrap servers.
func (s *server) persistMembers(ctx context.Context, tables <-chan []overlay.Member) {
	var saved []overlay.Member
	for {
		select {
		case <-ctx.Done():
			return
		case members := <-tables:
			if slices.Equal(members, saved) {
				continue
			}
			if err := saveMembers(s.config.DataDirectory, members); err != nil {
				s.logger.Warn("cannot store the membership table", "error", err)
			} else {
				saved = members
			}
		}
	}
}

func saveMembers(directory string, members []overlay.Member) error {
	stored := make([]datadirectory.Member, len(members))
	for index, member := range members {
		stored[index] = datadirectory.Member{
			Name: member.Name, Site: member.Site, URL: member.URL, BootID: member.BootID,
			State: member.State, Version: member.Version, IsFailed: member.IsFailed,
		}
		if member.Address.IsValid() {
			stored[index].Address = member.Address.String()
		}
	}
	return datadirectory.SaveMembers(directory, stored)
}
