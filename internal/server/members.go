package server

import (
	"context"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/datadirectory"
)

// memberSaveDelay keeps the restarts of many peers from competing with the replicas for fsync.
const memberSaveDelay = 5 * time.Second

// loadOverlayConfig combines the configuration with the stored membership table.
func (s *server) loadOverlayConfig(ctx context.Context) (config overlay.Config, err error) {
	config = overlay.Config{
		Site: s.config.Site, URL: s.config.HTTP.URL, RangeCount: s.config.RangeCount, HoldDown: s.config.HoldDown,
		HasDurableMarker: s.getMarker().IsDurable,
	}
	stored, err := datadirectory.LoadMembers(s.config.DataDirectory)
	if err != nil {
		s.logger.Warn("ignoring the stored membership table", "error", err)
	}
	config.Members = make([]overlay.Member, len(stored))
	for index, member := range stored {
		config.Members[index] = overlay.Member{
			Name: member.Name, Site: member.Site, URL: member.URL, BootID: member.BootID,
			State: member.State, Version: member.Version, IsFailed: member.IsFailed,
			LossNumber: member.LossNumber, RepairedLossNumber: member.RepairedLossNumber, AwaitsCopies: member.AwaitsCopies,
			CertificateIssuedAtS: member.CertificateIssuedAtS, Capacity: member.Capacity, DoubleLossAtS: member.DoubleLossAtS,
			DrainRequest: overlay.DrainRequest{Version: member.DrainRequestVersion, IsDraining: member.IsDrainRequested},
		}
		// A drain continues after a restart, and a drained server does not rejoin by itself.
		if member.Name == s.keys.credentials.Name && member.State.IsLeaving() {
			config.State = member.State
		}
	}
	return config, s.resolveAddresses(ctx, &config, stored)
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

// updateRecord reports whether member is new or has changed in more than its version, boot ID and capacity.
func (r durableRecords) updateRecord(member overlay.Member) (hasChanged bool) {
	member.Version, member.BootID, member.Capacity = 0, 0, 0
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
			CertificateIssuedAtS: member.CertificateIssuedAtS, Capacity: member.Capacity, DoubleLossAtS: member.DoubleLossAtS,
			DrainRequestVersion: member.DrainRequest.Version, IsDrainRequested: member.DrainRequest.IsDraining,
		}
		if member.Address.IsValid() {
			stored[index].Address = member.Address.String()
		}
	}
	return datadirectory.EncodeMembers(stored)
}
