package incident_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
)

func TestAdditionByNameKeepsTheRestrictionOfAReturnThatAnOutageDelays(t *testing.T) {
	sequences := [][]memberCommand{{
		{group: "north", isRemoval: true},
		{group: "north", member: directory.MemberSpec{ReceiveOnly: true}},
		{group: "storm", member: directory.MemberSpec{KeepsReceiveOnly: true}},
	}}
	expected, actual := runCommandSequences(t, sequences, false), runCommandSequences(t, sequences, true)
	knownissue.ExpectFailure(t, "fix-143", func(t knownissue.T) { assert.Equal(t, expected, actual) })
}
