package supervisor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/workload"
)

func TestSelectByRole(t *testing.T) {
	group := status.Group{Controller: "a", Range: status.Range{Voters: []string{"a", "b", "c"}}}
	for name, role := range map[string]string{"a": "controller", "b": "follower", "c": "follower", "d": "fanout", "e": "fanout"} {
		node := status.TreeNode{Server: name, Role: role, IsReachable: name != "e"}
		node.ListenerCount = 1
		group.Tree = append(group.Tree, node)
	}
	for target, expected := range map[workload.Target][]string{
		workload.TargetController: {"a"},
		workload.TargetFollower:   {"c", "b"},
		workload.TargetMajority:   {"a", "c"},
		workload.TargetFanout:     {"d"},
	} {
		require.Equal(t, expected, selectByRole(workload.Fault{Target: target, Count: 3}, group, []string{"f", "e", "d", "c", "b", "a"}))
	}
	require.Equal(t, []string{"a"}, selectByRole(workload.Fault{Target: workload.TargetFanout, Count: 1}, group, []string{"c", "b", "a"}))
}
