package registrar

import (
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/presence"
)

// maxRefreshAge covers the longest interval between two refreshes of a registration, and the repetition of a lost one.
const maxRefreshAge = 23 * time.Second

// FetchMemberPresence asks every server what it knows of the members of group.
func (r *Registrar) FetchMemberPresence(group directory.GroupInfo, done func(presence.Report)) {
	table, report := presence.Table{}, presence.Report{Presence: make([]presence.Member, len(group.Members))}
	r.askServers(&wire.PresenceRequest{Group: group.Name, RequestsEvidence: true}, func(response *wire.PresenceResponse) {
		report.IsPresencePartial = report.IsPresencePartial || response == nil
		table.Add(presence.DecodeEvidence(response.GetEvidence()))
	}, func() {
		for index, member := range group.Members {
			report.Presence[index] = table.DescribeMember(member.Name)
		}
		done(report)
	})
}

// listRegisteredMembers describes this server's registrations of the members of group.
func (r *Registrar) listRegisteredMembers(group string) (evidence []presence.Evidence) {
	isMember := func(handsetID wire.ID) bool {
		record, _ := r.findRecord(handsetID)
		assignment := directory.FindAssignment(record, group)
		return assignment != nil && assignment.RemovedAtMs == 0
	}
	for _, handsetID := range r.selectHandsets(isMember) {
		for _, b := range r.bindings[handsetID] {
			evidence = append(evidence, b.user.NewEvidence(handsetID, r.Env.Scheduler.Since(b.refreshedAt), maxRefreshAge))
		}
	}
	return evidence
}
