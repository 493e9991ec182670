package handset

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/quality"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/media/playout"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

// relayDepartureTime is how long a departing relay still forwards, while its server learns that
// it must serve the children itself.
const relayDepartureTime = 600 * time.Millisecond

// call is the handset's participation in one group.
type call struct {
	handset *Handset
	name    string
	group   wire.ID

	subscription  *subscription.Subscription
	reportedState subscription.State

	receiver   *subscription.Receiver
	buffer     subscription.Buffer
	player     *playout.Player
	relayLink  relayLink
	ageLimiter ageLimiter
	output     outputState
	// cursor replaces buffer and player for a handset of a Feed.
	cursor feedCursor

	uplink subscription.Uplink
	// presses has the open press, if any, and those whose release is not yet confirmed.
	presses []*press
	retry   retryLimit
	// declinedGrant is that of the latest Handset.DeclineGrant.
	declinedGrant grantID
	// sender transmits the latest burst of this handset.
	sender *burstSender
	// openBurst is nil unless the latest hold has ended and its recording has not.
	openBurst *openBurst

	leftAt     clock.Time
	leaveTimer *clock.Timer
}

// Join starts to receive a group. Joining a group again has no effect.
func (h *Handset) Join(group string) error {
	if err := identity.ValidateName(group); err != nil {
		return fmt.Errorf("group: %w", err)
	}
	c := h.findCall(wire.GroupID(group))
	switch {
	case h.isClosed:
		return ErrClosed
	case c != nil && !c.hasLeft():
		return nil
	case h.countJoinedCalls() >= subscription.MaxGroupsPerHandset:
		return ErrTooManyGroups
	case c == nil:
		c = h.addCall(group)
	}
	var timing playout.Path
	if !h.config.ImmediatePlayout {
		timing = c.receiver
	}
	c.player = playout.NewPlayer(h.env.Scheduler, &c.buffer, timing, c)
	c.receiver.GetMaxRepairAge = c.player.GetMaxRepairAge
	c.player.SetHistory(h.playoutHistory.get(c.getTime(), c.group))
	c.leftAt, c.reportedState = 0, subscription.Joining
	c.cursor.joinedAt, c.cursor.isPlaying = c.getTime(), false
	c.leaveTimer.Stop()
	h.recordings.Join(group)
	c.handleSubscriptionChange()
	return nil
}

func (h *Handset) countJoinedCalls() (callCount int) {
	for _, c := range h.calls {
		if !c.hasLeft() {
			callCount++
		}
	}
	return callCount
}

// Leave ends any press in the group and stops playing it.
func (h *Handset) Leave(group string) {
	if c, err := h.findJoinedCall(group); err == nil {
		c.leave(ReasonReleased)
	}
}

func (h *Handset) addCall(name string) *call {
	c := &call{handset: h, name: name, group: wire.GroupID(name)}
	// The output may have an earlier call's frames.
	c.output.playableUntil = c.getTime().Add(floor.MaxFrameLifetime)
	c.leaveTimer = h.env.Scheduler.NewTimer(c.finishLeaving)
	c.relayLink = relayLink{call: c, timer: h.env.Scheduler.NewTimer(c.relayLink.handleTimer)}
	c.subscription = subscription.NewSubscription(h.env, subscription.Config{
		Group: c.group, Connector: h.pool, Link: h.link,
		CompleteRequest: c.completeSubscribe, OnChange: c.handleSubscriptionChange,
		Discover: func(attempt int) {
			if h.feed.Feed != nil {
				c.subscription.OfferRoute(h.feed.buildRoute())
			} else if session := h.pickEntry(c, attempt); session != nil {
				c.subscription.AddEntry(session.Peer().ID, session.RemoteAddress())
			}
		},
	})
	c.receiver, c.uplink = subscription.NewReceiver(c.subscription, &c.buffer), c.subscription.Uplink()
	c.receiver.SetPassive(h.isPassive)
	h.env.Scheduler.AfterFunc(joinTrainDelay, c.sendJoinTrain)
	h.calls = append(h.calls, c)
	return c
}

func (c *call) getTime() clock.Time { return c.handset.env.Scheduler.Now() }

func (c *call) hasLeft() bool { return c.leftAt != 0 }

func (c *call) leave(reason Reason) {
	if c.hasLeft() {
		return
	}
	c.leftAt = c.getTime()
	delete(c.handset.user.mutedGroups, c.name)
	c.player.Close()
	c.handset.playoutHistory.add(c.leftAt, c.group, c.player.History())
	c.handset.recordings.Leave(c.group)
	if open := c.getOpenPress(); open != nil {
		open.end(reason)
	}
	c.endOpenBurst()
	c.handset.assignRelayCall()
	c.leaveTimer.ResetAfter(0)
}

// finishLeaving removes the call once its release, its last frames and its children are taken care of.
func (c *call) finishLeaving() {
	h := c.handset
	isBusy := len(c.presses) > 0 || c.sender != nil && !c.sender.isFinished() || h.relay.isDeparting(c)
	if isBusy && c.getTime().Sub(c.leftAt) < closeTimeout {
		c.leaveTimer.ResetAfter(closePollInterval)
		return
	}
	for len(c.presses) > 0 {
		c.presses[0].remove()
	}
	if c.sender != nil {
		c.sender.stop()
	}
	c.relayLink.disconnect()
	c.receiver.Close()
	h.calls = slices.DeleteFunc(h.calls, func(candidate *call) bool { return candidate == c })
}

func (c *call) emitEvent(event Event) {
	event.Group = c.name
	c.handset.emitEvent(event)
}

func (c *call) completeSubscribe(server wire.ID, request *wire.Subscribe) {
	request.Site, request.UseHomeServer = c.handset.config.Site, c.handset.config.UseHomeServer
	request.User = c.handset.buildUserReport(c.name)
	request.RelayCapacity = uint32(c.handset.relay.getCapacity(c))
	if feed := c.handset.feed; feed.Feed != nil {
		request.FeedKey, request.FeedIndex = feed.key, feed.index
	}
	c.relayLink.completeSubscribe(server, request)
	c.handset.recordings.SendReceipts(server, c.group, !request.IsEntry)
	c.handset.registration.RefreshWithSubscribe(server)
}

func (c *call) handleSubscriptionChange() {
	if c.hasLeft() {
		return
	}
	c.handset.assignRelayCall()
	if open := c.getOpenPress(); open != nil {
		open.handleRouteChange()
	}
	if c.subscription.State() == c.reportedState {
		return
	}
	switch c.reportedState = c.subscription.State(); c.reportedState {
	case subscription.Joined:
		c.emitEvent(Event{Type: EventJoined})
	case subscription.Interrupted:
		c.emitEvent(Event{Type: EventInterrupted})
	case subscription.Refused:
		c.emitEvent(Event{Type: EventJoinRefused, Reason: convertReason(c.subscription.Refusal())})
	}
	c.handset.updateConnection()
}

// receiveBatch plays a batch whose times have been converted with session.
func (c *call) receiveBatch(session *transport.Session, batch *wire.FrameBatch, origin subscription.Origin) {
	if c.hasLeft() || string(batch.Talker) == c.handset.name {
		return
	}
	c.handset.recordings.ObserveBatch(session.Peer().ID, batch)
	insertion := c.receiver.HandleBatch(session, batch, origin)
	c.relayLink.rateDelivery(batch, insertion, origin)
	if insertion.StartsBurst || !insertion.New.IsEmpty() {
		c.player.Advance()
	}
}

// StartBurst implements playout.Output.
func (c *call) StartBurst(burst *wire.FrameBatch) {
	c.emitEvent(Event{
		Type: EventBurstStarted, Token: burst.Token, Talker: string(burst.Talker), Priority: Priority(burst.Priority),
		IsOrder: burst.Flags&wire.BatchIsOrder != 0,
	})
	c.handset.deliverEvents()
}

// PlayFrame implements playout.Output.
func (c *call) PlayFrame(token uint64, frame *subscription.Slot) {
	c.handset.stats.FramesPlayed++
	if !c.handset.config.ReportsPlayout { // A gateway does not know when its page plays a frame.
		c.handset.quality.counters.ObserveDuration(quality.FrameDelay, c.getTime().Sub(frame.Capture))
	}
	c.handset.recordings.ObservePlayout(c.group, token)
	if onFrame := c.handset.config.OnFrame; onFrame != nil {
		now := c.getTime()
		c.output.playableUntil = max(c.output.playableUntil, frame.Expiry)
		onFrame(Frame{
			Group: c.name, Token: token, Sequence: frame.Sequence, Payload: frame.Payload,
			Delay: now.Sub(frame.Capture), Lifetime: frame.Expiry.Sub(now),
			Relayed: frame.Origin == subscription.FromRelay,
		})
	}
}

// EndBurst implements playout.Output.
func (c *call) EndBurst(token uint64, frameCount int) {
	isComplete := c.player.IsClosedThrough(token)
	c.emitEvent(Event{Type: EventBurstEnded, Token: token, FrameCount: frameCount})
	c.handset.deliverEvents()
	if isComplete {
		c.confirmPlayedBurst(token)
	}
}
