package browser_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
)

func TestPagesOfOneGatewayGetFramesOnlyWhileTheyAreMembers(t *testing.T) {
	cluster, talkerCredentials, _ := startCall(t)
	members := []string{"talker", "first", "second", "removed"}
	require.NoError(t, cluster.PutGroup(t.Context(), "north", members...))
	var listeners []testPage
	for _, name := range members[1:] {
		credentials := issueHandset(t, cluster, name, identity.RoleCrew)
		listeners = append(listeners, attachPage(t, cluster.ListURLs()[1], credentials))
	}
	talker := attachPage(t, cluster.ListURLs()[0], talkerCredentials)
	talker.press(1, client.PriorityNormal)
	talker.readUntil(`"granted"`)
	talker.sendFrames(1, 0, 50)

	operator, err := cluster.NewAdminClient()
	require.NoError(t, err)
	removal := directory.GroupChange{Name: "north", RemovedMembers: []string{"removed"}}
	require.NoError(t, operator.ChangeGroup(t.Context(), removal))
	talker.sendFrames(1, 50, 150)
	for index, name := range members[1:] {
		sequences := listeners[index].synchronize()
		require.IsIncreasing(t, sequences, name)
		require.Less(t, slices.Min(sequences), uint32(50), name)
		require.Equal(t, name != "removed", slices.Max(sequences) > 110, name)
	}
}
