package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// A page can talk only through its own server.
func TestOneBusyReplicaRefusesAPageOnlyWhenItIsFull(t *testing.T) {
	for _, test := range []struct {
		loads      [3]float64
		isAdmitted bool
	}{
		{[3]float64{0.87, 0.53, 0.53}, true},
		{[3]float64{0.98, 0.53, 0.53}, false},
		{[3]float64{0.87, 0.75, 0.53}, false},
	} {
		t.Run(fmt.Sprint(test.loads), func(t *testing.T) {
			const idleRate = 100_000
			f := startConfiguredCluster(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
			page := f.addPageHandset(f.Servers[0])
			f.createGroup(false, append(f.AddHandsets(2, handset.RelayConfig{}), page))
			members := f.AddHandsets(300, handset.RelayConfig{})
			background, err := f.CreateGroup("background", false, members)
			require.NoError(t, err)
			f.RunFor(5 * time.Second)
			members[0].PressButton(background, sim.PressConfig{Duration: 30 * time.Second})
			for _, server := range f.Servers {
				server.NominalDatagramRate = idleRate
			}
			f.RunFor(4 * time.Second)
			for index, server := range f.Servers {
				server.NominalDatagramRate = idleRate * server.Node.Admission.Stats().Load / test.loads[index]
			}
			f.RunFor(4 * time.Second) // The estimates are medians of 3.25 s.
			require.InDelta(t, test.loads[0], f.Servers[0].Node.Admission.Stats().Load, 0.03)
			press := page.PressButton(f.group, sim.PressConfig{Duration: time.Second})
			f.RunFor(2 * time.Second)
			require.Equal(t, test.isAdmitted, press.IsGranted())
			require.Equal(t, !test.isAdmitted, press.Reason == handset.ReasonOverloaded)
		})
	}
}
