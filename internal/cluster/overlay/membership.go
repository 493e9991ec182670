package overlay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// refutationPeriod is how long a failure report is held before it affects placement. After a
// partition each side spreads reports about the other; their subjects refute them within this time.
const refutationPeriod = 5 * time.Second

type memberEntry struct {
	Member
	// failureReportedAt is when this server learned of a failure report for Version, or zero.
	failureReportedAt clock.Time
	hash              uint64
	isQueued          bool
	// drainedAt is when this server learned that the member's drain had made it StateLeft, or zero.
	drainedAt clock.Time
	// notifiedWeight is the weight that the observers know.
	notifiedWeight float64
}

func (e *memberEntry) isReportedFailed() bool { return e.failureReportedAt != 0 }

type membership struct {
	weights
	self    *memberEntry
	members map[wire.ID]*memberEntry
	// ring holds the values of members, ordered by ID.
	ring                 ring
	sites                []string
	unconfirmedFailures  []*memberEntry
	memberObservers      []func(wire.ID)
	changedMembers       []wire.ID
	notificationTimer    *clock.Timer
	conflictingVersion   uint64
	isRefutationRequired bool
	hasEarlierRun        bool
	// hasStoredPeer means that an earlier run has reached another server.
	hasStoredPeer bool
	// isMassFailure caches IsMassFailure, or is nil.
	isMassFailure *bool
}

func (o *Overlay) initializeMembership() {
	o.members = make(map[wire.ID]*memberEntry, len(o.config.Members)+1)
	o.notificationTimer = o.env.Scheduler.NewTimer(o.notifyObservers)
	o.reweighTimer = o.env.Scheduler.NewTimer(o.updateWeights)
	o.self = o.insertMember(wire.ServerID(o.config.Name))
	// The wall clock only makes it likely that the first record supersedes that of the previous
	// start. If it does not, a peer reports the higher version and refuteIfRequired exceeds it.
	o.storeMember(o.self, Member{
		ID: o.self.ID, Name: o.config.Name, Site: o.config.Site, Address: o.config.Address, URL: o.config.URL,
		BootID: newBootID(o.env.Random.Uint64(), o.endpoint.ProtocolVersion()), State: o.config.State,
		Version: uint64(max(1, o.env.WallClock().UnixMilli())),
	}, false)
	for _, member := range o.config.Members {
		member.ID = wire.ServerID(member.Name)
		member.DrainRequest = o.getDrainRequest(member)
		if member.ID == o.self.ID {
			o.requireVersionAbove(member.Version)
			o.self.DrainRequest = member.DrainRequest
			o.hasEarlierRun, o.self.DoubleLossAtS = member.BootID != 0, member.DoubleLossAtS
			o.self.RepairedLossNumber, o.self.AwaitsCopies = member.RepairedLossNumber, member.AwaitsCopies
		} else if o.members[member.ID] == nil {
			o.storeMember(o.insertMember(member.ID), member, member.IsFailed)
			o.hasStoredPeer = o.hasStoredPeer || member.BootID != 0
		}
	}
	self := o.self.Member
	if self.DrainRequest.Version == 0 {
		// A new disk is a new server, to which the requests for an earlier one with its name do not apply.
		self.DrainRequest = DrainRequest{Version: self.Version, IsDraining: self.State.IsLeaving()}
	}
	self.State = self.getRequestedState()
	o.storeMember(o.self, self, false)
	o.queueMember(o.self)
}

// Self returns this server's record.
func (o *Overlay) Self() Member { return o.self.Member }

// HasEarlierRun reports whether the stored table has the record of an earlier run of this server.
func (o *Overlay) HasEarlierRun() bool { return o.hasEarlierRun }

// SelfID returns this server's Node-ID.
func (o *Overlay) SelfID() wire.ID { return o.self.ID }

// GetMember returns the record of the server with the given Node-ID.
func (o *Overlay) GetMember(id wire.ID) (member Member, isKnown bool) {
	if entry := o.members[id]; entry != nil {
		return entry.Member, true
	}
	return Member{}, false
}

// Members returns a copy of the membership table ordered by ID, with the servers that have left.
func (o *Overlay) Members() []Member {
	members := make([]Member, len(o.ring))
	for index, entry := range o.ring {
		members[index] = entry.Member
	}
	return members
}

// Sites returns the sorted names of the sites with a server that should hold replicas. The caller
// must not modify the result.
func (o *Overlay) Sites() []string {
	if o.sites == nil {
		for _, entry := range o.ring {
			if entry.isPlaceable() && !slices.Contains(o.sites, entry.Site) {
				o.sites = append(o.sites, entry.Site)
			}
		}
		slices.Sort(o.sites)
	}
	return o.sites
}

// OnMemberChange adds an observer of new members and of changes in liveness, disk status, boot ID,
// state, address and IsFailed, for this server too. Observers run from a timer at the time of the
// change, never inside another call into the overlay.
func (o *Overlay) OnMemberChange(observer func(id wire.ID)) {
	o.memberObservers = append(o.memberObservers, observer)
}

// SetState announces a new state of this server: directly to connected servers, and by gossip.
// Only RequestDrain starts or cancels a drain for longer than this process.
func (o *Overlay) SetState(state State) {
	if state == o.self.State {
		return
	}
	member := o.self.Member
	member.State = state
	o.announceSelf(member)
	o.queueNotification(o.self.ID)
}

// RemoveMember announces that an unreachable server has left, so that its replicas are replaced
// without the hold-down period. If the server runs again, it refutes this and rejoins.
func (o *Overlay) RemoveMember(id wire.ID) error {
	entry := o.members[id]
	if entry == nil || entry == o.self {
		return fmt.Errorf("overlay: %s is not the Node-ID of another member", id)
	}
	member := entry.Member
	if member.State != StateLeft {
		member.LossNumber = o.computeNextLossNumber()
	}
	member.State, member.Version, member.IsFailed = StateLeft, member.Version+1, false
	o.queueMember(o.mergeMember(member, false))
	return nil
}

func (o *Overlay) announceSelf(member Member) {
	member.Version = max(member.Version, o.conflictingVersion) + 1
	o.isRefutationRequired = false
	o.storeMember(o.self, member, false)
	o.queueMember(o.self)
	for _, link := range o.linkList {
		if session := o.selectSession(link); session != nil {
			o.sendMember(session, o.self)
		}
	}
}

// requireVersionAbove records that a peer holds a different record of this server with version.
func (o *Overlay) requireVersionAbove(version uint64) {
	if version >= o.self.Version && version < maxMemberVersion {
		o.conflictingVersion = max(o.conflictingVersion, version)
		o.isRefutationRequired = true
	}
}

// refuteIfRequired runs once per tick. A server with a stalled disk lets a failure report stand.
func (o *Overlay) refuteIfRequired() {
	if o.isRefutationRequired && !o.isDiskStalled && o.conflict == nil {
		o.env.Logger.Info("superseding a conflicting record of this server", "version", o.conflictingVersion)
		o.announceSelf(o.self.Member)
	}
}

// mergeMember merges the record and its drain request. It returns the entry if either was news for others, or nil.
func (o *Overlay) mergeMember(member Member, isReportedFailed bool) *memberEntry {
	changed := o.mergeRecord(member, isReportedFailed)
	if entry := o.members[member.ID]; entry != nil && o.mergeDrainRequest(entry, o.getDrainRequest(member)) {
		return entry
	}
	return changed
}

// mergeRecord stores member, without its drain request, if it supersedes the known record. It returns the entry, or nil.
func (o *Overlay) mergeRecord(member Member, isReportedFailed bool) *memberEntry {
	entry := o.members[member.ID]
	hash := hashMember(member, isReportedFailed)
	switch {
	case entry == nil && len(o.ring) >= MaxMemberCount:
		o.reportIgnoredPeer(transport.DropOverloaded,
			"ignoring a server because the membership table is full", "peer", member.Name, "limit", MaxMemberCount)
		return nil
	case entry == nil:
		entry = o.insertMember(member.ID)
	case entry == o.self:
		if hash != hashMember(entry.Member, false) {
			o.requireVersionAbove(member.Version)
		}
		return nil
	case cmp.Or(
		cmp.Compare(member.Version, entry.Version),
		compareBool(isReportedFailed, entry.isReportedFailed()),
		cmp.Compare(hash, hashMember(entry.Member, entry.isReportedFailed())),
		cmp.Compare(member.LossNumber, entry.LossNumber), // The hash omits it.
	) <= 0:
		return nil
	}
	previous := entry.Member
	member.DrainRequest = previous.DrainRequest
	o.storeMember(entry, member, isReportedFailed)
	o.updateLink(previous, entry)
	previous.Version, previous.Capacity = member.Version, member.Capacity
	if previous != member {
		o.queueNotification(member.ID)
	}
	return entry
}

func (o *Overlay) insertMember(id wire.ID) *memberEntry {
	entry := &memberEntry{Member: Member{ID: id, State: StateLeft}, notifiedWeight: 1}
	o.members[id] = entry
	o.ring = slices.Insert(o.ring, o.ring.findIndex(id), entry)
	return entry
}

func (o *Overlay) storeMember(entry *memberEntry, member Member, isReportedFailed bool) {
	if entry == o.self {
		member.CertificateIssuedAtS = o.endpoint.Credentials().IssuedAt.Unix()
	}
	if entry.isPlaceable() != member.isPlaceable() || entry.Site != member.Site || entry.Address != member.Address {
		o.invalidatePlacement()
	}
	if entry.Capacity != 0 || member.Capacity != 0 {
		o.reweighTimer.ResetIfEarlier(o.env.Scheduler.Now().Add(reweighDelay))
	}
	if entry.State != StateLeft && member.State == StateLeft && member.LossNumber == 0 {
		entry.drainedAt = o.env.Scheduler.Now()
	}
	entry.Member, entry.failureReportedAt = member, 0
	o.areNeighborsStale, o.isMassFailure = true, nil
	if isReportedFailed {
		entry.failureReportedAt = o.env.Scheduler.Now()
		if !slices.Contains(o.unconfirmedFailures, entry) {
			o.unconfirmedFailures = append(o.unconfirmedFailures, entry)
		}
	}
	o.updateDigest(entry)
}

func (o *Overlay) invalidatePlacement() {
	clear(o.placements)
	o.sites = nil
}

// confirmFailures applies the failure reports that were not refuted within refutationPeriod.
func (o *Overlay) confirmFailures() {
	for _, entry := range o.unconfirmedFailures {
		isRefutationOver := o.env.Scheduler.Since(entry.failureReportedAt) >= refutationPeriod
		if entry.isReportedFailed() && !entry.IsFailed && isRefutationOver {
			o.env.Logger.Warn("server failed for the hold-down period; placement excludes it", "peer", entry.Name)
			entry.IsFailed = true
			o.reweighTimer.ResetAfter(0)
			o.invalidatePlacement()
			o.queueNotification(entry.ID)
		}
	}
	o.unconfirmedFailures = slices.DeleteFunc(o.unconfirmedFailures, func(entry *memberEntry) bool {
		return entry.IsFailed || !entry.isReportedFailed()
	})
}

// queueNotification adds id to changedMembers, which holds each member at most once.
func (o *Overlay) queueNotification(id wire.ID) {
	o.areNeighborsStale = true
	if !slices.Contains(o.changedMembers, id) {
		o.changedMembers = append(o.changedMembers, id)
	}
	o.notificationTimer.ResetIfEarlier(o.env.Scheduler.Now())
}

func (o *Overlay) notifyObservers() {
	changed := o.changedMembers
	o.changedMembers = nil
	for _, id := range changed {
		for _, observer := range o.memberObservers {
			observer(id)
		}
	}
}

func compareBool(left, right bool) int {
	switch {
	case left == right:
		return 0
	case left:
		return 1
	default:
		return -1
	}
}

// ListCurrentMembers is Members without the servers that have left.
func (o *Overlay) ListCurrentMembers() []Member {
	return slices.DeleteFunc(o.Members(), func(member Member) bool { return member.State == StateLeft })
}

// ListPeers returns the Node-IDs of the other current members.
func (o *Overlay) ListPeers() (peers []wire.ID) {
	for _, member := range o.ListCurrentMembers() {
		if member.ID != o.self.ID {
			peers = append(peers, member.ID)
		}
	}
	return peers
}
