package overlay

// minCutOffCount is the number of servers of a site that must be down to implicate the others.
const minCutOffCount = 2

// IsSiteCutOff reports whether several servers of another site are down and none has answered since
// its last heartbeat was due. The servers that nobody watches then probably are unreachable too.
func (o *Overlay) IsSiteCutOff(site string) bool {
	downCount := 0
	for _, link := range o.linkList {
		switch entry := o.members[link.id]; {
		case entry == nil || entry.Site != site:
		case link.isDown:
			downCount++
		case link.confirmedAt != 0 &&
			o.env.Scheduler.Since(link.confirmedAt) < o.GetHeartbeatInterval()+probeCount*o.getProbeInterval():
			return false
		}
	}
	return site != o.self.Site && downCount >= minCutOffCount
}
