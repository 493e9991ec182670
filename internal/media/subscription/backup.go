package subscription

import (
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// A handset that reaches only some sites may have one usable server in its route, or none. It then keeps backups: servers
// outside the route that its parents name. A backup is a standby while a better parent delivers.

const (
	// requiredPathCount is the number of usable parents, backups included, that a handset maintains.
	requiredPathCount = 2
	// unreachableDelay lets all parents answer after an outage of the handset's link.
	unreachableDelay = 3 * time.Second
)

type backupState struct {
	// isNeeded is Subscribe.needs_backup. It stays set until the route has enough usable servers again.
	isNeeded bool
	// hasShortage says that the parents have been asked to name a backup, and too few parents have confirmed since.
	hasShortage bool
	// attemptCount selects among the named servers, some of which may be unreachable.
	attemptCount int
	// named has the servers of the latest reply that named any.
	named []*wire.Parent
}

func (p *parent) isUsable() bool { return p.mayReachReplicas() && !p.report.isLeaving }

func (p *parent) canDeliver() bool { return p.isUsable() && p.isConfirmed() }

func (s *Subscription) countParents(isCounted func(*parent) bool) (count int) {
	for _, parent := range s.parents {
		if isCounted(parent) {
			count++
		}
	}
	return count
}

// countUnreachableParents counts the assigned parents that have been silent for unreachableDelay while another answered.
func (s *Subscription) countUnreachableParents(now clock.Time) (count int) {
	isJoined := slices.ContainsFunc(s.parents, (*parent).isConfirmed)
	for _, parent := range s.parents {
		switch {
		case !isJoined || !parent.isAssigned || parent.isResponsive() || parent.IsHandshakeQueued():
			parent.unreachableAt = 0
		case parent.unreachableAt == 0:
			parent.unreachableAt = now.Add(unreachableDelay)
			fallthrough
		case now < parent.unreachableAt:
			s.timer.ResetIfEarlier(parent.unreachableAt)
		default:
			count++
		}
	}
	return count
}

// selectBackups decides whether backups are needed, and which parents they are.
func (s *Subscription) selectBackups(now clock.Time) {
	if !s.config.Self.IsZero() || s.route == nil || s.config.Group.IsFallbackGroup() {
		return
	}
	state := &s.backups
	deliveringCount := s.countParents(func(p *parent) bool { return p.isAssigned && p.canDeliver() })
	requiredCount, unreachableCount := min(requiredPathCount, len(s.route.Parents)), s.countUnreachableParents(now)
	areAllCutOff := s.countParents((*parent).isConfirmed) > 0 && s.countParents((*parent).isUsable) == 0 &&
		s.countParents((*parent).isResponsive) < len(s.parents)
	if deliveringCount >= requiredCount {
		*state = backupState{}
	} else if areAllCutOff || s.countParents(func(p *parent) bool { return p.isAssigned })-unreachableCount < requiredCount {
		state.isNeeded = true
	}
	pathCount := deliveringCount
	for _, parent := range s.parents {
		if parent.isBackup = state.isNeeded && !parent.isAssigned && parent.isUsable() && pathCount < requiredPathCount; parent.isBackup {
			pathCount++
		}
	}
	hadShortage := state.hasShortage
	state.hasShortage = state.isNeeded && s.countParents((*parent).canDeliver) < requiredPathCount
	for _, parent := range s.parents {
		if state.hasShortage && !hadShortage && parent.unansweredCount == 0 {
			parent.nextSend = min(parent.nextSend, now)
		}
	}
}

// addBackup subscribes to one of the servers that a parent has named, unless there are enough.
func (s *Subscription) addBackup(named []*wire.Parent) {
	if len(named) > 0 {
		s.backups.named = named
	}
	named = slices.DeleteFunc(slices.Clone(named), func(server *wire.Parent) bool { return s.HasParent(wire.ParseID(server.Id)) })
	isPath := func(p *parent) bool { return p.canDeliver() || !p.isAssigned && p.isUsable() }
	if !s.backups.isNeeded || len(named) == 0 || s.countParents(isPath) >= requiredPathCount {
		return
	}
	selected := named[s.backups.attemptCount%len(named)]
	if address, err := netip.ParseAddrPort(selected.Address); err == nil {
		// One that has never confirmed is probably out of reach. The others may return.
		s.removeParents(func(p *parent) bool { return !p.isAssigned && !p.isResponsive() && p.confirmedMode == ModeNone })
		added := s.connectParent(wire.ParseID(selected.Id), address)
		added.requestedMode = ModeStandby
		s.parents = append(s.parents, added)
		s.backups.attemptCount++
	}
}

// mayNeedAsBackup reports whether an unassigned parent is a backup, or would be one if it recovered.
func (s *Subscription) mayNeedAsBackup(unassigned *parent) bool {
	return unassigned.isBackup || s.backups.hasShortage && !unassigned.report.isLeaving
}

// getDeliverer returns the parent that must send every batch: the primary, or a backup if no server of the route can.
func (s *Subscription) getDeliverer() *parent {
	if !s.backups.isNeeded {
		return s.getPrimary()
	}
	for _, parent := range s.parents { // The assigned ones come first.
		if parent.isAssigned && parent.canDeliver() || parent.isBackup && parent.isUsable() {
			return parent
		}
	}
	return s.getPrimary()
}

// selectBackupMode keeps a backup delivering for as long as it has frames that deliverer does not send.
func (s *Subscription) selectBackupMode(backup, deliverer *parent) wire.SubscribeMode {
	isAhead := backup.requestedMode == ModeAll && backup.deliveredAt.Sub(deliverer.deliveredAt) > maxDeliveryInterval
	if !s.isPassive && (backup == deliverer || isAhead) {
		return ModeAll
	}
	return ModeStandby
}
