package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestShorteningKeepsARaiseThatNoStoreWroteBeforeItsRestart(t *testing.T) {
	f := raiseAndShortenOnFullDisks(t)
	outage := f.InjectServerFault(workload.ActionKill, f.Servers...)
	f.setStoresReadOnly(false)
	outage.End()
	f.RunFor(2 * time.Minute)
	f.requireRaisedRetention(1)
}

func TestShorteningKeepsARaiseThatEveryStoreMissed(t *testing.T) {
	type retentionChange struct {
		isOverlayWide bool
		retention     directory.Retention
	}
	long, short := directory.NewRetention(raisedRetention), directory.NewRetention(2*clock.Day)
	for name, changes := range map[string][]retentionChange{
		"group":                     {{false, long}, {false, short}},
		"overlay":                   {{true, long}, {true, short}},
		"group leaves the default":  {{true, long}, {false, short}},
		"overlay and then group":    {{true, long}, {true, directory.RetentionOff}, {false, short}},
		"group resumes the default": {{false, long}, {true, 2 * long}, {true, short}, {false, directory.RetentionDefault}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
			f.storeBurst(f.members[0])
			f.flushCaches()
			for _, server := range f.Servers {
				failStore(t, server)
			}
			for _, change := range changes {
				if server := f.Servers[0]; change.isOverlayWide {
					_, err := awaitCall(f.fixture, server.Call, func(done func(struct{}, error)) {
						server.Node.Directory.SetDefaultRetention("test", change.retention, func(err error) { done(struct{}{}, err) })
					})
					require.NoError(t, err)
				} else {
					f.changeGroup(directory.GroupChange{Mode: directory.ModeUpdate, Retention: &change.retention})
				}
				f.RunFor(2 * time.Second)
			}
			outage := f.InjectServerFault(workload.ActionKill, f.Servers...)
			for _, server := range f.Servers {
				server.Recordings.SetFailure(nil)
			}
			outage.End()
			f.RunFor(2 * time.Minute)
			f.storeBurst(f.members[0])
			f.InjectServerFault(workload.ActionKill, f.Servers...).End()
			f.RunFor(2 * time.Minute)
			page, err := f.search(query.Request{})
			require.NoError(t, err)
			require.Len(t, page.Recordings, 2)
			for index, expected := range []time.Duration{2 * clock.Day, raisedRetention} {
				require.Equal(t, expected, page.Recordings[index].ExpiresAt.Sub(page.Recordings[index].StartedAt))
			}
		})
	}
}
