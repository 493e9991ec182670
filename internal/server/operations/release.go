package operations

import (
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
)

// releaseMethod is unknown to the first release.
const releaseMethod method[struct{}, struct{}] = "release_2"

// RequireUpgradedServers refuses feature while a reachable server runs the first release, whose
// replicas would not store it.
func (s *Service) RequireUpgradedServers(feature string, done func(error)) {
	if s.areAllUpgraded {
		done(nil)
		return
	}
	var refusal error
	members, hasAllAnswered := s.Overlay.Members(), true
	countDown := newCountdown(len(members), func() {
		s.areAllUpgraded = hasAllAnswered
		done(refusal)
	})
	for _, member := range members {
		if member.State == overlay.StateLeft {
			countDown()
			continue
		}
		releaseMethod.call(s, member.ID, struct{}{}, func(_ struct{}, err error) {
			if hasAllAnswered = hasAllAnswered && err == nil; isUnknownMethod(err) {
				refusal = newRefusal(directory.CodeConflict, "%s needs the upgrade of server %s first", feature, member.Name)
			}
			countDown()
		})
	}
}
