package registrar

import (
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

// maxCandidateGroupCount bounds the work for each refresh of a dispatcher's registration.
const maxCandidateGroupCount = 4

// selectSiteServer returns RegistrationResponse.site_server. With up to three sites, every group has a parent in each.
// It prefers a replica of one of the handset's groups, with which the handset probably has a session already.
func (r *Registrar) selectSiteServer(path HandsetPath, site string) *wire.RegistrarAddress {
	ring := r.Overlay
	assignments := r.Shards[r.FindRange(path.HandsetID)].Handsets[path.HandsetID].GetAssignments()
	isCurrent := func(assignment *wire.Assignment) bool { return assignment.RemovedAtMs == 0 }
	isCovered := len(ring.Sites()) <= overlay.ReplicaCount && slices.ContainsFunc(assignments, isCurrent)
	if isCovered || site == "" || site == ring.Self().Site || path.isDelegated || len(ring.ListPinnedRanges()) == 0 {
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
		candidates = ring.ListSuccessors(path.HandsetID, site, 1)
	}
	if len(candidates) == 0 {
		return nil
	}
	return &wire.RegistrarAddress{Id: candidates[0].ID.Bytes(), Address: candidates[0].Address.String()}
}
