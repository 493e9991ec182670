package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestEachQueuedEventHasThePermittedPriority(t *testing.T) {
	f := startSmallGroup(t)
	limited := f.members[2]
	f.changeGroup(directory.GroupChange{Members: []directory.MemberSpec{{Name: limited.Name(), MaxPriority: 1}}})
	var priorities []handset.Priority
	limited.OnEvent = func(event handset.Event) {
		if event.Type == handset.EventQueued {
			priorities = append(priorities, event.Priority)
		}
	}
	f.startTalking(f.members[0])
	f.enqueuePress(f.members[1])
	limited.PressButton(f.group, sim.PressConfig{Priority: handset.PriorityHigh})
	f.RunFor(2 * time.Second)
	f.members[1].Call(func() { f.members[1].Core.Release(f.group.Name) })
	f.RunFor(2 * time.Second)
	require.Equal(t, []handset.Priority{handset.PriorityNormal, handset.PriorityNormal}, priorities)
}
