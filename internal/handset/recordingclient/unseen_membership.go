package recordingclient

import (
	"math"
	"slices"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// ObserveEndedAssignments looks for the bursts of memberships that began and ended between two profiles.
// Call it before SetProfileGroups.
func (c *Client) ObserveEndedAssignments(ended []*wire.Assignment) {
	knownUntilMillis := c.latestRemovalMillis
	for _, assignment := range ended {
		c.latestRemovalMillis = max(c.latestRemovalMillis, assignment.RemovedAtMs)
		if !c.hasProfile || c.isStandby || assignment.RemovedAtMs <= knownUntilMillis || slices.Contains(c.profileGroups, assignment.Group) {
			continue
		}
		if g := c.getOrCreateGroup(assignment.Group); g.joinedAt == 0 && len(g.departures) == 0 {
			g.startDeparture(&departure{afterToken: g.latestToken, lastToken: math.MaxUint64, leftAt: c.getTime(), mayPrecedeAssignment: true})
		}
	}
}

// ObserveIncident takes an open incident of a profile. Call it before SetProfileGroups.
func (c *Client) ObserveIncident(name string) {
	if !c.hasProfile && c.env.Scheduler.Since(c.startedAt) > slowJoinDuration {
		c.getOrCreateGroup(name).lateProfileAt = c.getTime()
	}
}

// getTrackingStart returns from when the bursts of the present join count. The application could not join an incident
// before the first profile, so the wait for that is part of the join.
func (g *groupState) getTrackingStart() clock.Time {
	if g.lateProfileAt != 0 && !g.hasLeft && g.joinedAt.Sub(g.lateProfileAt) < assignmentWindow {
		return g.client.startedAt
	}
	return g.joinedAt
}
