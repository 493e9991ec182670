package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/testing/knownissue"
)

func TestRangeWithGroupsOfTheLargestSizeFitsInABackup(t *testing.T) {
	var members []MemberSpec
	for index := range MaxGroupSize {
		members = append(members, MemberSpec{Name: fmt.Sprintf("%0*d", identity.MaxNameLength, index)})
	}
	f := newStateFixture()
	f.changeGroup(t, GroupChange{Name: "north", Members: members})
	f.changeGroup(t, GroupChange{Name: "south", Members: members})
	f.changeGroup(t, GroupChange{Name: "west", Members: members})
	clear(f.outbox)
	f.audit = nil
	size := len(f.encodeSnapshot())
	knownissue.ExpectFailure(t, "K66", func(t knownissue.T) { assert.LessOrEqual(t, size, replica.MaxCommandSize) })
}
