package state

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

func TestRecordingAccessSurvivesReplacementAndSnapshots(t *testing.T) {
	s := New(1)
	for _, change := range []directory.GroupChange{
		{Name: "north", Members: directory.NewMembers("ada"), Retention: new(directory.Retention(600))},
		{Name: "north", Members: directory.NewMembers("ada", "bo"), Mode: directory.ModeReplace},
		{Name: "fire", Members: directory.NewMembers("ada"), IsIncident: true},
		{Name: "fire", Mode: directory.ModeDelete},
	} {
		command := &wire.DirectoryCommand{FormatVersion: FormatVersion, Changes: []*wire.DirectoryChange{change.Encode()}}
		require.Empty(t, s.Apply(wire.MustMarshal(command)).Result.Failures)
	}
	restored, err := DecodeSnapshot(s.EncodeSnapshot(), 1)
	require.NoError(t, err)
	for _, tested := range []*State{s, restored} {
		handsets := [][]byte{wire.HandsetID("ada").Bytes(), wire.HandsetID("bo").Bytes()}
		north := tested.answerRecordingAccess(&wire.RecordingAccessQuery{Group: wire.GroupID("north").Bytes(), Handsets: handsets})
		assert.Equal(t, []uint64{1000, 1001}, north.MemberVersions)
		assert.EqualValues(t, 600, north.RetentionS)
		fire := tested.answerRecordingAccess(&wire.RecordingAccessQuery{Group: wire.GroupID("fire").Bytes(), Handsets: handsets})
		assert.Equal(t, []uint64{1002, 0}, fire.MemberVersions)
	}
}
