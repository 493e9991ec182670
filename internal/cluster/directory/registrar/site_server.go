package registrar

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
)

// maxCandidateGroupCount bounds the work for each refresh of a dispatcher's registration.
const maxCandidateGroupCount = 4

// selectSiteServer returns RegistrationResponse.site_server. With up to three sites, every group has a parent in each.
// It prefers a replica of one of the handset's groups, with which the handset probably has a session already.
func (r *Registrar) selectSiteServer(session *transport.Session, site string) *wire.RegistrarAddress {
	ring, handset := r.Overlay, session.Peer()
	assignments := r.Shards[r.FindRange(handset.ID)].Handsets[handset.ID].GetAssignments()
	isCurrent := func(assignment *wire.Assignment) bool { return assignment.RemovedAtMs == 0 }
	isCovered := len(ring.Sites()) <= overlay.ReplicaCount && slices.ContainsFunc(assignments, isCurrent)
	if isCovered || site == "" || site == ring.Self().Site || handset.IsDelegated || len(ring.ListPinnedRanges()) == 0 {
		return nil
	}
	var candidates []overlay.Member
	for _, assignment := range assignments[:min(len(assignments), maxCandidateGroupCount)] {
		for _, server := range ring.LocateRange(r.FindRange(wire.GroupID(assignment.Group))).ListVoters() {
			if member, _ := ring.GetMember(server); isCurrent(assignment) && member.Site == site && ring.IsAlive(server) {
				candidates = append(candidates, member)
			}
		}
	}
	if len(candidates) == 0 {
		candidates = ring.ListSuccessors(handset.ID, site, 1)
	}
	if len(candidates) == 0 {
		return nil
	}
	return &wire.RegistrarAddress{Id: candidates[0].ID.Bytes(), Address: candidates[0].Address.String()}
}
