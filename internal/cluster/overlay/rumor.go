package overlay

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

const (
	// rumorLifetime is several times what the heartbeats need to reach 1,000 servers.
	rumorLifetime = 5 * time.Second
	// maxRumorsPerPing keeps a ping within one datagram.
	maxRumorsPerPing = 32
)

// rumor says that some server has found another to be down. Rumors travel in heartbeats, so any number of them
// costs no more datagrams than one. They change no server's own verdict.
type rumor struct {
	server                wire.ID
	startedAt, receivedAt clock.Time
}

type rumorTable struct {
	// rumors is ordered by receivedAt. expiredRumorCount earlier ones have been removed.
	rumors            []rumor
	expiredRumorCount int
	rumorObservers    []func(wire.ID)
}

// SpreadFailureRumor tells all servers, within a few seconds and without a guarantee, that server seems to be down.
func (o *Overlay) SpreadFailureRumor(server wire.ID) { o.addRumor(server, 0) }

// OnFailureRumor adds an observer of all rumors, which gets at most one per server and rumorLifetime.
func (o *Overlay) OnFailureRumor(observer func(server wire.ID)) {
	o.rumorObservers = append(o.rumorObservers, observer)
}

func (o *Overlay) addRumor(server wire.ID, age time.Duration) {
	o.expireRumors()
	isKnown := slices.ContainsFunc(o.rumors, func(known rumor) bool { return known.server == server })
	if isKnown || age >= rumorLifetime || o.members[server] == nil {
		return
	}
	now := o.env.Scheduler.Now()
	o.rumors = append(o.rumors, rumor{server, now.Add(-age), now})
	for _, observer := range o.rumorObservers {
		observer(server)
	}
}

func (o *Overlay) expireRumors() {
	for len(o.rumors) > 0 && o.env.Scheduler.Since(o.rumors[0].receivedAt) >= rumorLifetime {
		o.rumors, o.expiredRumorCount = o.rumors[1:], o.expiredRumorCount+1
	}
}

// takeRumors returns rumors that have not been sent on link yet. Each hop adds a tick to their age, so a rumor ends
// even if pings wait for longer than its lifetime.
func (o *Overlay) takeRumors(link *link) (records []*wire.OverlayRumor) {
	o.expireRumors()
	index := max(link.sentRumorCount-o.expiredRumorCount, 0)
	for ; index < len(o.rumors) && len(records) < maxRumorsPerPing; index++ {
		age := o.env.Scheduler.Since(o.rumors[index].startedAt) + tickInterval
		records = append(records, &wire.OverlayRumor{Server: o.rumors[index].server.Bytes(), AgeMs: uint32(age.Milliseconds())})
	}
	link.sentRumorCount = o.expiredRumorCount + index
	return records
}
