package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/knownissue"
)

// A member costs 1 to 2 µs, so a step of maxMembersPerStep takes at most the 20 ms of a frame.
func TestGroupOfTheLargestSizeIsReadAndDeletedInShortSteps(t *testing.T) {
	const maxMembersPerStep = 10_000
	f, change := newStateFixture(), directory.GroupChange{Name: "north"}
	for index := range directory.MaxGroupSize {
		change.Members = append(change.Members, directory.MemberSpec{Name: fmt.Sprint("truck-", index)})
	}
	f.changeGroup(t, change)
	clear(f.Outbox)
	readCount := len(f.selectGroups(&wire.DirectoryQuery_Groups{WithMembers: true})[0].Members)
	knownissue.ExpectFailure(t, "size-1", func(t knownissue.T) { assert.LessOrEqual(t, readCount, maxMembersPerStep) })
	f.changeGroup(t, directory.GroupChange{Name: "north", Mode: directory.ModeDelete})
	knownissue.ExpectFailure(t, "size-1", func(t knownissue.T) { assert.LessOrEqual(t, f.Outbox.CountEntries(), maxMembersPerStep) })
}
