package promise

import (
	"slices"
	"strings"
	"time"

	"ringtalk/test/audit/record"
)

const (
	// noticeTimeout covers a listener's next refresh, which tells it of a burst and carries its report.
	noticeTimeout = 20 * time.Second
	// maxUnnoticedLoss is the longest speech that may reach no listener without a notice to its talker.
	maxUnnoticedLoss = time.Second
)

// recordedBurst is a hold with at least one frame, and all that was said about its recording.
type recordedBurst struct {
	*request
	frameCount int
	storedAt   time.Duration
	entries    map[record.Kind][]record.Entry
}

func (c *checker) checkRecording(hold *request) {
	key := burstKey{hold.group, hold.token}
	burst := recordedBurst{hold, len(c.bursts[key].Times), never, c.recordings[key]}
	if burst.frameCount == 0 {
		return
	}
	if confirmations := burst.entries[record.Stored]; len(confirmations) > 0 {
		burst.storedAt = confirmations[0].Time
		c.checkStoredBurst(burst)
	} else if c.isMemberThroughout(hold.participant, interval{hold.pressedAt, c.finishedAt}) ||
		len(burst.entries[record.NotStored]) == 0 && !c.isRevoked(hold.participant) {
		c.addViolation(RuleTalkerNotice, hold.participant, hold.endedAt,
			"token %d was not confirmed as stored", hold.token)
	}
	c.checkListeners(burst)
	for _, notice := range burst.entries[record.Missed] {
		listener := participant{notice.Handset, hold.group}
		if !c.hasRestarted[listener] && c.countPlayedFrames(notice.Handset, burst) == burst.frameCount {
			c.addViolation(RuleMissedNotice, listener, notice.Time,
				"played all of token %d, and was told otherwise", hold.token)
		}
	}
	for _, download := range burst.entries[record.Downloaded] {
		c.checkFetchPermission(burst, download)
	}
	for _, answer := range burst.entries[record.Heard] {
		c.checkHeardAnswer(burst, answer)
	}
}

func (c *checker) isRevoked(member participant) bool {
	return slices.ContainsFunc(c.memberships[member], func(period *membership) bool { return period.isRevoked })
}

// checkStoredBurst lets a server fail to answer during a fault. No server may deny the burst or return a part of it.
func (c *checker) checkStoredBurst(burst recordedBurst) {
	fetches := burst.entries[record.Fetched]
	if !slices.ContainsFunc(fetches, func(fetch record.Entry) bool { return fetch.IsFinal }) {
		c.addViolation(RuleStoredBurst, burst.participant, burst.storedAt, "token %d has no final fetch", burst.token)
	}
	for _, fetch := range fetches {
		mayFail := !fetch.IsFinal && slices.ContainsFunc(c.faults, func(fault Fault) bool {
			return fault.Name != relayCrashName && fault.getInfluence().overlaps(interval{fetch.Time, fetch.Until})
		})
		isExcused := mayFail && fetch.Reason != "" && !strings.HasPrefix(fetch.Reason, "404")
		if fetch.FrameCount != burst.frameCount && !isExcused {
			c.addViolation(RuleStoredBurst, burst.participant, fetch.Time,
				"%s returned %d of %d frames of token %d: %s",
				fetch.Server, fetch.FrameCount, burst.frameCount, burst.token, fetch.Reason)
		}
	}
}

func (c *checker) countPlayedFrames(handset string, burst recordedBurst) (count int) {
	for _, playout := range c.playouts[playoutKey{handset, burstKey{burst.group, burst.token}}] {
		count += len(playout.Sequences)
	}
	return count
}

// checkListeners checks those that were connected from the press until they had the time to learn of the burst.
func (c *checker) checkListeners(burst recordedBurst) {
	deadline := c.finishedAt
	if burst.storedAt != never {
		deadline = c.computeDeadline(burst.storedAt, noticeTimeout)
	}
	var playedCounts []int
	for listener, connections := range c.connections {
		if listener.group != burst.group || listener == burst.participant ||
			!slices.ContainsFunc(connections, func(i interval) bool {
				return i.start < burst.pressedAt && deadline < i.end
			}) {
			continue
		}
		playedCount := c.countPlayedFrames(listener.handset, burst)
		if playedCounts = append(playedCounts, playedCount); burst.storedAt != never {
			c.checkListener(burst, listener, playedCount)
		}
	}
	if len(playedCounts) > 0 && len(burst.entries[record.LiveLost]) == 0 {
		if lost := time.Duration(burst.frameCount-slices.Max(playedCounts)) * frameDuration; lost > maxUnnoticedLoss &&
			c.findFault(burst.group, burst.getHold()).Severity != QuorumLoss {
			c.addViolation(RuleTalkerNotice, burst.participant, burst.grantedAt,
				"was not told that every listener lost at least %v of token %d", lost, burst.token)
		}
	}
}

func (c *checker) checkListener(burst recordedBurst, listener participant, playedCount int) {
	hasEntry := func(kind record.Kind, matches func(record.Entry) bool) bool {
		return slices.ContainsFunc(burst.entries[kind], func(entry record.Entry) bool {
			return entry.Handset == listener.handset && matches(entry)
		})
	}
	requireRule := func(rule Rule, isKept bool, problem string) {
		if !isKept {
			c.addViolation(rule, listener, burst.grantedAt, "played %d of %d frames of token %d, and %s",
				playedCount, burst.frameCount, burst.token, problem)
		}
	}
	hasMissed := playedCount < burst.frameCount
	wasTold := hasEntry(record.Missed, func(e record.Entry) bool { return e.PlayedCount == playedCount })
	hasDownloaded := hasEntry(record.Downloaded, func(e record.Entry) bool { return e.FrameCount == burst.frameCount })
	isKnown := hasEntry(record.Heard, func(e record.Entry) bool { return e.Reason != "unknown" })
	// A server that fails may lose the reports that it has not yet stored twice.
	mayBeUnknown := c.findFault("", interval{burst.grantedAt, burst.storedAt + noticeTimeout}).Severity >= Failure
	requireRule(RuleMissedNotice, !hasMissed || wasTold, "was not told that")
	requireRule(RuleReplay, !hasMissed || !wasTold || hasDownloaded, "could not download all of them")
	requireRule(RuleHeardKnown, isKnown || mayBeUnknown, "the servers have no report of it")
}

// checkFetchPermission requires one membership from the grant until the download, or until the incident closed.
func (c *checker) checkFetchPermission(burst recordedBurst, download record.Entry) {
	listener := participant{download.Handset, burst.group}
	member := c.findMembership(listener, burst.grantedAt)
	if download.FrameCount > 0 && (member == nil || member.expulsion.end < burst.pressedAt ||
		burst.group != record.IncidentGroup && c.getExpulsionDeadline(burst.group, member) < download.Time) {
		c.addViolation(RuleFetchPermission, listener, download.Time,
			"downloaded token %d without a membership", burst.token)
	}
}

func (c *checker) checkHeardAnswer(burst recordedBurst, answer record.Entry) {
	listener, playedCount := participant{answer.Handset, burst.group}, c.countPlayedFrames(answer.Handset, burst)
	isTrue := answer.PlayedCount == playedCount && listener != burst.participant
	switch answer.Reason {
	case "unknown":
		isTrue = true
	case "talker":
		isTrue = listener == burst.participant
	case "live": // The servers may lack the end of a burst that they have not confirmed.
		isTrue = isTrue &&
			(playedCount == burst.frameCount || burst.storedAt == never && playedCount >= answer.FrameCount)
	case "frames_lost":
		isTrue = isTrue && playedCount < burst.frameCount
	case "other_group": // The driver's handsets mix their groups, so the handset must not have been joined.
		isTrue = isTrue && !slices.ContainsFunc(c.connections[listener], func(connection interval) bool {
			return connection.contains(burst.pressedAt) && connection.contains(burst.endedAt+maxFrameDelay)
		})
	case "offline":
		isTrue = isTrue && playedCount == 0
	case "not_member":
		isTrue = !c.isMemberThroughout(listener, interval{burst.pressedAt, burst.grantedAt})
	default: // An error, or "replayed", although the driver's handsets replay nothing.
		isTrue = answer.Handset == "" && burst.storedAt == never
	}
	if answer.Handset != "" {
		c.report.Counts["heard:"+answer.Reason]++
	}
	if !isTrue {
		c.addViolation(RuleHeardAnswer, listener, burst.grantedAt, "played %d of %d frames of token %d; heard says %d and %s",
			playedCount, burst.frameCount, burst.token, answer.PlayedCount, answer.Reason)
	}
}
