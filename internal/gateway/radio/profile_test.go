package radio

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
)

func TestFollowsItsProfileAndHearsABroadcast(t *testing.T) {
	f := startFixture(t)
	f.startRadio(voiceConfig)
	admin, err := f.cluster.NewAdminClient()
	require.NoError(t, err)
	require.NoError(t, admin.ChangeGroup(t.Context(), directory.GroupChange{
		Name: "all-call", IsBroadcast: new(true), Members: directory.NewMembers("truck", "crew"),
	}))
	f.waitForText(f.log, `"joined","group":"all-call"`)
	f.waitForEvent(client.EventJoined)
	f.speakAsCrew("all-call")
	f.crew.Release("all-call")
	f.waitForPlayedSpeech(1)

	profile := &directory.Profile{HomeGroup: "south", IsSelectionLocked: true}
	_, err = admin.ChangeHandset(t.Context(), directory.HandsetChange{Name: "truck", Profile: profile})
	require.NoError(t, err)
	f.waitForText(f.log, `"left","group":"north"`)
	f.writeLine("commands", "select north")
	f.waitForText(f.log, "group that cannot be selected")
	f.speakIntoRadio(f.speech)
	f.waitForRecordedSpeech("south", 1)
}
