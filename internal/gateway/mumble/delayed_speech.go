package mumble

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/gateway/audio"
)

// After a dead zone, TCP delivers speech that was captured while the client showed an earlier channel, and its packets
// name neither a channel nor a time. So a transmission that follows a move which the user has not requested is held
// until it arrives in real time, which dates its start.

const (
	// backlogTimeout of silence from a client ends the delivery of its backlog.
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
	// deliveredAt points to the zero time until the client has the move.
	deliveredAt *time.Time
}

// heldSpeech is the start of a transmission whose group is not known yet.
type heldSpeech struct {
	packets              [][]byte
	duration             time.Duration
	startedAt, arrivedAt time.Time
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
	index := slices.IndexFunc(moves, func(moved move) bool {
		return moved.deliveredAt.IsZero() || latestStart.Add(maxArrivalJitter).Before(*moved.deliveredAt)
	})
	if index < 0 {
		return current, isDated
	}
	return moves[index].previous, isDated || index == 0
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
	u.moves = append(u.moves, move{previous, deliveredAt})
	s.awaitDelivery(func() { *deliveredAt = time.Now() })
}

// settleMoves forgets the moves if the client's backlog has ended after their delivery. now is the time of its next
// message.
func (s *session) settleMoves(now time.Time) {
	u, receivedAt := &s.uplink, s.delivery.receivedAt
	if now.Sub(receivedAt) >= backlogTimeout && u.held == nil {
		u.removeMovesBefore(receivedAt)
	}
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
