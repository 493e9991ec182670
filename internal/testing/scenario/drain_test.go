package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/server/drain"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/workload"
)

// setDraining asks the first server to start or cancel the drain of the second, and appends the answer to outcomes.
func (f *fixture) setDraining(isDraining bool, outcomes *[]error) {
	f.Servers[0].Call(func() {
		f.Servers[0].Node.Drain.SetDraining(f.Servers[1].Name(), drain.Request{IsDraining: isDraining}, func(_ status.Server, err error) {
			*outcomes = append(*outcomes, err)
		})
	})
}

func TestCancellationEndsDrainThatIsStillProbing(t *testing.T) {
	f := startCluster(t, 3)
	var outcomes []error
	f.setDraining(true, &outcomes)
	f.RunFor(200 * time.Millisecond)
	f.setDraining(false, &outcomes)
	f.RunFor(3 * time.Second)
	require.Equal(t, overlay.StateActive, f.Servers[1].Node.Overlay.Self().State)
	require.Len(t, outcomes, 2)
	require.ErrorContains(t, outcomes[0], "cancelled")
}

func TestEachDrainProbesThePeersAgain(t *testing.T) {
	f := startCluster(t, 3)
	var outcomes []error
	f.setDraining(true, &outcomes)
	f.RunFor(time.Second)
	f.setDraining(false, &outcomes)
	f.RunFor(100 * time.Millisecond)
	require.Equal(t, []error{nil, nil}, outcomes)
	f.InjectServerFault(workload.ActionKill, f.Servers[2])
	f.setDraining(true, &outcomes)
	f.RunFor(time.Second)
	require.ErrorContains(t, outcomes[2], "without a majority")
}
