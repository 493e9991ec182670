package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestPrivateCallMovesTalkUntilItsTimeout(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	admin := cluster.Servers()[0].Admin
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "dana", "ann", "phone"))
	for _, change := range []directory.HandsetChange{
		{Name: "dana"}, {Name: "dana", Role: "dispatcher"}, {Name: "ann", Profile: &directory.Profile{Dispatcher: "dana"}},
	} {
		_, err := admin.ChangeHandset(t.Context(), change)
		require.NoError(t, err)
	}
	connect := func(name string, selection client.Selection) *testHandset {
		selection.Selected = testGroup
		handset := connectHandset(t.Context(), t, cluster, name, client.Config{Selection: selection})
		handset.waitForEvent(t, client.EventProfileChanged)
		return handset
	}
	dana, ann := connect("dana", client.Selection{}), connect("ann", client.Selection{})
	phone := connect("phone", client.Selection{IgnoresAssignment: true})
	startCall := func(caller *testHandset, peer string) (call client.StartedCall) {
		require.Eventually(t, func() bool { // A loaded host can exceed the timeout.
			var err error
			call, err = caller.StartCall(t.Context(), peer)
			return err == nil
		}, eventTimeout, time.Millisecond)
		return call
	}
	talk := func(talker *testHandset, group string) {
		require.Equal(t, group, talker.Selection().GetTalkGroup())
		_, err := talker.Press(group, client.PriorityNormal)
		require.NoError(t, err)
		talker.speak(t, group)
	}

	_, err := ann.StartCall(t.Context(), "phone")
	require.ErrorIs(t, err, client.ErrCallNotPermitted)
	require.False(t, startCall(dana, "phone").IsPeerReached, "it joins no call")
	require.Empty(t, phone.Selection().Calls)
	dana.EndCall()

	call := startCall(ann, "")
	require.Equal(t, "dana", call.Peer)
	require.Equal(t, testGroup, dana.Selection().GetTalkGroup(), "a call without speech moves nothing")
	talk(ann, call.Group)
	talk(dana, call.Group)
	ann.EndCall()
	require.Equal(t, testGroup, ann.Selection().GetTalkGroup())
	require.Equal(t, call.Call, ann.Profile().Calls[0].Call)
	require.Equal(t, call.Group, dana.Selection().GetTalkGroup())
	require.Eventually(t, func() bool { return dana.Selection().GetTalkGroup() == testGroup }, eventTimeout, 50*time.Millisecond)
}
