package revocation

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
)

// pinnedEnforcementTimeout is how long a revocation waits for the pinned ranges. They exist to serve beyond a
// partition, so it then succeeds without them. The stamps apply it there as soon as the partition heals.
const pinnedEnforcementTimeout = time.Second

// pollFallbackGroups returns the fallback groups in whose range no majority has confirmed revision, and asks their
// voters again. isAwaited means that the majority of one of them seems to be alive.
func (l *List) pollFallbackGroups(revision *wire.DirectoryRevision) (unconfirmed []string, isAwaited bool) {
	var sites []string
	for _, member := range l.Overlay.ListCurrentMembers() {
		if !slices.Contains(sites, member.Site) {
			sites = append(sites, member.Site)
		}
	}
	slices.Sort(sites)
	for _, site := range sites {
		for _, group := range l.Overlay.ListFallbackGroups(site) {
			if rangeID := wire.GetPinnedRange(group); l.pollRanges([]wire.RangeID{rangeID}, revision) > 0 {
				unconfirmed = append(unconfirmed, group)
				isAwaited = isAwaited || l.IsMajorityAlive(l.Overlay.LocateRange(rangeID).ListVoters())
			}
		}
	}
	return unconfirmed, isAwaited
}
