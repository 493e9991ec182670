// Package fallback tells handsets that their site is cut off, and which group still works there. It only advises:
// the floor of a fallback group is decided by its pinned range, like any other. See docs/fallback.md.
package fallback

import (
	"maps"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/network/transport"
)

const (
	// announcementDelay follows the verdict, which takes about 1.5 s, so that a shorter cut moves nobody.
	// With the handset's queries, Talk moves about 3 s after the cut.
	announcementDelay = 750 * time.Millisecond
	// noticeInterval is how soon a handset that connects during a cut learns of it. For promptNoticePeriod the notices
	// are promptNoticeInterval apart, so that a few lost ones delay nobody beyond 5 s.
	noticeInterval       = time.Second
	promptNoticeInterval = 250 * time.Millisecond
	promptNoticePeriod   = 3 * time.Second
)

// missingVoterMethod returns the callee's isMissingVoter for a range.
const missingVoterMethod method.Name[wire.RangeID, bool] = "is_missing_voter"

// announcer is one server's source of notices and answers. It has no timer while it reaches every site.
type announcer struct {
	env      machine.Environment
	endpoint *transport.Endpoint
	ring     *overlay.Overlay
	host     *replica.Host
	methods  *method.Table
	timer    *clock.Timer
	// failedAt is when a peer was last found to be down.
	failedAt, assessedAt clock.Time
	// cutOffSince is zero unless unreachableSites are at least as many as reachableSites and the own site, or
	// isLeaderless is set.
	cutOffSince                      clock.Time
	reachableSites, unreachableSites []string
	// isLeaderless says that the reachable sites would be a majority, but wait for an unreachable one.
	isLeaderless bool
	// groups are the fallback groups of this site during a cut.
	groups []string
	// isSiteRangeUnusable says that every voter of this site's range that answered the latest poll is a missing voter.
	isSiteRangeUnusable, isPollPending bool
	// hasQueried has the sessions that need no further notice in this round.
	hasQueried map[*transport.Session]bool
}

// StartAnnouncer serves the handsets of endpoint.
func StartAnnouncer(
	env machine.Environment, endpoint *transport.Endpoint, ring *overlay.Overlay, host *replica.Host, methods *method.Table,
) {
	a := &announcer{
		env: env, endpoint: endpoint, ring: ring, host: host, methods: methods, hasQueried: map[*transport.Session]bool{},
	}
	missingVoterMethod.Register(methods, func(rangeID wire.RangeID) (bool, error) { return a.isMissingVoter(rangeID), nil })
	a.timer = env.Scheduler.NewTimer(a.sendNotices)
	ring.OnMemberChange(func(server wire.ID) {
		if !ring.IsAlive(server) && len(ring.ListPinnedRanges()) > 0 {
			a.failedAt = env.Scheduler.Now()
			a.timer.ResetIfEarlier(a.failedAt.Add(promptNoticeInterval))
		}
	})
	transport.HandleProto(endpoint, wire.KindFallbackQuery, transport.FromHandsets, a.handleQuery)
}

func (a *announcer) updateVerdict() {
	a.assessedAt = a.env.Scheduler.Now()
	a.reachableSites, a.unreachableSites = a.ring.AssessSites()
	reachesMostSites := len(a.unreachableSites) <= len(a.reachableSites)
	a.isLeaderless = reachesMostSites && len(a.unreachableSites) > 0 && a.lacksMostLeaders()
	if reachesMostSites && !a.isLeaderless {
		a.cutOffSince = 0
		return
	}
	if a.groups = a.ring.ListFallbackGroups(a.ring.Self().Site); a.cutOffSince == 0 {
		a.cutOffSince, a.isSiteRangeUnusable = a.env.Scheduler.Now(), false
		a.timer.ResetIfEarlier(a.cutOffSince.Add(promptNoticeInterval))
	}
	a.pollSiteVoters()
}

// pollSiteVoters lets a server without a replica of its site's range learn that the range has no majority although its
// voters are reachable. Handsets prefer the site's group, so one offer of it would outweigh those of the voters.
func (a *announcer) pollSiteVoters() {
	rangeID := wire.GetSiteRange(a.ring.Self().Site)
	voters := a.ring.LocateRange(rangeID).ListVoters()
	if slices.Contains(voters, a.ring.SelfID()) || a.ring.ClusterVersion() < wire.ProtocolVersion5 {
		a.isSiteRangeUnusable = false
		return
	}
	if a.isPollPending {
		return
	}
	a.isPollPending = true
	reachable := slices.DeleteFunc(slices.Clone(voters), func(voter wire.ID) bool { return !a.isReachable(voter) })
	missingVoterMethod.CallAll(a.methods, reachable, rangeID, func(isMissing map[wire.ID]bool) {
		a.isPollPending = false
		a.isSiteRangeUnusable = len(isMissing) > 0 && !slices.Contains(slices.Collect(maps.Values(isMissing)), false)
	})
}

func (a *announcer) hasLeader(local *replica.Range) bool {
	return local != nil && !local.Leader().IsZero() && a.ring.IsAlive(local.Leader())
}

// lacksMostLeaders is true, for example, while rebooted servers cannot vote without a site that has no power. The
// failure of one site takes only its share of the leaders, and only for an election.
func (a *announcer) lacksMostLeaders() bool {
	ranges := a.host.ListLocalRanges()
	rangeCount := len(ranges)
	return 4*len(slices.DeleteFunc(ranges, a.hasLeader)) > 3*rangeCount
}

// findOfferedGroup returns the fallback group that this server offers to its handsets, or the empty string.
func (a *announcer) findOfferedGroup() string {
	if a.cutOffSince == 0 || a.env.Scheduler.Since(a.cutOffSince) < announcementDelay {
		return ""
	}
	for _, group := range a.groups {
		rangeID := wire.GetPinnedRange(group)
		if a.reachesMajority(rangeID) && !a.isMissingVoter(rangeID) && (rangeID.IsPinnedToServer() || !a.isSiteRangeUnusable) {
			return group
		}
	}
	return ""
}

// isMissingVoter reports whether this server is a voter of a range, but has lost its replica or cannot use it.
func (a *announcer) isMissingVoter(rangeID wire.RangeID) bool {
	local := a.host.GetRange(rangeID)
	isUnusable := local == nil || !rangeID.IsPinnedToServer() && local.IsAwaitingPeers() || a.host.IsRangeStalled(rangeID)
	return isUnusable && slices.Contains(a.ring.LocateRange(rangeID).ListVoters(), a.ring.SelfID())
}

// isReachable is false for a server of an unreachable site, even if this server does not watch it.
func (a *announcer) isReachable(server wire.ID) bool {
	member, _ := a.ring.GetMember(server)
	return a.ring.IsAlive(server) && !slices.Contains(a.unreachableSites, member.Site)
}

func (a *announcer) reachesMajority(rangeID wire.RangeID) bool {
	voters, reachableCount := a.ring.LocateRange(rangeID).ListVoters(), 0
	for _, voter := range voters {
		if a.isReachable(voter) {
			reachableCount++
		}
	}
	return 2*reachableCount > len(voters)
}

func (a *announcer) sendNotices() {
	a.updateVerdict()
	// The verdict may change for promptNoticePeriod after a failure, while the other peers fall silent.
	if a.env.Scheduler.Since(max(a.cutOffSince, a.failedAt)) < promptNoticePeriod {
		a.timer.ResetAfter(promptNoticeInterval)
	} else if len(a.unreachableSites) > 0 {
		a.timer.ResetAfter(noticeInterval)
	}
	if a.findOfferedGroup() != "" {
		for _, session := range a.endpoint.ListHandsetSessions() {
			if !a.hasQueried[session] {
				session.Send(wire.KindFallbackNotice, nil)
			}
		}
	}
	clear(a.hasQueried)
}

func (a *announcer) handleQuery(session *transport.Session, query *wire.FallbackQuery) {
	if a.env.Scheduler.Since(a.assessedAt) >= promptNoticeInterval {
		a.updateVerdict()
	}
	// One answer that denies the cut ends a handset's fallback, so a server without a verdict gives none.
	isConnected := a.cutOffSince == 0 && len(a.reachableSites) > 0
	if !isConnected && (a.cutOffSince == 0 || a.env.Scheduler.Since(a.cutOffSince) < announcementDelay) {
		return
	}
	answer := &wire.FallbackAnswer{IsCutOff: a.cutOffSince != 0, FallbackGroup: a.findOfferedGroup()}
	if answer.FallbackGroup != "" {
		a.hasQueried[session], answer.Site = true, a.ring.Self().Site
		answer.AvailableGroups = slices.DeleteFunc(query.Groups, func(group []byte) bool {
			rangeID := wire.ParseID(group).Range(a.ring.RangeCount())
			return !a.reachesMajority(rangeID) || a.isLeaderless && !a.hasLeader(a.host.GetRange(rangeID))
		})
	}
	session.SendProto(wire.KindFallbackAnswer, answer)
}
