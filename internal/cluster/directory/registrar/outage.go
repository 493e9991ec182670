package registrar

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const (
	// Two servers that start within simultaneousStartWindow may have been down together.
	simultaneousStartWindow = 15 * time.Second
	// After maxOutageAge, every handset has repeated its states anyway.
	maxOutageAge = time.Hour
	// Within reregistrationTime of a server's restart, each of its handsets has sent a refresh and registered again.
	reregistrationTime = 30 * time.Second
)

// outageMonitor finds the end of a period in which two servers were down. A handset that has joined no group has no
// session to most stores, so only its registrar can tell it that they need its states again.
type outageMonitor struct {
	bootIDs map[wire.ID]uint64
	// restartTimes has the recent restarts of all servers.
	restartTimes map[wire.ID]clock.Time
	// restartedServer is the latest that was seen to restart, at restartedAt.
	restartedServer wire.ID
	restartedAt     clock.Time
	// endedAt is zero until the first such outage.
	endedAt clock.Time
}

func (r *Registrar) startOutageMonitor() {
	r.outage.bootIDs, r.outage.restartTimes = map[wire.ID]uint64{}, map[wire.ID]clock.Time{}
	if r.Overlay.HasEarlierRun() {
		r.outage.restartTimes[r.Overlay.SelfID()] = r.Env.Scheduler.Now()
	}
	for _, member := range r.Overlay.ListCurrentMembers() {
		r.outage.bootIDs[member.ID] = member.BootID
	}
	r.Overlay.OnMemberChange(r.observeRestart)
}

func (r *Registrar) observeRestart(server wire.ID) {
	m, now := &r.outage, r.Env.Scheduler.Now()
	member, _ := r.Overlay.GetMember(server)
	previous, isKnown := m.bootIDs[server]
	if m.bootIDs[server] = member.BootID; !isKnown || previous == member.BootID {
		return
	}
	isDown := func(other overlay.Member) bool { return other.ID != server && !r.Overlay.IsAlive(other.ID) }
	followsRestart := m.restartedAt != 0 && m.restartedServer != server && now.Sub(m.restartedAt) < simultaneousStartWindow
	if followsRestart || slices.ContainsFunc(r.Overlay.ListCurrentMembers(), isDown) {
		m.endedAt = now
	}
	if m.restartedServer, m.restartedAt = server, now; previous != 0 { // A founder has none before its first start.
		m.restartTimes[server] = now
	}
}

// listRestartedServers returns the servers that may lack the registration of a connected handset since their restart.
func (r *Registrar) listRestartedServers() []wire.ID {
	maps.DeleteFunc(r.outage.restartTimes, func(_ wire.ID, at clock.Time) bool { return r.Env.Scheduler.Since(at) > reregistrationTime })
	return wire.SortedIDs(r.outage.restartTimes)
}

// getOutageAgeMillis returns the outage_age_ms of a response on path.
func (r *Registrar) getOutageAgeMillis(path HandsetPath) uint32 {
	age := r.Env.Scheduler.Since(r.outage.endedAt)
	if r.outage.endedAt == 0 || age > maxOutageAge || !path.hasVersion5() {
		return 0
	}
	return uint32(max(age.Milliseconds(), 1))
}
