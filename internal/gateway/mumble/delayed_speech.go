package mumble

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
)

// After a dead zone, TCP delivers speech that was captured while the client showed an earlier channel, and its packets
// name neither a channel nor a time. So a transmission that follows a move which the user has not requested is held
// until it arrives in real time, which dates its start.

const (
	// backlogTimeout of silence from a client separates two series of its messages.
	backlogTimeout = time.Second
	// maxArrivalJitter is by how much speech in real time may arrive faster than it was captured.
	maxArrivalJitter = 100 * time.Millisecond
	// Speech is in real time after minArrivalCount arrivals in minPacedTime. The packets of one arrival are less than
	// minArrivalGap apart.
	minArrivalCount             = 4
	minPacedTime, minArrivalGap = 150 * time.Millisecond, 5 * time.Millisecond
	maxHeldPackets, maxMoves    = 3000, 64
)

// move is a change of channel that the user has not requested, and that may have overtaken some of the client's speech.
type move struct {
	previous string
	// The client gets the move between sentAt and deliveredAt, which points to the zero time until it has acknowledged the
	// messages before endOffset. An outage of the uplink delays only that acknowledgement.
	sentAt      time.Time
	deliveredAt *time.Time
	endOffset   int64
}

// heldSpeech is the start of a transmission whose group is not known yet.
type heldSpeech struct {
	packets              [][]byte
	duration             time.Duration
	startedAt, arrivedAt time.Time
	// deliveredOffset is the connection's at startedAt. The first packet acknowledges every move that preceded its capture.
	deliveredOffset int64
	// lead is by how much duration exceeded the time since startedAt at pacedSince. arrivalCount arrivals have followed.
	lead         time.Duration
	pacedSince   time.Time
	arrivalCount int
}

func (h *heldSpeech) addPacket(now time.Time, packet []byte) {
	if now.Sub(h.arrivedAt) >= minArrivalGap {
		h.arrivalCount++
	}
	if lead := h.duration - now.Sub(h.startedAt); len(h.packets) == 0 || lead > h.lead+maxArrivalJitter {
		h.lead, h.pacedSince, h.arrivalCount = lead, now, 0
	}
	h.packets, h.duration, h.arrivedAt = append(h.packets, packet), h.duration+audio.GetPacketDuration(packet), now
}

func (h *heldSpeech) isInRealTime() bool {
	return h.arrivalCount >= minArrivalCount && h.arrivedAt.Sub(h.pacedSince) >= minPacedTime
}

// findGroup returns the channel that the client showed when the speech began. current is that after all moves. Speech
// that has arrived at once was captured at an unknown time, so it has a group only if it must precede every move.
func (h *heldSpeech) findGroup(moves []move, current string) (group string, isKnown bool) {
	latestStart := h.arrivedAt.Add(-h.duration)
	isDated := h.isInRealTime() || h.lead == 0 && h.arrivalCount > 0
	isAfterStart := func(limit time.Time) bool { return latestStart.Add(maxArrivalJitter).Before(limit) }
	for index, moved := range moves {
		isDelivered := !moved.deliveredAt.IsZero()
		// Private speech stays in its call until the user has heard the tone.
		precedesTone := isDelivered && isDated && wire.IsCallGroup(moved.previous) &&
			isAfterStart(moved.deliveredAt.Add(floorproxy.ToneGroupChanged.Duration()+maxArrivalJitter))
		switch {
		case moved.endOffset > h.deliveredOffset || isAfterStart(moved.sentAt) || precedesTone:
			return moved.previous, isDated || index == 0
		case isDelivered && !isAfterStart(*moved.deliveredAt):
		case isAfterStart(h.startedAt):
			return "", false
		}
	}
	return current, isDated
}

// trackMove follows the messages that have moved the client from previous.
func (s *session) trackMove(previous string) {
	u, deliveredAt := &s.uplink, new(time.Time)
	if previous == "" && len(u.moves) == 0 {
		return
	}
	if len(u.moves) >= maxMoves {
		u.moves = slices.Delete(u.moves, 1, 2)
	}
	u.moves = append(u.moves, move{previous, time.Now(), deliveredAt, s.connection.getSentOffset()})
	s.saveTalkGroup()
	s.awaitDelivery(func() {
		*deliveredAt = time.Now()
		s.saveTalkGroup()
	})
}

// findShownGroup returns the channel before the first move that the client has not received, or current if it has all.
func (u *uplink) findShownGroup(current string) string {
	if u.groupBeforeLogin != "" {
		return u.groupBeforeLogin
	}
	for _, moved := range u.moves {
		if moved.deliveredAt.IsZero() && moved.previous != "" {
			return moved.previous
		}
	}
	return current
}

// detectReusedNames clears the previous group of each move whose name a new membership in profile has taken.
func (u *uplink) detectReusedNames(profile client.Profile) {
	known := u.openingTimes
	u.openingTimes = map[string]time.Time{}
	for _, membership := range slices.Concat(profile.Groups, profile.Incidents) {
		u.openingTimes[membership.Name] = membership.OpenedAt
	}
	for index, moved := range u.moves {
		openedAt, isMember := u.openingTimes[moved.previous]
		if knownAt, wasMember := known[moved.previous]; isMember && (!wasMember || !knownAt.Equal(openedAt)) {
			u.moves[index].previous = ""
		}
	}
}

// settleMoves forgets the moves that two series of messages without voice have followed. Silence alone can be a further
// outage within a backlog, whose first segment may have only a ping. now is the time of the client's next message.
func (u *uplink) settleMoves(now, previousMessageAt time.Time) {
	if now.Sub(previousMessageAt) < backlogTimeout {
		return
	}
	if u.receivedAt.Before(u.seriesStarts[0]) && u.held == nil {
		u.removeMovesBefore(u.seriesStarts[0])
	}
	u.seriesStarts = [2]time.Time{u.seriesStarts[1], now}
}

func (u *uplink) removeMovesBefore(limit time.Time) {
	u.moves = slices.DeleteFunc(u.moves, func(moved move) bool {
		return !moved.deliveredAt.IsZero() && moved.deliveredAt.Before(limit)
	})
}

func (s *session) holdPacket(now time.Time, packet []byte, isLast bool) {
	held := s.uplink.held
	if held.addPacket(now, packet); !isLast && (held.isInRealTime() || len(held.packets) >= maxHeldPackets) {
		s.assignHeldSpeech(false)
	}
}

// assignHeldSpeech sends or refuses the held speech, if any. The client shows its group for the rest of the transmission.
func (s *session) assignHeldSpeech(hasEnded bool) {
	u, held := &s.uplink, s.uplink.held
	if held == nil {
		return
	}
	u.held = nil
	group, isKnown := held.findGroup(u.moves, s.view.ownGroup)
	if !isKnown && wire.IsCallGroup(u.unterminatedGroup) && u.unterminatedGroup == u.moves[0].previous {
		group, isKnown = u.unterminatedGroup, true // It is the rest of the transmission that the dead zone has interrupted.
	}
	if held.isInRealTime() {
		u.removeMovesBefore(held.arrivedAt)
	}
	if !isKnown || group == "" {
		s.refuseTransmission("Nobody hears you, because your speech was delayed while your channel changed. Say it again. " +
			s.describeChannel())
		return
	}
	if u.needsRequest = true; group != s.view.ownGroup {
		u.earlierGroup = group
	}
	for _, packet := range held.packets {
		s.sendPacket(packet)
	}
	if u.earlierGroup != "" && hasEnded {
		s.sendText(fmt.Sprintf("Your delayed speech goes to %s. %s", group, s.describeChannel()))
	} else if u.earlierGroup != "" {
		s.updateChannels()
	}
}
