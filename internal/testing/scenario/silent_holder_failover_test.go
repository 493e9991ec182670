package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/workload"
)

// The election after a crash can choose another replica than the preferred one, to which a transfer then follows.
func TestTransferAfterAFailoverDoesNotRestartTheLeaseOfASilentHolder(t *testing.T) {
	wasTransferred := measureSeeds(t, 24, func(t *testing.T, seed uint64) bool {
		f, leader, _ := startGroupOnThreeServers(t, seed)
		f.startTalking(f.members[0])
		waiting := f.enqueuePress(f.members[1])
		f.InjectHandsetFault(workload.ActionKill, f.members[0])
		f.InjectServerFault(workload.ActionKill, leader)
		f.requireWithin(2*time.Second, func() bool { return f.FindController(f.group) != nil })
		elected := f.FindController(f.group)
		f.RunFor(4 * time.Second)
		assert.True(t, waiting.IsGranted())
		f.RunFor(3 * time.Second)
		f.requirePromises()
		return f.FindController(f.group) != elected
	})
	require.True(t, slices.Contains(wasTransferred, true))
}
