package forwarder

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// backupsPerSite allows for one that the handset already uses.
const backupsPerSite = 2

// addBackups answers Subscribe.needs_backup. A handset that reaches this server probably reaches the others of its site.
// Without one, it may reach a site in which it has no parent. The choice depends only on the group, so that its
// listeners share the backup's upstream subscription.
func (t *stream) addBackups(parents []overlay.Member, reply *wire.SubscribeReply) {
	ring := t.service.ring
	self := ring.Self()
	reply.IsLeaving = self.State != overlay.StateActive
	isEligible := func(server wire.ID) bool {
		if server == self.ID || slices.ContainsFunc(parents, func(parent overlay.Member) bool { return parent.ID == server }) {
			return false
		}
		if t.layout.mayBeCutOff { // A server that answers this one is probably cut off too.
			return !ring.IsAlive(server) || !ring.IsWatched(server)
		}
		return ring.IsAlive(server)
	}
	backups := ring.ListSuccessorsWhere(t.group, self.Site, backupsPerSite, isEligible)
	if len(backups) == 0 {
		for _, site := range ring.Sites() {
			if site != self.Site && !slices.ContainsFunc(parents, func(parent overlay.Member) bool { return parent.Site == site }) {
				backups = append(backups, ring.ListSuccessorsWhere(t.group, site, 1, isEligible)...)
			}
		}
	}
	for _, backup := range backups {
		reply.Backups = append(reply.Backups, &wire.Parent{Id: backup.ID.Bytes(), Address: backup.Address.String()})
	}
}

// mayBackupsHaveChanged reports whether the latest ring changes include the departure of this server, or the return of
// another in its site. No route need show either.
func (s *Service) mayBackupsHaveChanged() bool {
	self := s.ring.Self()
	for server := range s.changedServers {
		member, _ := s.ring.GetMember(server)
		isActive := member.State == overlay.StateActive
		if server == self.ID && !isActive || server != self.ID && isActive && member.Site == self.Site && s.ring.IsAlive(server) {
			return true
		}
	}
	return false
}

// refreshBackupUsers makes the handsets that need a backup fetch a new reply.
func (t *stream) refreshBackupUsers() {
	for _, child := range t.subscribers {
		switch {
		case !child.needsBackup:
		case t.service.ring.Self().State == overlay.StateActive:
			child.requestPacedRefresh()
		default:
			child.requestRefresh()
		}
	}
}
