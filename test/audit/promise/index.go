package promise

import (
	"time"

	"ringtalk/test/audit/record"
)

// addEntry extends the model by the next entry of the record.
func (c *checker) addEntry(entry record.Entry) {
	member, burst := participant{entry.Handset, entry.Group}, burstKey{entry.Group, entry.Token}
	switch entry.Kind {
	case record.Press:
		r := &request{
			requestKey: requestKey{member, entry.Request}, priority: entry.Priority,
			pressedAt: entry.Time, queuedAt: never, grantedAt: never, releasedAt: never, endedAt: never,
		}
		c.requests[r.requestKey], c.presses[r.group] = r, append(c.presses[r.group], r)
	case record.Release, record.Queued, record.Granted, record.LeaseRenewed, record.Refused, record.FloorEnded:
		if r := c.requests[requestKey{member, entry.Request}]; r == nil || !c.advanceRequest(r, entry) {
			c.addViolation(RuleEventOrder, member, entry.Time,
				"request %d cannot have the event %s now", entry.Request, entry.Kind)
		}
	case record.Admit:
		c.memberships[member] = append(c.memberships[member], &membership{
			admission: interval{entry.Time, entry.Until}, expulsion: interval{never, never},
			isReceiveOnly: entry.IsReceiveOnly, maxBurst: entry.Duration,
		})
		// A handset that did not learn of its expulsion reports no new join, and must hear the group.
		if c.isJoined[member] {
			c.startConnection(member, entry.Until)
		}
	case record.Expel:
		if ended := c.findMembership(member, entry.Time); ended != nil {
			ended.expulsion, ended.isRevoked = interval{entry.Time, entry.Until}, entry.IsRevocation
		}
		c.endConnection(member, entry.Time)
	case record.Joined:
		c.isJoined[member] = true
		c.startConnection(member, entry.Time)
	case record.JoinRefused, record.Left:
		c.isJoined[member] = false
	case record.Depart:
		c.isJoined[member], c.hasRestarted[member] = false, true
		c.endConnection(member, entry.Time)
		if entry.IsAbrupt {
			c.faults = append(c.faults, Fault{
				Name: relayCrashName, Severity: Failure, Start: entry.Time, End: entry.Time, Group: entry.Group,
			})
		}
	case record.Sent:
		c.bursts[burst] = entry
	case record.Played:
		key := playoutKey{entry.Handset, burst}
		c.playouts[key] = append(c.playouts[key], entry)
		c.report.Counts["frames_played"] += len(entry.Times)
		c.report.Counts["frames_relayed"] += entry.RelayedCount
	case record.Altered:
		c.addViolation(RuleAuthenticFrames, member, entry.Time,
			"a frame of token %d has an altered payload", entry.Token)
	case record.Emergency, record.AlarmChanged, record.AlarmSeen:
		c.alarms[member] = append(c.alarms[member], entry)
	case record.LiveLost, record.Stored, record.NotStored,
		record.Missed, record.Downloaded, record.Fetched, record.Heard:
		if c.recordings[burst] == nil {
			c.recordings[burst] = map[record.Kind][]record.Entry{}
		}
		c.recordings[burst][entry.Kind] = append(c.recordings[burst][entry.Kind], entry)
		c.report.Counts[string(entry.Kind)]++
	case record.Peer:
		c.report.Counts["previous_release_handsets"]++
	case record.Watch:
		c.dispatchers = append(c.dispatchers, entry.Dispatcher)
	case record.Listed:
		c.isListed[member] = true
	case record.Stall:
		c.report.Counts["driver_stalls"]++
	case record.Finish:
		c.finishedAt = entry.Time
	}
}

// advanceRequest reports whether entry is possible in the state of r.
func (c *checker) advanceRequest(r *request, entry record.Entry) bool {
	isOpen, isGranted := r.endedAt == never, r.grantedAt != never
	switch {
	case entry.Kind == record.Release:
		r.releasedAt = entry.Time
	case !isOpen:
		return false
	case entry.Kind == record.Queued && !isGranted:
		r.queuedAt = min(r.queuedAt, entry.Time)
	case entry.Kind == record.Granted && !isGranted:
		r.grantedAt, r.token, r.leaseEnd = entry.Time, entry.Token, entry.Time+entry.Duration
		c.holds[r.group] = append(c.holds[r.group], r)
	case entry.Kind == record.LeaseRenewed && isGranted:
		r.leaseEnd = entry.Time + entry.Duration
	case entry.Kind == record.Refused && !isGranted, entry.Kind == record.FloorEnded && isGranted:
		r.endedAt, r.reason = entry.Time, entry.Reason
		c.report.Counts[string(entry.Kind)+":"+entry.Reason]++
	default:
		return false
	}
	return true
}

func (c *checker) startConnection(member participant, start time.Duration) {
	connections, current := c.connections[member], c.findMembership(member, start)
	isConnected := len(connections) > 0 && connections[len(connections)-1].end == never
	if !isConnected && current != nil && start < current.expulsion.start {
		c.connections[member] = append(connections, interval{start, never})
	}
}

func (c *checker) endConnection(member participant, end time.Duration) {
	if connections := c.connections[member]; len(connections) > 0 {
		latest := &connections[len(connections)-1]
		latest.end = min(latest.end, end)
	}
}
