package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

func TestRetentionText(t *testing.T) {
	for text, expected := range map[string]time.Duration{"90d": 90 * clock.Day, "36h": 36 * time.Hour, "1m30s": 90 * time.Second, "off": 0, "default": time.Hour} {
		var retention Retention
		require.NoError(t, retention.UnmarshalText([]byte(text)))
		assert.Equal(t, expected, retention.Resolve(time.Hour))
		assert.Equal(t, text, retention.String())
	}
	for _, text := range []string{"", "0", "90", "-1h", "59s", "1.5d", "d", "36501d", "99999999999d", "forever"} {
		assert.ErrorContains(t, new(Retention).UnmarshalText([]byte(text)), "expected off", text)
	}
}

func TestRecordingAccessSurvivesReplacementAndSnapshots(t *testing.T) {
	s := newState(1)
	for _, change := range []GroupChange{
		{Name: "north", Members: NewMembers("ada"), Retention: new(Retention(600))},
		{Name: "north", Members: NewMembers("ada", "bo"), Mode: ModeReplace},
		{Name: "fire", Members: NewMembers("ada"), IsIncident: true},
		{Name: "fire", Mode: ModeDelete},
	} {
		command := &wire.DirectoryCommand{FormatVersion: formatVersion, Changes: []*wire.DirectoryChange{change.encode()}}
		require.Empty(t, s.apply(marshal(command)).result.Failures)
	}
	restored, err := decodeSnapshot(s.encodeSnapshot(), 1)
	require.NoError(t, err)
	for _, state := range []*state{s, restored} {
		handsets := [][]byte{wire.HandsetID("ada").Bytes(), wire.HandsetID("bo").Bytes()}
		north := state.answerRecordingAccess(&wire.RecordingAccessQuery{Group: wire.GroupID("north").Bytes(), Handsets: handsets})
		assert.Equal(t, []uint64{1000, 1001}, north.MemberVersions)
		assert.EqualValues(t, 600, north.RetentionS)
		fire := state.answerRecordingAccess(&wire.RecordingAccessQuery{Group: wire.GroupID("fire").Bytes(), Handsets: handsets})
		assert.Equal(t, []uint64{1002, 0}, fire.MemberVersions)
	}
}
