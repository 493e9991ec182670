package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

func TestEmergencyLeavesAReceiveOnlyGroup(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	change := directory.GroupChange{Name: testGroup, Members: []directory.MemberSpec{{Name: "truck", ReceiveOnly: true}}}
	require.NoError(t, cluster.Servers()[0].Admin.ChangeGroup(t.Context(), change))
	for _, group := range []string{"depot", "trees"} {
		require.NoError(t, cluster.PutGroup(t.Context(), group, "truck"))
	}
	truck := connectHandset(t.Context(), t, cluster, "truck", client.Config{})
	for len(truck.Profile().Groups) < 3 {
		truck.waitForEvent(t, client.EventProfileChanged)
	}
	for _, test := range []struct{ selection, expected client.Selection }{
		{client.Selection{}, client.Selection{Selected: "depot"}},
		{client.Selection{Selected: "trees"}, client.Selection{Selected: "trees"}},
		{client.Selection{Selected: testGroup}, client.Selection{Selected: "depot", Scanned: []string{testGroup}}},
		{
			client.Selection{Selected: testGroup, Scanned: []string{"trees"}},
			client.Selection{Selected: "trees", Scanned: []string{"trees", testGroup}},
		},
	} {
		require.NoError(t, truck.SetSelection(test.selection))
		group, _, err := truck.PressEmergency()
		require.NoError(t, err)
		require.Equal(t, test.expected, truck.Selection())
		granted := truck.waitForEvent(t, client.EventGranted)
		require.Equal(t, []any{test.expected.Selected, client.PriorityEmergency}, []any{granted.Group, granted.Priority})
		require.NoError(t, truck.SendFrame(group, []byte("mayday")))
		truck.Release(group)
		require.Equal(t, group, truck.waitForEvent(t, client.EventBurstStored).Group)
	}
	require.Len(t, truck.OwnAlarms(), 2)
}
