package registrar

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/presence"
)

// getMaxRefreshAge covers the longest interval between two refreshes of a registration, and the repetition of a lost one.
func (b *binding) getMaxRefreshAge() time.Duration {
	if !b.hasVersion5() {
		return 23 * time.Second
	}
	return 15 * time.Second
}

// FetchMemberPresence asks every server what it knows of the members of group.
func (r *Registrar) FetchMemberPresence(group directory.GroupInfo, done func(presence.Report)) {
	table, report := presence.Table{}, presence.Report{Presence: make([]presence.Member, len(group.Members))}
	request := &wire.PresenceRequest{Group: group.Name, RequestsEvidence: true, UndeliveredMembers: group.UndeliveredMembers}
	r.askServers(request, func(response *wire.PresenceResponse) {
		table.Add(presence.DecodeEvidence(response.GetEvidence()))
	}, func(silent []wire.ID) {
		report.IsPresencePartial = r.maySilentServerKnow(silent, wire.GroupID(group.Name))
		restarted := r.listRestartedServers()
		for index, member := range group.Members {
			id := wire.HandsetID(member.Name)
			mayHaveLostRegistration := func(server wire.ID) bool { return r.Overlay.LocateRange(r.FindRange(id)).HasReplica(server) }
			isPartial := r.maySilentServerKnow(silent, id) || report.IsPresencePartial || slices.ContainsFunc(restarted, mayHaveLostRegistration)
			report.Presence[index] = table.DescribeMember(member.Name, isPartial)
		}
		isUnknown := func(member presence.Member) bool { return member.State == presence.Unknown }
		report.IsPresencePartial = report.IsPresencePartial || len(silent)+len(restarted) > 0 && slices.ContainsFunc(report.Presence, isUnknown)
		done(report)
	})
}

// maySilentServerKnow reports whether one of silent may serve the group or handset with id. That excludes only a server
// that the ring has declared failed, and that has no replica of the range of id.
func (r *Registrar) maySilentServerKnow(silent []wire.ID, id wire.ID) bool {
	return slices.ContainsFunc(silent, func(server wire.ID) bool {
		member, _ := r.Overlay.GetMember(server)
		return !member.IsFailed || r.Overlay.LocateRange(r.FindRange(id)).HasReplica(server)
	})
}

// selectReplicatedHandsets returns those of the concatenated ids whose records server replicates.
func (r *Registrar) selectReplicatedHandsets(ids []byte, server wire.ID) (selected []byte) {
	for id := range slices.Chunk(ids, wire.IDSize) {
		if r.Overlay.LocateRange(r.FindRange(wire.ParseID(id))).HasReplica(server) {
			selected = append(selected, id...)
		}
	}
	return selected
}

// listRegisteredMembers describes this server's registrations of the members of request.Group.
func (r *Registrar) listRegisteredMembers(request *wire.PresenceRequest) (evidence []presence.Evidence) {
	isUndelivered := map[wire.ID]bool{}
	for id := range slices.Chunk(request.UndeliveredMembers, wire.IDSize) {
		isUndelivered[wire.ParseID(id)] = true
	}
	isMember := func(handsetID wire.ID) bool {
		record, _ := r.findRecord(handsetID)
		assignment := directory.FindAssignment(record, request.Group)
		return assignment != nil && assignment.RemovedAtMs == 0 || isUndelivered[handsetID]
	}
	for _, handsetID := range r.selectHandsets(isMember) {
		for _, b := range r.bindings[handsetID] {
			evidence = append(evidence, b.user.NewEvidence(handsetID, r.Env.Scheduler.Since(b.refreshedAt), b.getMaxRefreshAge()))
		}
	}
	return evidence
}
