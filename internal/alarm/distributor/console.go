package distributor

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// watchLifetime exceeds the stalls of a cellular link, after which a console needs no new backlog.
const watchLifetime = 15 * time.Second

// deliveryDeadline is the limit of P6. A console may have no other server, so its feed has no backoff until then.
const deliveryDeadline = time.Second

// A sample of the unreachable servers has up to sampleSize of them, and replaces one per sampleInterval.
const (
	sampleSize     = 4
	sampleInterval = 2500 * time.Millisecond
)

// consoleTable holds the dispatchers that watch the alarms through this server.
type consoleTable struct {
	service *Service
	// list is in order of arrival.
	list          []*console
	expiryTimer   *clock.Timer
	localWatchers []*func()
	announced     *wire.AlarmWatchStatus
}

type console struct {
	session     *transport.Session
	feed        *feed
	refreshedAt clock.Time
	isStandby   bool
}

func newConsoleTable(service *Service) *consoleTable {
	t := &consoleTable{service: service}
	t.expiryTimer = service.env.Scheduler.NewTimer(t.removeEnded)
	transport.HandleProto(service.endpoint, wire.KindAlarmWatch, transport.FromHandsets, t.handleWatch)
	transport.HandleProto(service.endpoint, wire.KindAlarmAction, transport.FromHandsets, t.handleAction)
	return t
}

func (t *consoleTable) findConsole(session *transport.Session) *console {
	if index := slices.IndexFunc(t.list, func(known *console) bool { return known.session == session }); index >= 0 {
		return t.list[index]
	}
	return nil
}

func (t *consoleTable) isDispatcher(session *transport.Session) bool {
	return t.service.directory.GetRole(session.Peer()) >= identity.RoleDispatcher
}

func (t *consoleTable) removeEnded() {
	t.list = slices.DeleteFunc(t.list, func(known *console) bool {
		isExpired := t.service.env.Scheduler.Since(known.refreshedAt) > watchLifetime
		if !isExpired && !known.session.IsClosed() && t.isDispatcher(known.session) {
			return false
		}
		known.feed.timer.Stop()
		return true
	})
	if len(t.list) > 0 {
		t.expiryTimer.ResetAfter(time.Second)
	}
}

func (t *consoleTable) notifyChange() {
	for _, known := range t.list {
		known.feed.scheduleChanges(0)
	}
	for _, onChange := range t.localWatchers {
		(*onChange)()
	}
}

func (t *consoleTable) handleWatch(session *transport.Session, watch *wire.AlarmWatch) {
	if !t.isDispatcher(session) {
		session.SendProto(wire.KindAlarmWatchStatus, &wire.AlarmWatchStatus{IsRefused: true})
		return
	}
	s, watcher := t.service, t.findConsole(session)
	if watcher == nil {
		watcher = &console{session: session}
		watcher.feed = newFeed(s, watcher)
		watcher.feed.promptDuration, watcher.feed.sendProbe = deliveryDeadline, watcher.sendProbe
		t.list = append(t.list, watcher)
		t.expiryTimer.ResetAfter(0)
		s.mesh.keepaliveTimer.ResetAfter(0)
	}
	if watcher.isStandby && !watch.IsStandby {
		s.mesh.keepaliveTimer.ResetAfter(0)
	}
	watcher.refreshedAt, watcher.isStandby = s.env.Scheduler.Now(), watch.IsStandby
	var servers *wire.AlarmWatchStatus
	if watch.NeedsAlternates {
		servers = s.selectServersToWatch()
	}
	t.sendWatchStatus(watcher, servers)
}

// selectServersToWatch returns a status that has only its two lists of servers.
func (s *Service) selectServersToWatch() *wire.AlarmWatchStatus {
	status := &wire.AlarmWatchStatus{Alternates: s.listAlternates(s.ring.IsAlive)}
	members, isSample := s.ListUnreachableServers()
	for _, member := range members {
		status.UnreachableServers = append(status.UnreachableServers, describeServer(member))
	}
	status.IsSample = isSample
	return status
}

// ListUnreachableServers returns the peers whose alarms a console must get directly. It returns a sample if they are too
// many, or most peers: this server may then be cut off itself, and its list must not displace that of the other side.
func (s *Service) ListUnreachableServers() (members []overlay.Member, isSample bool) {
	peers := s.ring.ListPeers()
	for _, id := range peers {
		if !s.ring.IsAlive(id) {
			member, _ := s.ring.GetMember(id)
			members = append(members, member)
		}
	}
	if len(members) <= min(alarm.MaxUnreachableServerCount, len(peers)/2) {
		return members, false
	}
	return selectSample(members, uint64(s.getWallMillis()/sampleInterval.Milliseconds())), true
}

// selectSample returns the elements from firstIndex on of an endless sequence, which alternates between the sites and cycles
// through the members of each. One running member suffices for its whole side of a partition, but others may have failed.
func selectSample(members []overlay.Member, firstIndex uint64) (sample []overlay.Member) {
	membersBySite := map[string][]overlay.Member{}
	for _, member := range members {
		membersBySite[member.Site] = append(membersBySite[member.Site], member)
	}
	sites := slices.Sorted(maps.Keys(membersBySite))
	siteCount := uint64(len(sites))
	for index := firstIndex; index < firstIndex+sampleSize; index++ {
		candidates := membersBySite[sites[index%siteCount]]
		if member := candidates[index/siteCount%uint64(len(candidates))]; !slices.Contains(sample, member) {
			sample = append(sample, member)
		}
	}
	return sample
}

func describeServer(member overlay.Member) *wire.AlarmServer {
	return &wire.AlarmServer{Id: member.ID.Bytes(), Address: member.Address.String(), Site: member.Site}
}

func (t *consoleTable) sendWatchStatus(watcher *console, servers *wire.AlarmWatchStatus) {
	self := t.service.ring.Self()
	watcher.session.SendProto(wire.KindAlarmWatchStatus, &wire.AlarmWatchStatus{
		IsCurrent: watcher.feed.isCurrent(), IsLeaving: self.State == overlay.StateDraining, Site: self.Site,
		Alternates: servers.GetAlternates(), UnreachableServers: servers.GetUnreachableServers(), IsSample: servers.GetIsSample(),
	})
}

// announceAlternates tells the consoles at once if the servers to watch have changed.
func (t *consoleTable) announceAlternates() {
	if len(t.list) == 0 {
		return
	}
	if servers := t.service.selectServersToWatch(); !proto.Equal(servers, t.announced) {
		t.announced = servers
		for _, watcher := range t.list {
			t.sendWatchStatus(watcher, servers)
		}
	}
}

// handleAction ignores a press that has not reached this server. The console repeats the action
// until its feed shows the effect.
func (t *consoleTable) handleAction(session *transport.Session, action *wire.AlarmAction) {
	s, key := t.service, alarm.Key{Handset: action.Handset, ID: action.Id}
	target := s.table.entries[key]
	if tombstone := s.table.tombstones[key]; tombstone != nil && t.isDispatcher(session) {
		session.SendProto(wire.KindAlarmUpdate, &wire.AlarmUpdate{Records: []*wire.AlarmRecord{tombstone}})
	}
	if !t.isDispatcher(session) || !s.HasPress(key, action.Sequence) {
		return
	}
	switch {
	case !action.IsAcknowledgement && action.Note == nil:
		s.MarkShown(key, action.Sequence)
	case s.precedesReadmission(session, action) || s.checkAction(session.Peer(), key, action) != nil:
		session.SendProto(wire.KindAlarmAction, action)
	case !target.isCommitting:
		target.isCommitting = true
		s.ApplyAction(session.Peer(), action, func(alarm.Info, error) { target.isCommitting = false })
	}
	// The feed omits an alarm that was resolved long before the console's subscription.
	if s.isResolvedBefore(target.record, backlogAge) {
		session.SendProto(wire.KindAlarmUpdate, &wire.AlarmUpdate{Records: []*wire.AlarmRecord{target.record}})
	}
}

// listAlternates returns the first hub of each site and then the second, this server's site last.
// With few sites, the servers that would replace the hubs follow.
func (s *Service) listAlternates(isEligible func(wire.ID) bool) (alternates []*wire.AlarmServer) {
	const minAlternateCount, maxAlternateCount = 6, 8
	ring := s.ring
	countPerSite := max(hubsPerSite, minAlternateCount/max(len(ring.Sites()), 1))
	sites := slices.DeleteFunc(slices.Clone(ring.Sites()), func(site string) bool { return site == ring.Self().Site })
	var secondHubs []*wire.AlarmServer
	for _, site := range append(sites, ring.Self().Site) {
		for rank, hub := range ring.ListSuccessorsWhere(hubPosition, site, countPerSite, isEligible) {
			alternate := describeServer(hub)
			if rank == 0 {
				alternates = append(alternates, alternate)
			} else {
				secondHubs = append(secondHubs, alternate)
			}
		}
	}
	alternates = append(alternates, secondHubs...)
	return alternates[:min(len(alternates), maxAlternateCount)]
}

func (t *consoleTable) handleReceipt(session *transport.Session, receipt *wire.AlarmReceipt) {
	if watcher := t.findConsole(session); watcher != nil {
		watcher.feed.handleReceipt(receipt)
	}
}

func (c *console) sendUpdate(update *wire.AlarmUpdate) {
	c.session.SendProto(wire.KindAlarmUpdate, update)
}

func (c *console) sendProbe() {
	c.session.Send(wire.KindLinkProbe, new(wire.LinkProbe)[:])
	c.session.Flush()
}

func (c *console) getRoundTripTime() time.Duration { return c.session.RoundTripTime() }

func (c *console) getBatchInterval() time.Duration { return immediateInterval }

func (c *console) needsChange(*entry) bool { return true }

func (c *console) handleTimeout(int) {}
