package transport

import "time"

// Between two servers, at most flushBurst datagrams in a row and then one per flushInterval are sent before they are
// full. Work for many groups at once, as after a failure, then costs their links few packets.
const (
	flushInterval = 5 * time.Millisecond
	flushBurst    = 20
	// backlogFlushInterval replaces flushInterval while the link has a backlog.
	backlogFlushInterval = 20 * time.Millisecond
)

// flushWhenDue ends the current datagram now, or within one interval.
func (s *Session) flushWhenDue() {
	now, interval := s.endpoint.now(), flushInterval
	if s.endpoint.HasLinkBacklog() {
		interval = backlogFlushInterval
	}
	switch {
	case s.buffer == nil:
	case now >= s.nextFlushAt:
		s.nextFlushAt = max(s.nextFlushAt, now.Add(-(flushBurst-1)*flushInterval)).Add(interval)
		s.flushNow()
	case s.flushTimer == nil:
		s.flushTimer = s.endpoint.env.Scheduler.AfterFunc(s.nextFlushAt.Sub(now), s.flushWhenDue)
	default:
		s.flushTimer.ResetAt(s.nextFlushAt)
	}
}
