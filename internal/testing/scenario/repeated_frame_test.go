package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestReturningListenerRepeatsNoFrame(t *testing.T) {
	rejoin := func(f *fixture, listener *sim.Handset) {
		listener.Call(func() { listener.Core.Leave(f.group.Name) })
		f.RunFor(30 * time.Millisecond)
		listener.Call(func() { require.NoError(f.t, listener.Core.Join(f.group.Name)) })
	}
	for name, interrupt := range map[string]func(*fixture, *sim.Handset){
		"rejoin": rejoin,
		"two rejoins": func(f *fixture, listener *sim.Handset) {
			rejoin(f, listener)
			rejoin(f, listener)
		},
		"restart": func(f *fixture, listener *sim.Handset) { f.InjectHandsetFault(workload.ActionKill, listener).End() },
	} {
		t.Run(name, func(t *testing.T) {
			f := startGroupOnLinks(t, sim.Config{HandsetLink: netem.Profile{Delay: 10 * time.Millisecond}}, 3)
			listener := f.members[1]
			var sequences []uint32
			listener.OnFrame = func(frame handset.Frame) { sequences = append(sequences, frame.Sequence) }
			f.startTalking(f.members[0])
			f.requireWithin(time.Second, func() bool { return len(sequences) >= 5 })
			interrupt(f, listener)
			f.RunFor(time.Second)
			require.IsIncreasing(t, sequences)
			require.Greater(t, len(sequences), 40)
		})
	}
}
