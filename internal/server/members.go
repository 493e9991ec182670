package server

import (
	"context"
	"net"
	"net/netip"
	"net/url"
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
	maxNamedAddressCount  = 4
	// memberSaveDelay keeps the restarts of many peers from competing with the replicas for fsync.
	memberSaveDelay = 5 * time.Second
)

// loadOverlayConfig combines the configuration with the stored membership table. Only the server's
// own address must resolve; gossip supplies the address of any other.
func (s *server) loadOverlayConfig(ctx context.Context) (config overlay.Config, err error) {
	ctx, cancel := context.WithTimeout(ctx, resolutionTimeout)
	defer cancel()
	config = overlay.Config{
		Site: s.config.Site, URL: s.config.HTTP.URL, RangeCount: s.config.RangeCount, HoldDown: s.config.HoldDown,
	}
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
	bootstrap := slices.Concat(s.config.Bootstrap, listNamedAddresses(stored))
	config.Bootstrap, config.Members = make([]netip.AddrPort, len(bootstrap)), make([]overlay.Member, len(stored))
	for index, hostPort := range bootstrap {
		resolveInto(&config.Bootstrap[index], hostPort)
	}
	for index, member := range stored {
		config.Members[index] = overlay.Member{
			Name: member.Name, Site: member.Site, URL: member.URL, BootID: member.BootID,
			State: member.State, Version: member.Version, IsFailed: member.IsFailed,
			LossNumber: member.LossNumber, RepairedLossNumber: member.RepairedLossNumber, AwaitsCopies: member.AwaitsCopies,
			CertificateIssuedAtS: member.CertificateIssuedAtS,
		}
		if member.Address != "" {
			resolveInto(&config.Members[index].Address, member.Address)
		}
		// A drain continues after a restart, and a drained server does not rejoin by itself.
		isLeaving := member.State == overlay.StateDraining || member.State == overlay.StateLeft
		if member.Name == s.keys.credentials.Name && isLeaving {
			config.State = member.State
		}
	}
	if err := group.Wait(); err != nil {
		s.logger.Warn("the address of another server does not resolve", "error", err)
	}
	config.Bootstrap = slices.DeleteFunc(config.Bootstrap, func(address netip.AddrPort) bool {
		return !address.IsValid()
	})
	slices.SortFunc(config.Bootstrap, netip.AddrPort.Compare)
	config.Bootstrap = slices.Compact(config.Bootstrap)
	if len(config.Bootstrap) == 0 && len(s.config.Bootstrap) > 0 && len(stored) <= 1 {
		return config, group.Wait()
	}
	return config, nil
}

// listNamedAddresses returns further bootstrap addresses: the UDP ports of the first members, at the host names
// of their URLs. They find a ring whose addresses have all changed after its bootstrap servers have left.
func listNamedAddresses(members []datadirectory.Member) (addresses []string) {
	for _, member := range members {
		parsed, urlErr := url.Parse(member.URL)
		_, port, addressErr := net.SplitHostPort(member.Address)
		if urlErr != nil || addressErr != nil || member.State == overlay.StateLeft || member.IsFailed {
			continue
		}
		if host := parsed.Hostname(); host != "" && net.ParseIP(host) == nil && len(addresses) < maxNamedAddressCount {
			addresses = append(addresses, net.JoinHostPort(host, port))
		}
	}
	return addresses
}

// watchMembers stores the membership table, so that a restart does not depend on the bootstrap
// servers. A change of this server's own record is stored at once, so that a restart resumes a drain.
func (s *server) watchMembers() *stateFile {
	ring := s.node.Overlay
	file := s.newStateFile(datadirectory.MembersFileName, func() []byte {
		return encodeMembers(ring.ListMembersToStore())
	})
	s.node.Drain.SaveMembers = file.saveNow
	records := durableRecords{}
	ring.OnMemberChange(func(id wire.ID) {
		if member, _ := ring.GetMember(id); records.updateRecord(member) || id == ring.SelfID() {
			file.scheduleSave(0)
		} else {
			file.scheduleSave(memberSaveDelay)
		}
	})
	return file
}

// durableRecords holds the fields of each member that a crash must not lose, because the member may be
// unreachable afterwards. For example, a console needs the URL of a cut-off server to get its alarms.
type durableRecords map[wire.ID]overlay.Member

// updateRecord reports whether member is new or has changed in more than its version and boot ID.
func (r durableRecords) updateRecord(member overlay.Member) (hasChanged bool) {
	member.Version, member.BootID = 0, 0
	hasChanged, r[member.ID] = r[member.ID] != member, member
	return hasChanged
}

func encodeMembers(members []overlay.Member) []byte {
	stored := make([]datadirectory.Member, len(members))
	for index, member := range members {
		stored[index] = datadirectory.Member{
			Name: member.Name, Site: member.Site, URL: member.URL, BootID: member.BootID,
			State: member.State, Version: member.Version, IsFailed: member.IsFailed,
			LossNumber: member.LossNumber, RepairedLossNumber: member.RepairedLossNumber, AwaitsCopies: member.AwaitsCopies,
			CertificateIssuedAtS: member.CertificateIssuedAtS,
		}
		if member.Address.IsValid() {
			stored[index].Address = member.Address.String()
		}
	}
	return datadirectory.EncodeMembers(stored)
}
