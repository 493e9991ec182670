package forwarder

import (
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/mutation"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor"
	"ringtalk/internal/network/transport"
)

// A stream knows of every recipient until when the frames that it has sent there can play. That is their expiry, unless
// a handset confirms an earlier time. Its wire.EndReport sums that up for the controller, and stays true because no new
// recipient gets those frames afterwards. spec/turnover.pml is the model.

const (
	// confirmationAllowance is how long a listener's jitter buffer usually holds the last frame. One round trip later,
	// its confirmation has probably been lost.
	confirmationAllowance = 90 * time.Millisecond
	// endPollInterval separates the queries to such a listener, and the checks for frames that have expired.
	endPollInterval = 30 * time.Millisecond
	// maxEndPollAge is the time after the last frame from which an answer would arrive after the frames' expiry.
	maxEndPollAge = 300 * time.Millisecond
	// queryRetention exceeds the time for which a frame of a sealed burst can still arrive unexpired.
	queryRetention = 2 * floor.MaxFrameLifetime
)

// deliveryRecord is what a stream has sent to one subscriber.
type deliveryRecord struct {
	// playableUntil bounds when the frames that the subscriber got from this server can play.
	playableUntil clock.Time
	// confirmedToken is that of a handset's latest wire.EndReport.
	confirmedToken uint64
}

// endState is a stream's part in confirmed ends.
type endState struct {
	// untrackedUntil is playableUntil of the recipients that have no deliveryRecord, or whose report cannot be trusted.
	untrackedUntil clock.Time
	// passedUntil is playableUntil of each server to which a talker's frames were passed.
	passedUntil map[wire.ID]clock.Time

	// query is the latest one, or nil. queriedServers have been sent a copy.
	query          *wire.EndQuery
	queriedAt      clock.Time
	queriedServers []wire.ID
	timer          *clock.Timer
	// No frame up to reportedToken leaves this server, except that those of that token still go to reportedServers.
	reportedToken   uint64
	reportedServers []wire.ID
}

func (s *Service) registerEndHandlers() {
	s.startedAt = s.env.Scheduler.Now()
	transport.HandleProto(s.endpoint, wire.KindEndQuery, transport.FromServers, s.handleEndQuery)
	transport.HandleProto(s.endpoint, wire.KindEndReport, transport.FromAnyone, s.handleEndReport)
}

// tryRecordDelivery must precede every transmission of buffered frames of token to the subscriber. It returns false if
// they must not be sent.
func (c *subscriber) tryRecordDelivery(token uint64) bool {
	t := c.stream
	expiry := t.buffer.MaxExpiry()
	switch {
	case c.isServer && !t.tryRecordServerDelivery(c.session, token, expiry), !c.isServer && token <= t.end.reportedToken:
		return false
	case token > c.confirmedToken && (token != t.burst.token || c.id != t.burst.talker): // A talker ignores its frames.
		c.playableUntil = expiry
	}
	return true
}

// tryRecordPassedBatch is tryRecordDelivery for a talker's batch that goes to the parent at the other end of session,
// after frames that expire by expiry.
func (t *stream) tryRecordPassedBatch(session *transport.Session, batch *wire.FrameBatch, expiry clock.Time) bool {
	for index := range batch.Frames {
		expiry = max(expiry, batch.Frames[index].Expiry)
	}
	expiry = min(expiry, t.getTime().Add(queryRetention)) // No replica has limited the talker's claim yet.
	if !t.tryRecordServerDelivery(session, batch.Token, expiry) {
		return false
	}
	if t.end.passedUntil == nil {
		t.end.passedUntil = map[wire.ID]clock.Time{}
	}
	t.end.passedUntil[session.Peer().ID] = max(t.end.passedUntil[session.Peer().ID], expiry)
	return true
}

func (t *stream) tryRecordServerDelivery(session *transport.Session, token uint64, expiry clock.Time) bool {
	// The controller may have the report of the process that this one has replaced.
	isNewProcess := t.getTime().Sub(session.PeerKnownSince()) < floor.MaxFrameLifetime
	if token <= t.end.reportedToken {
		return token == t.end.reportedToken && !isNewProcess && slices.Contains(t.end.reportedServers, session.Peer().ID)
	}
	if isNewProcess {
		t.end.untrackedUntil = max(t.end.untrackedUntil, expiry)
	}
	return true
}

// retainDeliveryRecord runs when child departs, which may still play its frames.
func (t *stream) retainDeliveryRecord(child *subscriber) {
	t.end.untrackedUntil = max(t.end.untrackedUntil, child.playableUntil)
}

// needsEndState reports whether a report depends on the stream, which must then not be closed.
func (t *stream) needsEndState(now clock.Time) bool {
	for server, until := range t.end.passedUntil {
		if now >= until {
			delete(t.end.passedUntil, server)
		}
	}
	return now < t.end.untrackedUntil || len(t.end.passedUntil) > 0 ||
		t.end.query != nil && now.Sub(t.end.queriedAt) < queryRetention
}

func (s *Service) handleEndQuery(_ *transport.Session, query *wire.EndQuery) {
	t := s.getOrCreateStream(wire.ParseID(query.Group))
	if query.Token <= t.end.query.GetToken() {
		return
	}
	if t.end.timer == nil {
		t.end.timer = s.env.Scheduler.NewTimer(t.pollListeners)
	}
	t.end.query, t.end.queriedAt, t.end.queriedServers = query, t.getTime(), t.end.queriedServers[:0]
	t.passQuery(t.listServersWithFrames())
	t.pollListeners()
}

func (s *Service) handleEndReport(session *transport.Session, report *wire.EndReport) {
	if peer := session.Peer(); peer.IsServer() {
		s.controller.HandleEndReport(peer.ID, report)
		return
	}
	child := s.findSubscriber(session, wire.ParseID(report.Group))
	if child == nil || report.Token < child.stream.buffer.Burst().Token {
		return
	}
	t, remaining := child.stream, time.Duration(report.RemainingMs)*time.Millisecond
	child.confirmedToken = report.Token
	child.playableUntil = min(child.playableUntil, t.getTime().Add(remaining+clock.MaxDrift(remaining)))
	t.tryReportEnd()
}

// listServersWithFrames returns, in order, the servers to which this one has sent frames that have not expired.
func (t *stream) listServersWithFrames() (servers []wire.ID) {
	now := t.getTime()
	for server, until := range t.end.passedUntil {
		if now < until {
			servers = append(servers, server)
		}
	}
	for _, child := range t.subscribers {
		if child.isServer && now < child.playableUntil {
			servers = append(servers, child.id)
		}
	}
	slices.SortFunc(servers, wire.ID.Compare)
	return slices.Compact(servers)
}

func (t *stream) passQuery(servers []wire.ID) {
	for _, server := range servers {
		if !slices.Contains(t.end.queriedServers, server) {
			t.end.queriedServers = append(t.end.queriedServers, server)
			t.service.ring.SendProto(server, wire.KindEndQuery, t.end.query)
		}
	}
}

// isAwaited reports whether child is a handset that may still play frames of the queried burst.
func (t *stream) isAwaited(now clock.Time, child *subscriber) bool {
	return !child.isServer && child.confirmedToken < t.end.query.Token && now < child.playableUntil &&
		!mutation.IsRemoved(mutation.EndConfirmation)
}

func (t *stream) isReportPending() bool {
	return t.end.query.GetToken() > t.end.reportedToken && t.getTime().Sub(t.end.queriedAt) < floor.MaxFrameLifetime
}

// pollListeners asks for the confirmations that are overdue, until the report is sent.
func (t *stream) pollListeners() {
	if t.tryReportEnd(); !t.isReportPending() {
		return
	}
	now, s := t.getTime(), t.service
	t.end.timer.ResetAfter(endPollInterval)
	if s.isNearCapacity() || s.load.HasLinkBacklog() || now.Sub(t.buffer.LastArrival()) > maxEndPollAge {
		return
	}
	query := &wire.EndQuery{Group: t.end.query.Group, Token: t.end.query.Token}
	for _, child := range t.subscribers {
		isOverdue := now.Sub(t.buffer.LastArrival()) > child.roundTrip+confirmationAllowance
		if isOverdue && !child.isLocal() && t.isAwaited(now, child) {
			child.session.SendProto(wire.KindEndQuery, query)
		}
	}
}

// tryReportEnd sends the report unless a listener may still need frames from this server.
func (t *stream) tryReportEnd() {
	if !t.isReportPending() {
		return
	}
	now, query := t.getTime(), t.end.query
	hasEnd := t.buffer.Burst().Token == query.Token && t.buffer.HasEnded()
	if !hasEnd && t.upstream != nil && !t.upstream.IsPassive() {
		return // The frames are on their way.
	}
	// This process does not know what its predecessor has delivered.
	endsAt := max(now, t.end.untrackedUntil, t.service.startedAt.Add(floor.MaxFrameLifetime))
	for _, child := range t.subscribers {
		if t.isAwaited(now, child) {
			return
		}
		if child.confirmedToken >= query.Token {
			endsAt = max(endsAt, child.playableUntil)
		}
	}
	t.end.reportedToken, t.end.reportedServers = query.Token, t.listServersWithFrames()
	t.passQuery(t.end.reportedServers)
	report := &wire.EndReport{Group: query.Group, Token: query.Token, RemainingMs: wire.RoundUpToMillis(endsAt.Sub(now))}
	for _, server := range t.end.reportedServers {
		report.Servers = append(report.Servers, server.Bytes())
	}
	t.service.ring.SendProto(wire.ParseID(query.Controller), wire.KindEndReport, report)
}
