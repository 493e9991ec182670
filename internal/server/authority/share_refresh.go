package authority

import (
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/status"
)

// PlanShareFile passes to done the content that this server's share file should have, or nil for no change.
//
// After a server's revocation the share moves to a new epoch, so that the revoked server's share does not match it.
// Servers move independently, so the file also keeps a sealed key for each share that another holder may still have.
func (s *Service) PlanShareFile(done func(*identity.ShareFile)) {
	// Before the join, the membership table may lack holders.
	if s.share == nil || !s.Overlay.IsJoined() {
		done(nil)
		return
	}
	planned := &identity.ShareFile{Share: s.share.Share, SealedKeys: slices.Clone(s.share.SealedKeys)}
	if s.authority != nil && planned.Epoch < s.Directory.GetServerRevocationVersion() {
		s.advanceEpoch(planned)
	}
	if len(planned.SealedKeys) == 0 {
		done(planned)
		return
	}
	s.dropExposedKeys(planned)
	holders, peerIDs := map[wire.ID]wire.ID{}, []wire.ID(nil)
	for _, peer := range s.listOtherHolders() {
		holder := s.getHolder(peer)
		if slices.ContainsFunc(planned.SealedKeys, func(key identity.SealedKey) bool { return key.Holder == holder }) {
			holders[peer.ID], peerIDs = holder, append(peerIDs, peer.ID)
		}
	}
	s.Status.FetchServers(peerIDs, func(servers map[wire.ID]status.Server) {
		isRequired := map[wire.ID]bool{}
		for id, holder := range holders {
			if !hasShareEpoch(servers[id], planned.Epoch) {
				isRequired[holder] = true
			}
		}
		planned.SealedKeys = slices.DeleteFunc(planned.SealedKeys, func(key identity.SealedKey) bool {
			return !isRequired[key.Holder]
		})
		done(planned)
	})
}

// hasShareEpoch reports whether server has confirmed that its disk has a share of epoch, or no share.
func hasShareEpoch(server status.Server, epoch uint64) bool {
	return server.IsReachable && (server.KeyShare == nil || server.KeyShare.Epoch == epoch)
}

// advanceEpoch seals the key for the file's epoch and for each that it skips, since a peer may have stopped at any.
func (s *Service) advanceEpoch(file *identity.ShareFile) {
	latestEpoch, epochs := s.Directory.GetServerRevocationVersion(), []uint64{file.Epoch}
	for _, revocation := range s.Directory.ListServerRevocations() {
		if file.Epoch < revocation.Version && revocation.Version < latestEpoch {
			epochs = append(epochs, revocation.Version)
		}
	}
	slices.Sort(epochs)
	isSealed := map[wire.ID]bool{}
	for _, member := range s.listOtherHolders() {
		if holder := s.getHolder(member); !isSealed[holder] {
			isSealed[holder] = true
			for _, epoch := range epochs {
				file.SealedKeys = append(file.SealedKeys, s.authority.Seal(holder, epoch))
			}
		}
	}
	file.Share = *s.authority.DeriveShare(file.Holder, latestEpoch)
}

// dropExposedKeys deletes the sealed keys that a revoked server's share opens. It keeps them if there is only one
// other holder, because no pair of disks might give the key otherwise.
func (s *Service) dropExposedKeys(file *identity.ShareFile) {
	otherHolders := map[wire.ID]bool{}
	for _, member := range s.listOtherHolders() {
		otherHolders[s.getHolder(member)] = true
	}
	if len(otherHolders) < 2 {
		return
	}
	for name, revocation := range s.Directory.ListServerRevocations() {
		if member, isKnown := s.Overlay.GetMember(wire.ServerID(name)); isKnown {
			holder := s.getHolder(member)
			file.SealedKeys = slices.DeleteFunc(file.SealedKeys, func(key identity.SealedKey) bool {
				return key.Holder == holder && key.Epoch < revocation.Version
			})
		}
	}
}

// listOtherHolders returns the members whose share is not this server's.
func (s *Service) listOtherHolders() []overlay.Member {
	return slices.DeleteFunc(slices.Clone(s.Overlay.Members()), func(member overlay.Member) bool {
		return member.State == overlay.StateLeft || s.getHolder(member) == s.share.Holder
	})
}

// getHolder returns the holder of member's share: its site, unless each server has a share of its own.
func (s *Service) getHolder(member overlay.Member) wire.ID {
	if s.share.Holder == s.Overlay.SelfID() {
		return member.ID
	}
	return identity.ComputeSiteHolder(member.Site)
}

func (s *Service) describeShare() *status.KeyShare {
	if s.share == nil {
		return nil
	}
	return &status.KeyShare{
		Epoch: s.share.Epoch, LatestEpoch: s.Directory.GetServerRevocationVersion(),
		IsOnlyShare: s.Overlay.IsJoined() && len(s.listOtherHolders()) == 0,
	}
}
