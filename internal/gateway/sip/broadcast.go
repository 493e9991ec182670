package sip

import (
	"slices"
	"time"

	"ringtalk/client"
)

// hangTime is how long after its latest frame a broadcast or an emergency mutes the call's other groups.
const hangTime = 500 * time.Millisecond

// burstRank orders the bursts that a call could hear, as the handset's priority scan does.
type burstRank int

const (
	rankOrdinary burstRank = iota
	rankBroadcast
	rankEmergency
)

// audibleGroup describes the latest frame that a call has selected.
type audibleGroup struct {
	name     string
	rank     burstRank
	playedAt time.Time
}

// selectFrame reports whether frame wins against the burst that the caller hears. It requires b.mutex.
func (b *bridge) selectFrame(frame client.Frame, now time.Time) bool {
	rank := b.account.rankFrame(b.listener, frame)
	if frame.Group != b.audible.name {
		if b.audible.rank >= max(rank, rankBroadcast) && now.Sub(b.audible.playedAt) < hangTime {
			return false
		}
		b.downlink.EndTalkspurt()
	}
	b.audible = audibleGroup{frame.Group, rank, now}
	return true
}

func (s *sharedHandset) rankFrame(listener *groupListener, frame client.Frame) burstRank {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if started := listener.connection.bursts[frame.Group]; started.Priority == client.PriorityEmergency && started.Token == frame.Token {
		return rankEmergency
	} else if slices.Contains(listener.connection.broadcastGroups, frame.Group) {
		return rankBroadcast
	}
	return rankOrdinary
}

// resumeBurst tells the proxy of a burst that began before the call entered its group. It requires b.mutex.
func (b *bridge) resumeBurst() {
	b.account.mutex.Lock()
	started, exists := b.listener.connection.bursts[b.proxy.Group]
	b.account.mutex.Unlock()
	if exists {
		b.proxy.HandleEvent(started)
	}
}

// listFrameListeners returns the calls in group. If a broadcast group has none, it returns all calls.
func (s *sharedHandset) listFrameListeners(connection *handsetConnection, group string) []*groupListener {
	listeners := s.listListeners(connection, group)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	listeners = slices.DeleteFunc(listeners, func(listener *groupListener) bool { return listener.hasEnded })
	if len(listeners) == 0 && slices.Contains(connection.broadcastGroups, group) {
		return connection.listCalls()
	}
	return listeners
}

func (c *handsetConnection) listCalls() (calls []*groupListener) {
	for _, listener := range c.listeners {
		if listener.bridge != nil && !listener.hasEnded {
			calls = append(calls, listener)
		}
	}
	return calls
}

// updateBroadcastGroups keeps the profile's broadcast groups joined while the account has a call. It follows each change
// of the profile or of the listeners, and requires the mutex of the account.
func (c *handsetConnection) updateBroadcastGroups() {
	calls, previous := c.listCalls(), c.broadcastGroups
	c.broadcastGroups = nil
	if len(calls) > 0 {
		for _, group := range c.handset.Profile().Assigned.BroadcastGroups {
			if c.handset.Join(group) == nil {
				c.broadcastGroups = append(c.broadcastGroups, group)
			}
		}
	}
	for _, group := range slices.Concat(previous, c.broadcastGroups) {
		c.updateGroup(group)
	}
}
