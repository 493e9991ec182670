package drain

import (
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
)

// Nobody announces a departure again once the drained server has stopped, so its drain ends only when a peer has stored it.

const (
	// storeDepartureMethod reports whether the peer's disk has the caller as left, with at least the given record version.
	storeDepartureMethod method.Name[uint64, bool] = "store_departure"
	// departureWitnessCount is how many peers one round asks. One confirmation suffices.
	departureWitnessCount = 3
)

type departure struct {
	// version is that of the record whose storage is awaited, or zero before the first round.
	version                  uint64
	isStored, isRoundPending bool
	// lastWitness is the ring position of the next round, so that a few failed disks cannot block a drain.
	lastWitness wire.ID
}

// HasDeparted reports whether this server has left the ring, and a remaining server has stored that.
func (s *Service) HasDeparted() bool {
	return s.Overlay.Self().State == overlay.StateLeft && s.departure.isStored
}

// confirmDeparture starts a round of storeDepartureMethod, unless one is pending or has succeeded.
func (s *Service) confirmDeparture() {
	d := s.departure
	if d.isStored || d.isRoundPending {
		return
	}
	if d.version == 0 {
		d.version, d.lastWitness = s.Overlay.Self().Version, s.Overlay.SelfID()
	}
	var witnesses []wire.ID
	for _, witness := range s.Overlay.ListSuccessors(d.lastWitness, "", departureWitnessCount) {
		d.lastWitness, witnesses = witness.ID, append(witnesses, witness.ID)
	}
	d.isRoundPending = true
	storeDepartureMethod.CallAll(s.Methods, witnesses, d.version, func(isStored map[wire.ID]bool) {
		d.isRoundPending = false
		d.isStored = slices.ContainsFunc(witnesses, func(witness wire.ID) bool { return isStored[witness] })
	})
}

func (s *Service) storeDeparture(caller identity.Identity, version uint64, done func(bool, error)) {
	member, _ := s.Overlay.GetMember(caller.ID)
	isKnown := member.State == overlay.StateLeft && member.Version >= version && s.Overlay.KnowsRing() && !s.isLeaving()
	if !isKnown || s.SaveMembers == nil {
		done(isKnown, nil)
		return
	}
	s.SaveMembers(func(err error) { done(err == nil, nil) })
}
