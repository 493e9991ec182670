package scenario

import (
	"testing"
	"time"

	"ringtalk/internal/testing/workload"
)

func TestReturnOfThePreferredLeaderDoesNotRestartTheLeaseOfASilentHolder(t *testing.T) {
	f, leader, _ := startGroupOnThreeServers(t, *defaultSeed)
	f.startTalking(f.members[0])
	waiting := f.enqueuePress(f.members[1])
	f.InjectHandsetFault(workload.ActionKill, f.members[0])
	crash := f.InjectServerFault(workload.ActionKill, leader)
	f.requireWithin(2*time.Second, func() bool { return f.FindController(f.group) != leader })
	crash.End()
	f.requireWithin(4*time.Second, waiting.IsGranted)
	f.requireWithin(time.Second, func() bool { return f.FindController(f.group) == leader })
	f.requirePromises()
}
