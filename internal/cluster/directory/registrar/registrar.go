// Package registrar tracks the connected handsets, pushes their profiles, and moves them off a failed server.
package registrar

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

const (
	// bindingLifetime is how long a registration counts as connected after its last refresh.
	bindingLifetime     = 45 * time.Second
	leaderCheckInterval = 5 * time.Second
	// maxBindingsPerHandset bounds the sessions of one handset that receive its profile.
	maxBindingsPerHandset = 8
	// An unacknowledged profile is sent maxPushAttempts times, at intervals that double from
	// pushRetryInterval. After that, the handset's next refresh fetches it.
	maxPushAttempts   = 6
	pushRetryInterval = 250 * time.Millisecond
)

// Registrar tracks the connected handsets whose records this server replicates, and pushes their
// profiles to them. Its state is soft: handsets refresh it.
type Registrar struct {
	*shard.Client
	bindings      map[wire.ID][]*binding
	handleQuality QualityHandler
	presenceCalls *rpc.Table[*wire.PresenceRequest, *wire.PresenceResponse]
	listListeners func(group wire.ID) []presence.Evidence
	outage        outageMonitor
	proxyTable
}

// QualityHandler gets the report of each registration request and deregistration, which is nil if the handset sends
// none. isRegistered says that this server has accepted the request.
type QualityHandler func(
	session *transport.Session, report *wire.QualityReport, isRegistered bool,
) (acknowledgedIDs []uint64)

// OnQualityReport sets the only QualityHandler.
func (r *Registrar) OnQualityReport(handle QualityHandler) { r.handleQuality = handle }

// binding is the registration of one session.
type binding struct {
	HandsetPath
	refreshedAt clock.Time
	user        presence.User
	siteServer  *wire.RegistrarAddress
	alternate   *wire.RegistrarAddress
	// acknowledged is the revision of the profile that the handset has.
	acknowledged *wire.DirectoryRevision
	pushTimer    *clock.Timer
	pushCount    int
}

// New returns a Registrar that handles the registrations of client's endpoint.
func New(client *shard.Client) *Registrar {
	r := &Registrar{Client: client, bindings: map[wire.ID][]*binding{}}
	r.handleQuality = func(*transport.Session, *wire.QualityReport, bool) []uint64 { return nil }
	transport.HandleProto(r.Endpoint, wire.KindRegistrationRequest, transport.FromHandsets, r.handleRequest)
	transport.HandleProto(r.Endpoint, wire.KindDeregistration, transport.FromHandsets,
		func(session *transport.Session, report *wire.QualityReport) {
			r.handleQuality(session, report, false)
			r.removeSession(session)
		})
	r.Endpoint.OnClosed(r.removeSession)
	r.startProxy()
	startRegistrarMonitor(r)
	r.startOutageMonitor()
	r.initializePresenceCalls()
	return r
}

func (r *Registrar) removeSession(session *transport.Session) {
	r.removeBinding(NewDirectPath(session))
	r.endProxying(session)
}

func (r *Registrar) handleRequest(session *transport.Session, request *wire.RegistrationRequest) {
	path := NewDirectPath(session)
	canServe := r.checkService(r.FindRange(path.HandsetID))
	if !canServe && r.tryProxyRequest(session, request) {
		return
	}
	r.endProxying(session)
	var acknowledgedIDs []uint64
	if !request.IsAcknowledgement {
		acknowledgedIDs = r.handleQuality(session, request.Quality, canServe)
	}
	if canServe {
		r.register(path, request, acknowledgedIDs)
	} else {
		r.redirect(path, acknowledgedIDs)
	}
}

// checkService is canServe for a request, which also makes a local replica look for a leader that it may lack.
func (r *Registrar) checkService(rangeID wire.RangeID) bool {
	local, canServe := r.Shards[rangeID], r.canServe(rangeID)
	if canServe {
		r.verifyLeader(local.Replica)
	} else if local != nil && !local.Replica.IsCurrent() {
		local.Replica.SuspectLeader()
	}
	return canServe
}

func (r *Registrar) register(path HandsetPath, request *wire.RegistrationRequest, acknowledgedIDs []uint64) {
	b := r.ensureBinding(path)
	b.refreshedAt, b.acknowledged = r.Env.Scheduler.Now(), request.ProfileRevision
	if !request.IsAcknowledgement {
		b.user, b.siteServer = presence.DecodeUser(request.User), r.selectSiteServer(path, request.Quality.GetSite())
		b.alternate = r.selectAlternate(path.HandsetID, request)
	}
	if r.findUnacknowledgedProfile(b) != nil {
		b.pushCount = 0
		r.pushProfile(b)
	} else if !request.IsAcknowledgement && !path.isValidatingAddress() {
		path.SendProto(wire.KindRegistrationResponse, &wire.RegistrationResponse{
			IsRegistered: true, AcknowledgedIntervals: acknowledgedIDs, SiteServer: b.siteServer, Alternate: b.alternate,
			OutageAgeMs: r.getOutageAgeMillis(path),
		})
	}
}

// canServe reports whether this server will continue to apply the range's changes. Otherwise its
// handsets would miss an incident.
func (r *Registrar) canServe(rangeID wire.RangeID) bool {
	ring, local := r.Overlay, r.Shards[rangeID]
	if local == nil || !local.Replica.IsCurrent() || !ring.IsAlive(local.Replica.Leader()) || ring.IsDiskStalled(ring.SelfID()) {
		return false
	}
	voters := local.Replica.Descriptor().ListVoters()
	isActive := func(server wire.ID) bool {
		member, _ := ring.GetMember(server)
		return member.State == overlay.StateActive && ring.IsAlive(server)
	}
	isLastResort := ring.Self().State == overlay.StateDraining && !slices.ContainsFunc(voters, isActive)
	return r.IsMajorityAlive(voters) && (ring.Self().State == overlay.StateActive || isLastResort)
}

// verifyLeader asks for the leader of an idle range of which this server does not reach every voter. One of
// those may have taken over unnoticed.
func (r *Registrar) verifyLeader(local *replica.Range) {
	isDown := func(server wire.ID) bool { return !r.Overlay.IsAlive(server) }
	if !local.HasLeaderContact(leaderCheckInterval) && slices.ContainsFunc(local.Descriptor().ListVoters(), isDown) {
		local.SuspectLeader()
	}
}

func (r *Registrar) ensureBinding(path HandsetPath) *binding {
	bindings := r.bindings[path.HandsetID]
	if index := slices.IndexFunc(bindings, func(b *binding) bool { return b.HandsetPath == path }); index >= 0 {
		return bindings[index]
	}
	if len(bindings) == maxBindingsPerHandset {
		r.removeBinding(slices.MinFunc(bindings, func(a, b *binding) int {
			return cmp.Compare(a.refreshedAt, b.refreshedAt)
		}).HandsetPath)
	}
	b := &binding{HandsetPath: path}
	b.pushTimer = r.Env.Scheduler.NewTimer(func() { r.pushProfile(b) })
	r.bindings[path.HandsetID] = append(r.bindings[path.HandsetID], b)
	if path.session == nil {
		r.Env.Scheduler.AfterFunc(bindingLifetime, func() { r.expireBinding(b) })
	}
	return b
}

// expireBinding removes a proxied binding without a refresh. No session's end shows that its proxy has failed.
func (r *Registrar) expireBinding(b *binding) {
	switch remaining := bindingLifetime - r.Env.Scheduler.Since(b.refreshedAt); {
	case !slices.Contains(r.bindings[b.HandsetID], b):
	case remaining > 0:
		r.Env.Scheduler.AfterFunc(remaining, func() { r.expireBinding(b) })
	default:
		r.removeBinding(b.HandsetPath)
	}
}

func (r *Registrar) removeBinding(path HandsetPath) {
	r.bindings[path.HandsetID] = slices.DeleteFunc(r.bindings[path.HandsetID], func(b *binding) bool {
		if b.HandsetPath == path {
			b.pushTimer.Stop()
		}
		return b.HandsetPath == path
	})
	if len(r.bindings[path.HandsetID]) == 0 {
		delete(r.bindings, path.HandsetID)
	}
}

// redirect ends the registration of path and names the other replicas of its record.
func (r *Registrar) redirect(path HandsetPath, acknowledgedIDs []uint64) {
	r.removeBinding(path)
	r.sendRedirect(path, acknowledgedIDs)
}

func (r *Registrar) sendRedirect(path HandsetPath, acknowledgedIDs []uint64) {
	ring := r.Overlay
	others := slices.DeleteFunc(ring.LocateRange(r.FindRange(path.HandsetID)).ListVoters(), func(server wire.ID) bool {
		return server == ring.SelfID()
	})
	// If all seem to be down, it is probably this server that is cut off from them.
	if slices.ContainsFunc(others, ring.IsAlive) {
		others = slices.DeleteFunc(others, func(server wire.ID) bool { return !ring.IsAlive(server) })
	}
	path.SendProto(wire.KindRegistrationResponse,
		&wire.RegistrationResponse{AcknowledgedIntervals: acknowledgedIDs, Registrars: r.describeServers(others)})
}

func (r *Registrar) describeServers(servers []wire.ID) (addresses []*wire.RegistrarAddress) {
	for _, server := range servers {
		if member, isKnown := r.Overlay.GetMember(server); isKnown {
			addresses = append(addresses, &wire.RegistrarAddress{Id: server.Bytes(), Address: member.Address.String()})
		}
	}
	return addresses
}

// redirectUnservedHandsets redirects the handsets of every range that this server cannot serve. Each stays registered
// until it deregisters, because the redirect may be lost and this server may recover.
func (r *Registrar) redirectUnservedHandsets() {
	for _, handsetID := range r.selectHandsets(func(id wire.ID) bool { return !r.canServe(r.FindRange(id)) }) {
		for _, b := range r.bindings[handsetID] {
			r.sendRedirect(b.HandsetPath, nil)
		}
	}
}

// RedirectRanges sends the handsets of the selected ranges to other replicas.
func (r *Registrar) RedirectRanges(isSelected func(wire.RangeID) bool) {
	r.redirectHandsets(r.selectHandsets(func(id wire.ID) bool { return isSelected(r.FindRange(id)) }))
}

func (r *Registrar) redirectHandsets(handsetIDs []wire.ID) {
	for _, handsetID := range handsetIDs {
		for _, b := range slices.Clone(r.bindings[handsetID]) {
			r.redirect(b.HandsetPath, nil)
		}
	}
}

// PushProfiles sends the handsets their profiles, unless they have acknowledged them.
func (r *Registrar) PushProfiles(handsetIDs []wire.ID) {
	for _, handsetID := range handsetIDs {
		for _, b := range r.bindings[handsetID] {
			b.pushCount = 0
			b.pushTimer.ResetAfter(0)
		}
	}
}

func (r *Registrar) pushProfile(b *binding) {
	profile := r.findUnacknowledgedProfile(b)
	if profile == nil || b.pushCount == maxPushAttempts {
		return
	}
	b.SendProto(wire.KindRegistrationResponse, &wire.RegistrationResponse{
		IsRegistered: true, Profile: profile, SiteServer: b.siteServer, Alternate: b.alternate,
	})
	b.pushTimer.ResetAfter(pushRetryInterval << b.pushCount)
	b.pushCount++
}

// findUnacknowledgedProfile returns the handset's profile, or nil if the handset already has it.
func (r *Registrar) findUnacknowledgedProfile(b *binding) *wire.HandsetProfile {
	record, revision := r.findRecord(b.HandsetID)
	if revision == nil || b.hasAcknowledged(revision) {
		return nil
	}
	profile := &wire.HandsetProfile{
		Revision:         revision,
		Assignments:      directory.ListMemberships(record),
		EndedAssignments: listEndedAssignments(record),
		SelectionProfile: record.GetSelectionProfile(),
	}
	for _, call := range record.GetCalls() {
		age := max(r.Overlay.GetRingTime().UnixMilli()-call.OpenedAtMs, 0)
		profile.Calls = append(profile.Calls, &wire.RecentCall{Peer: call.Peer, OpenedAtMs: call.OpenedAtMs, AgeMs: age})
	}
	if len(profile.EndedAssignments) > 0 {
		profile.SentAtMs = r.Env.WallClock().UnixMilli()
	}
	if record.GetIsEnrolled() {
		profile.Role = record.Role
	}
	return profile
}

// listEndedAssignments returns HandsetProfile.ended_assignments.
func listEndedAssignments(record *wire.HandsetRecord) (ended []*wire.Assignment) {
	const maxEndedCount = 8
	for _, assignment := range record.GetAssignments() {
		if assignment.RemovedAtMs != 0 && !assignment.IsRepair {
			ended = append(ended, &wire.Assignment{Group: assignment.Group, RemovedAtMs: assignment.RemovedAtMs})
		}
	}
	slices.SortStableFunc(ended, func(a, b *wire.Assignment) int { return cmp.Compare(b.RemovedAtMs, a.RemovedAtMs) })
	return ended[:min(len(ended), maxEndedCount)]
}

// findRecord returns the handset's record, which may be nil, and the revision of its profile.
// The revision is nil if there is no local replica.
func (r *Registrar) findRecord(handsetID wire.ID) (*wire.HandsetRecord, *wire.DirectoryRevision) {
	local := r.Shards[r.FindRange(handsetID)]
	if local == nil {
		return nil, nil
	}
	record := local.Handsets[handsetID]
	revision := local.NewRevision(record.GetProfileVersion())
	// A running handset may have a profile from any generation of a replaced overlay.
	if revision.Version > 0 {
		revision.Generation = local.Replica.TokenGeneration()
	}
	return record, revision
}

func (b *binding) hasAcknowledged(revision *wire.DirectoryRevision) bool {
	return b.acknowledged != nil && !revision.IsAfter(b.acknowledged)
}

// listPresentHandsets answers a PresenceRequest.
func (r *Registrar) listPresentHandsets(request *wire.PresenceRequest) []wire.ID {
	group := request.Group
	return r.selectHandsets(func(handsetID wire.ID) bool {
		rangeID := uint32(r.FindRange(handsetID))
		if request.EndRange != 0 && (rangeID < request.FirstRange || rangeID >= request.EndRange) {
			return false
		}
		record, revision := r.findRecord(handsetID)
		assignment := directory.FindAssignment(record, group)
		if group != "" && (assignment == nil || assignment.RemovedAtMs != 0) {
			return false
		}
		return slices.ContainsFunc(r.bindings[handsetID], func(b *binding) bool {
			isFresh := r.Env.Scheduler.Since(b.refreshedAt) < bindingLifetime
			return isFresh && (group == "" || b.hasAcknowledged(revision))
		})
	})
}

// selectHandsets returns the selected registered handsets in ring order.
func (r *Registrar) selectHandsets(isSelected func(wire.ID) bool) (handsetIDs []wire.ID) {
	for handsetID := range r.bindings {
		if isSelected(handsetID) {
			handsetIDs = append(handsetIDs, handsetID)
		}
	}
	slices.SortFunc(handsetIDs, wire.ID.Compare)
	return handsetIDs
}

// ListRegisteredPaths returns the paths on which a handset is registered here.
func (r *Registrar) ListRegisteredPaths(handsetID wire.ID) (paths []HandsetPath) {
	for _, b := range r.bindings[handsetID] {
		paths = append(paths, b.HandsetPath)
	}
	return paths
}

// CountHandsets returns the number of registered handsets.
func (r *Registrar) CountHandsets() int { return len(r.bindings) }
