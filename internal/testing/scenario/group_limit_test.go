package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// SetSelection makes these calls, within one event, when it replaces a scan list.
func TestLeftGroupsDoNotCountTowardTheGroupLimit(t *testing.T) {
	const groupCount = 200
	f := startCluster(t, 3)
	scanner := f.AddHandset(sim.HandsetConfig{Name: "scanner"})
	var groups []*sim.Group
	for index := range 2 * groupCount {
		groups = append(groups, &sim.Group{Name: fmt.Sprint("crew-", index), Members: []string{scanner.Name()}})
	}
	require.NoError(t, f.StoreGroups(groups...))
	isJoined := map[string]bool{}
	scanner.OnEvent = func(event handset.Event) {
		require.NotEqual(t, handset.EventJoinRefused, event.Type)
		switch event.Type {
		case handset.EventJoined:
			isJoined[event.Group] = true
		case handset.EventInterrupted:
			delete(isJoined, event.Group)
		}
	}
	replaceGroups := func(left, joined []*sim.Group) {
		scanner.Call(func() {
			for _, group := range left {
				scanner.Core.Leave(group.Name)
			}
			for _, group := range joined {
				require.NoError(t, scanner.Core.Join(group.Name))
			}
		})
		f.RunFor(2 * time.Second)
	}
	replaceGroups(nil, groups[:groupCount])
	replaceGroups(groups[:groupCount], groups[groupCount:])
	require.Len(t, isJoined, 2*groupCount)
}
