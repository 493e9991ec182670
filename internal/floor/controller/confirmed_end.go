package controller

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// The next hold need not wait for the expiry of frames that nobody will play. The talker's seal lists the servers that
// have its frames. Each of them reports when its own listeners have confirmed the end, and lists the further servers
// that have frames from it. Once every listed server has reported, the burst is over everywhere. A missing message
// leaves the wait for the expiry in force. spec/turnover.pml is the model.

// maxSealedServerCount exceeds the number of parents that a talker tries within one frame lifetime.
const maxSealedServerCount = 16

// endInquiry is the leader's knowledge of the end of the burst with token.
type endInquiry struct {
	token uint64
	// sealedServers are those of the seal, until they are queried.
	sealedServers []wire.ID
	// hasReported has an element for each listed server, and for each that has reported before it was listed.
	hasReported  map[wire.ID]bool
	pendingCount int
	// endsAt is the latest time that any report has named.
	endsAt clock.Time
}

// addServer makes the end depend on the report of server, and reports whether that is new.
func (e *endInquiry) addServer(server wire.ID) bool {
	_, isKnown := e.hasReported[server]
	if !isKnown {
		e.hasReported[server] = false
		e.pendingCount++
	}
	return !isKnown
}

// handleSeal runs on the leader.
func (f *rangeFloors) handleSeal(group wire.ID, request *wire.FloorRequest) {
	seal := request.Seal
	a := f.service.findGranteeArbiter(group, seal.Token, request.Entry.Handset)
	if a == nil || a.getState().Grantee.Instance != request.Entry.Instance || a.inquiry.token == seal.Token ||
		a.isGrantWithheld || len(seal.Servers) > maxSealedServerCount {
		return
	}
	a.inquiry = endInquiry{token: seal.Token, hasReported: map[wire.ID]bool{}, endsAt: a.getTime()}
	for _, encoded := range seal.Servers {
		if server := wire.ParseID(encoded); a.inquiry.addServer(server) {
			a.inquiry.sealedServers = append(a.inquiry.sealedServers, server)
		}
	}
	a.timer.ResetAfter(0)
}

// HandleEndReport processes the report of server.
func (s *Service) HandleEndReport(server wire.ID, report *wire.EndReport) {
	group := wire.ParseID(report.Group)
	floors := s.ranges[s.getRangeID(group)]
	if floors == nil {
		return
	}
	a := floors.arbiters[group]
	if a == nil || a.inquiry.hasReported == nil || a.inquiry.token != report.Token {
		return
	}
	inquiry := &a.inquiry
	if inquiry.addServer(server); !inquiry.hasReported[server] {
		inquiry.hasReported[server] = true
		inquiry.pendingCount--
	}
	for _, listed := range report.Servers {
		inquiry.addServer(wire.ParseID(listed))
	}
	inquiry.endsAt = max(inquiry.endsAt, addWithDrift(a.getTime(), time.Duration(report.RemainingMs)*time.Millisecond))
	if inquiry.pendingCount == 0 {
		a.timer.ResetAfter(0)
	}
}

// advanceInquiry queries the servers of the seal once a request waits, and applies the confirmed end.
func (a *arbiter) advanceInquiry() {
	state, inquiry, s := a.getState(), &a.inquiry, a.floors.service
	if inquiry.hasReported == nil || state.GetHeld() && state.Token == inquiry.token {
		return
	}
	// Later grants may have been committed. sendGrant ends the inquiry before any of them can have a frame.
	switch {
	case a.getTime() >= a.nextHoldAt:
		*inquiry = endInquiry{token: inquiry.token}
	case inquiry.pendingCount == 0:
		a.nextHoldAt, *inquiry = min(a.nextHoldAt, inquiry.endsAt), endInquiry{token: inquiry.token}
		a.notice.nextSend = min(a.notice.nextSend, a.getEarliestHold())
		s.stats.ConfirmedEnds++
	case len(state.GetQueue()) > 0:
		query := &wire.EndQuery{Group: a.group.Bytes(), Token: inquiry.token, Controller: s.ring.SelfID().Bytes()}
		for _, server := range inquiry.sealedServers {
			s.ring.SendProto(server, wire.KindEndQuery, query)
		}
		inquiry.sealedServers = nil
	}
}

// getGrantProposalTime returns when the next grant should be proposed. It commits while the listeners play the last
// frames, and is withheld until getEarliestHold. The replicas accept no earlier frame after a grant, so it waits for the
// seal or for the expiry.
func (a *arbiter) getGrantProposalTime() clock.Time {
	isSealed := a.inquiry.hasReported != nil
	if isSealed && a.getEarliestHold() == a.nextHoldAt {
		return a.getTime()
	}
	return a.getEarliestHold().Add(-grantLeadTime)
}
