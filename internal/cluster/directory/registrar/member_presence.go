package registrar

import (
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/presence"
	"ringtalk/internal/cluster/rpc"
)

// maxRefreshAge covers the longest interval between two refreshes of a registration, and the repetition of a lost one.
const maxRefreshAge = 23 * time.Second

// FetchMemberPresence asks every server what it knows of the members of group.
func (r *Registrar) FetchMemberPresence(group directory.GroupInfo, done func(presence.Report)) {
	requests := []*wire.PresenceRequest{{Group: group.Name, RequestsEvidence: true}}
	if r.Overlay.ClusterVersion() < wire.ProtocolVersion4 {
		requests = []*wire.PresenceRequest{{Group: group.Name}, {Group: group.Name, SelectsListeners: true}}
	}
	table, report := presence.Table{}, presence.Report{Presence: make([]presence.Member, len(group.Members))}
	rpc.VisitAll(requests, func(request *wire.PresenceRequest, finish func()) {
		r.askServers(request, func(response *wire.PresenceResponse) {
			report.IsPresencePartial = report.IsPresencePartial || response == nil
			evidence := presence.DecodeEvidence(response.GetEvidence())
			for id := range slices.Chunk(response.GetHandsetIds(), wire.IDSize) {
				evidence = append(evidence, presence.Evidence{
					Handset: wire.ParseID(id), Age: presence.UnknownAge, IsSubscription: request.SelectsListeners,
				})
			}
			table.Add(evidence)
		}, finish)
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
