package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

const (
	// updateInterval bounds the delay of the changes that no observer reports.
	updateInterval = 2 * time.Second
	// subscriptionTimeout is three refresh intervals with their jitter.
	subscriptionTimeout = 4 * subscription.RefreshInterval
	// upstreamRetention keeps the frames coming between the joins that one server admits.
	upstreamRetention = time.Second
	// streamRetention is how long a stream that has had listeners keeps its counters without any. That of a private
	// call does not, because the number of such streams would follow the rate of calls.
	streamRetention = 10 * time.Minute
)

// stream is one group on this server.
type stream struct {
	service *Service
	group   wire.ID
	rangeID wire.RangeID
	timer   *clock.Timer

	// sourceSince is nonzero if a local replica lets this server accept the talker's frames.
	sourceSince     clock.Time
	definition      definition
	fence           accessFence
	layout          layout
	layoutChangedAt clock.Time

	subscribers []*subscriber
	emptySince  clock.Time
	buffer      subscription.Buffer
	burst       burstState
	end         endState
	nacks       nackTally
	// lacksRelays is the field of wire.SubscribeReply.
	lacksRelays bool
	// local is nil without a local subscriber.
	local *localFeed

	// upstream is the subscription to the replicas or to fan-out servers, or nil if no subscriber needs one.
	upstream         *subscription.Receiver
	upstreamNeededAt clock.Time
	// changedParents are the servers that the next update sends a Subscribe.
	changedParents []wire.ID
	// reportedListenerCount and reportedSubscriberCount are those at the latest Subscribe to a parent.
	reportedListenerCount, reportedSubscriberCount int
	// requiresReplicas keeps upstream from using fan-out servers.
	requiresReplicas bool
	checks           membershipChecks
	// redirectedHandset is the latest one that tryAdmitEntry has refused, or zero.
	redirectedHandset wire.ID
	// talker is the handset or entry server whose frames were last passed upstream.
	talker *transport.Session
	// passed is nil until the frames of a local talker have been passed upstream.
	passed *passedFrames

	authorizeTimer *clock.Timer
	announceTimer  *clock.Timer
	hintTimer      *clock.Timer
	reminderTimer  *clock.Timer

	framesSent, joinsAdmitted uint64
}

func (s *Service) getOrCreateStream(group wire.ID) *stream {
	if existing := s.streams[group]; existing != nil {
		return existing
	}
	created := &stream{
		service: s, group: group, rangeID: group.Range(s.ring.RangeCount()), emptySince: s.env.Scheduler.Now(),
	}
	created.timer = s.env.Scheduler.AfterFunc(updateInterval, created.handleUpdateTimer)
	created.authorizeTimer = s.env.Scheduler.NewTimer(created.requestAuthorization)
	created.announceTimer = s.env.Scheduler.NewTimer(created.repeatBurstStart)
	created.hintTimer = s.env.Scheduler.NewTimer(created.sendBurstHints)
	created.reminderTimer = s.env.Scheduler.NewTimer(created.sendBurstReminders)
	s.streams[group] = created
	s.rangeStreams[created.rangeID] = append(s.rangeStreams[created.rangeID], created)
	created.refreshRole()
	return created
}

func (t *stream) getTime() clock.Time { return t.service.env.Scheduler.Now() }

func (t *stream) isSource() bool { return t.sourceSince != 0 }

// isActive reports whether the floor is held, as far as this server knows.
func (t *stream) isActive() bool {
	return t.service.controller.IsFloorHeld(t.group) || t.getTime().Sub(t.buffer.LastArrival()) < subscription.BurstTimeout
}

func (t *stream) scheduleUpdate() { t.timer.ResetAfter(0) }

// refreshRole reads the local replica and the ring.
func (t *stream) refreshRole() {
	t.readLocalReplica()
	if current := t.computeLayout(); !current.isEqual(t.layout) {
		current.replicas = slices.Clone(current.replicas)
		isUrgent, hasLostReplica := t.isUrgentChange(current), current.liveCount < t.layout.liveCount
		isBurstAtRisk, isPlannedStop := t.isActive() && !current.isExtensionOf(t.layout), t.isPlannedStop(current)
		isReturn := current.hasOnlyReturnsSince(t.layout)
		t.layout, t.layoutChangedAt = current, t.getTime()
		for _, child := range t.subscribers {
			if child.isServer && isReturn {
				continue // It watches the replicas itself.
			}
			needsNotice := isUrgent || child.useHomeServer || child.hasSilentParent || hasLostReplica && child.isServer ||
				current.mayBeCutOff && child.id == t.burst.talker && !t.buffer.HasEnded()
			if !needsNotice || child.routeFingerprint == 0 {
				continue
			}
			if parents := t.assignParents(child); child.routeFingerprint != t.computeFingerprint(parents) {
				child.hasAllParents = isPlannedStop && child.mode == subscription.ModeSource && child.remainingNotices == 0
				if isBurstAtRisk && !child.hasAllParents && !t.keepsDelivery(child, parents) {
					child.requestRefresh()
				} else {
					child.requestPacedRefresh()
				}
			}
		}
	}
}

// keepsDelivery reports whether a listener of a large group loses nothing by staying with its parents instead of the
// new ones: this server is one of its standbys, or can continue as its primary.
func (t *stream) keepsDelivery(child *subscriber, parents []overlay.Member) bool {
	self := t.service.ring.Self()
	if len(t.layout.fanoutServers) == 0 || t.layout.mayBeCutOff || child.isServer || child.id == t.burst.talker || len(parents) == 0 {
		return false
	}
	isWilling := self.State == overlay.StateActive && t.service.ring.GetWeight(self.Capacity) == 1
	return child.mode == subscription.ModeStandby || child.mode == subscription.ModeAll && (isWilling || parents[0].ID == self.ID)
}

// isPlannedStop reports whether current only omits stopping replicas of a small group, and the others are live.
func (t *stream) isPlannedStop(current layout) bool {
	return current.liveCount == len(current.replicas) && t.layout.isExtensionOf(current) &&
		slices.Equal(current.descriptor.ListServers(), t.layout.descriptor.ListServers())
}

// refreshHomeSubscribers notifies the handsets whose home servers have changed. Those depend on the handset's
// position in the ring, so they can change while the layout does not.
func (t *stream) refreshHomeSubscribers() {
	for _, child := range t.subscribers {
		if !child.useHomeServer || child.routeFingerprint == 0 ||
			child.routeFingerprint == t.computeFingerprint(t.assignParents(child)) {
			continue
		}
		if t.layoutChangedAt = t.getTime(); t.isActive() {
			child.requestRefresh()
		} else {
			child.requestPacedRefresh()
		}
	}
}

// update reacts to changes of the range, the group and the ring, and expires soft state.
func (t *stream) update() {
	now := t.getTime()
	// Aligned deadlines let one wake-up of the server serve all of its streams.
	t.timer.ResetAt(now - now%clock.Time(updateInterval) + clock.Time(updateInterval))
	t.refreshRole()
	for _, child := range slices.Backward(t.subscribers) {
		if now.Sub(child.lastHeard) > subscriptionTimeout {
			t.removeSubscriber(child)
		} else {
			child.sendDueNotice(now)
		}
	}
	t.updateUpstream()
	t.refreshChangedParents()
	t.admitSubscribers()
	t.offerRelays()
	t.assessRelays()
	if len(t.subscribers) > 0 || t.upstream != nil || t.needsEndState(now) {
		return
	}
	if removeAt := t.emptySince.Add(streamRetention); t.joinsAdmitted > 0 && !t.group.IsCall() && now < removeAt {
		t.buffer, t.talker, t.passed = subscription.Buffer{}, nil, nil
		t.timer.ResetAt(removeAt)
	} else {
		t.close()
	}
}

func (t *stream) close() {
	t.timer.Stop()
	t.authorizeTimer.Stop()
	t.announceTimer.Stop()
	t.hintTimer.Stop()
	t.reminderTimer.Stop()
	delete(t.service.streams, t.group)
	removeElement(t.service.rangeStreams, t.rangeID, t)
}

// removeElement removes one occurrence of element from the list under key, and an empty list.
func removeElement[K, V comparable](lists map[K][]V, key K, element V) {
	index := slices.Index(lists[key], element)
	lists[key] = slices.Delete(lists[key], index, index+1)
	if len(lists[key]) == 0 {
		delete(lists, key)
	}
}
