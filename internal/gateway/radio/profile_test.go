package radio

import (
	"testing"
	"time"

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
	f.requireLiveSpeech("all-call")

	profile := &directory.Profile{HomeGroup: "south", IsSelectionLocked: true}
	_, err = admin.ChangeHandset(t.Context(), directory.HandsetChange{Name: "truck", Profile: profile})
	require.NoError(t, err)
	f.waitForText(f.log, `"left","group":"north"`)
	f.writeLine("commands", "select north")
	f.waitForText(f.log, "group that cannot be selected")
	f.speakIntoRadio(f.speech)
	f.waitForRecordedSpeech("south", 1)
}

func TestReadsBackAndAcknowledgesAnOrderInAScannedGroup(t *testing.T) {
	f := startFixture(t)
	f.startRadio(voiceConfig)
	_, err := f.crew.PressOrder("south")
	require.NoError(t, err)
	order := f.waitForEvent(client.EventGranted)
	playInRealTime(f.speech[:25], func([]int16) { require.NoError(t, f.crew.SendFrame("south", []byte{0xf8})) })
	f.crew.Release("south")
	f.waitForEvent(client.EventBurstStored)
	f.waitForText(f.log, `"burst_ended","group":"south"`) // Earlier speech is no read-back.
	f.speakIntoRadio(f.speech)
	f.waitForRecordedSpeech("south", 1)
	f.writeLine("commands", "acknowledge")
	f.waitForText(f.log, "order acknowledged")
	require.Eventually(t, func() bool {
		status, err := f.crew.FetchOrderStatus(t.Context(), "south", order.Token)
		return err == nil && status.AcknowledgedCount == 1 && status.ReadBackCount == 1
	}, testTimeout, 100*time.Millisecond)
}
