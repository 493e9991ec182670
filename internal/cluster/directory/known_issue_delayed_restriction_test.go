package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/workload"
)

func TestAdditionByNameKeepsARestrictionThatAnOutageDelays(t *testing.T) {
	restrictAndAddMember := func(hasOutage bool) (isReceiveOnly bool) {
		s := startStormIncident(t)
		name, majority := s.findSeparateName("crew", wire.HandsetID)
		s.putGroup("north", directory.NewMembers(name)...)
		s.addStormSources("north")
		s.RunFor(time.Second)
		endOutage := func() {}
		if hasOutage {
			endOutage = s.InjectServerFault(workload.ActionKill, majority...).End
		}
		s.putGroup("north", directory.MemberSpec{Name: name, ReceiveOnly: true})
		s.putGroup("storm", directory.MemberSpec{Name: name, KeepsReceiveOnly: true})
		endOutage()
		s.RunFor(30 * time.Second)
		isReceiveOnly, isMember := s.fetchStormRestrictions()[name]
		require.True(t, isMember)
		return isReceiveOnly
	}
	require.True(t, restrictAndAddMember(false))
	isReceiveOnly := restrictAndAddMember(true)
	knownissue.ExpectFailure(t, "fix-143", func(t knownissue.T) { assert.True(t, isReceiveOnly) })
}
