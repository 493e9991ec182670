package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
)

func TestAdditionByNameFollowsAChangeThatAnOutageDelays(t *testing.T) {
	s := startStormIncident(t)
	name, outage := s.lowerMemberDuringOutage()
	added := directory.MemberSpec{Name: name, MaxPriority: 2}
	s.putGroup("storm", added)
	outage.End()
	s.RunFor(30 * time.Second)
	members := s.fetchMembers("storm")
	knownissue.ExpectFailure(t, "fix-91", func(t knownissue.T) { assert.Contains(t, members, added) })
}
