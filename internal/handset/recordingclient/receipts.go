package recordingclient

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

const (
	// stateRepeatInterval keeps the state of a group that stays unjoined from expiring at the servers.
	stateRepeatInterval = time.Hour
	// After an outage of servers, the states are repeated about stateRenewalDelay later: they do not cover its bursts.
	stateRenewalDelay = 2 * time.Second
)

// SetProfileGroups names the groups of which the handset is a member.
func (c *Client) SetProfileGroups(names []string) {
	for _, name := range names {
		state := c.getOrCreateGroup(name)
		if !state.hasReportedState {
			state.reportState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED)
		}
		isNew := !slices.Contains(c.profileGroups, name)
		if isNew && state.joinedAt == 0 {
			state.unjoinedAt = c.getTime()
		}
		if isNew && c.hasProfile {
			state.assignedAt, state.unassignedAt = c.getTime(), c.profileAt
			state.reportMissedSinceAssignment()
		}
	}
	isFirstProfile := !c.hasProfile
	if c.profileGroups, c.hasProfile, c.profileAt = names, true, c.getTime(); isFirstProfile {
		for _, id := range wire.SortedIDs(c.groups) {
			c.groups[id].resumeClosedGroup()
		}
	}
}

// ReportReplayed says that the user has heard the latest download of a burst to its end.
func (c *Client) ReportReplayed(group string, token uint64) {
	c.ReportReplayedFrames(group, token, c.partialDownloads[burstID{wire.GroupID(group), token}])
}

// ReportReplayedFrames is ReportReplayed for a recording that had frameCount frames. Zero means all.
func (c *Client) ReportReplayedFrames(group string, token uint64, frameCount int) {
	if state := c.addNamedGroup(group); state != nil && token != 0 {
		state.addReceipt(&wire.Receipt{
			Type: wire.ReceiptType_RECEIPT_TYPE_REPLAYED, Token: token,
			ReplayedFrameCount: uint32(min(max(frameCount, 0), wire.SequenceLimit)),
		})
	}
}

// observeHandshake repeats the states if a server has restarted.
func (c *Client) observeHandshake(session *transport.Session) {
	if !session.Peer().IsServer() {
		return
	}
	server, instanceID := session.Peer().ID, session.AcceptorInstanceID()
	if previous, isKnown := c.serverInstances[server]; isKnown && previous != instanceID && !c.isClosing {
		c.stateTimer.ResetIfEarlier(c.getTime().Add(c.env.AddJitter(stateRenewalDelay)))
	}
	c.serverInstances[server] = instanceID
}

// ObserveOutage repeats the states if they precede the end of an outage of servers, which was age ago.
func (c *Client) ObserveOutage(age time.Duration) {
	if c.env.Scheduler.Since(c.statesRepeatedAt) > age && !c.isClosing {
		c.stateTimer.ResetIfEarlier(c.getTime().Add(stateRenewalDelay))
	}
}

// SetHasOtherInstances suspends the states that say that the handset is not listening. The servers keep them per name.
func (c *Client) SetHasOtherInstances(hasOtherInstances bool) {
	wasSuspended := c.hasOtherInstances
	if c.hasOtherInstances = hasOtherInstances; wasSuspended {
		c.repeatStates()
	}
}

func (c *Client) repeatStates() {
	c.statesRepeatedAt = c.getTime()
	for _, name := range c.profileGroups {
		if state := c.getOrCreateGroup(name); state.joinedAt == 0 {
			state.reportState(wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED)
		}
	}
}

// speaksForUser is false for a gateway's handset whose user plays nothing, or reports through another.
func (c *Client) speaksForUser() bool { return !c.isStandby && !c.hasUserLeft && !c.isSuspended }

// mayReportJoins is also false while a gateway's handset closes, because its user may continue on another.
func (c *Client) mayReportJoins() bool {
	return c.speaksForUser() && (!c.isClosing || !c.config.ReportsPlayout)
}

// mayReportAbsence reports whether the user hears nothing that this handset does not receive.
func (c *Client) mayReportAbsence() bool { return c.mayReportJoins() && !c.hasOtherInstances }

// reportState reports a state in which the handset plays nothing.
func (g *groupState) reportState(state wire.ReceiptType) {
	if !g.client.mayReportAbsence() {
		return
	}
	if g.isJoinUnreported, g.hasReportedState = false, true; state == wire.ReceiptType_RECEIPT_TYPE_NOT_JOINED {
		g.client.stateTimer.ResetIfEarlier(g.client.getTime().Add(stateRepeatInterval))
	}
	g.addReceipt(&wire.Receipt{Type: state, Join: g.identifyLatestJoin()})
}

// SetSuspended says whether a gateway's user has stopped running, and so can neither play nor report. Its joins end
// meanwhile.
func (c *Client) SetSuspended(isSuspended bool) {
	if !c.config.ReportsPlayout || isSuspended == c.isSuspended {
		return
	}
	c.isSuspended = false
	for _, id := range wire.SortedIDs(c.groups) {
		switch g := c.groups[id]; {
		case g.joinedAt == 0:
		case isSuspended:
			g.endJoin()
			g.reportState(wire.ReceiptType_RECEIPT_TYPE_SUSPENDED)
		default:
			g.beginJoin()
		}
	}
	clear(c.liveBursts[:]) // The burst in progress belongs to the new join.
	c.isSuspended = isSuspended
	c.repeatStates()
}

// ReportClosed says that a gateway's user has stopped listening, and will not continue on another gateway.
func (c *Client) ReportClosed() {
	for _, id := range wire.SortedIDs(c.groups) {
		c.groups[id].queueLastReceipts()
	}
	c.hasUserLeft = true
}

// queueLastReceipts reports every count that is open, and that the handset is closed.
func (g *groupState) queueLastReceipts() {
	c := g.client
	g.endJoin()
	for _, open := range slices.Clone(g.tokenRanges) {
		switch {
		case open.isPlayedWhole():
			open.resolveAsLive()
		case open.completeInfo != nil:
			open.addMissedReceipt(open.completeInfo.FrameCount, open.mayPrecedeRun(open.completeInfo))
		case open.getPlayedCount() == 0 && open.lastArrival == 0:
		case open.hasEnd && !open.isPlaying():
			open.addMissedReceipt(open.frameCount, open.precedesRun)
		default: // A gateway's user reports a burst in progress only before ReportClosed.
			open.addCountReceipt(open.precedesRun, c.mayReportJoins() || c.hasUserLeft)
		}
	}
	g.reviewProvisionalReceipts(true)
	g.reportState(wire.ReceiptType_RECEIPT_TYPE_CLOSED)
}
