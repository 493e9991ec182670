package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestBurstIsStoredOnceTheServersHaveSpace(t *testing.T) {
	for name, restarts := range map[string]bool{"same run": false, "next run": true} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{})
			talker := f.members[0]
			for _, server := range f.Servers {
				server.Recordings.SetFull(true)
			}
			f.RunFor(10 * time.Second)
			press := f.talk(talker)
			f.RunFor(time.Minute)
			require.Len(t, f.listEvents(talker, handset.EventBurstNotStored, press.Token), 1)
			if restarts {
				f.InjectHandsetFault(workload.ActionKill, talker).End()
			}
			for _, server := range f.Servers {
				server.Recordings.SetFull(false)
			}
			f.requireEvent(talker, handset.EventBurstStored, press.Token, time.Minute)
			f.requireDownload(f.members[1], press)
		})
	}
}
