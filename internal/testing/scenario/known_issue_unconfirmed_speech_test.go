package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestBurstSurvivesTheSimultaneousCrashOfItsTalkerAndItsReplica(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press := f.crashTalkerAndServer(0, 0)
	f.RunFor(time.Minute)
	fetched, _ := f.fetch(f.Servers[1], press.Token)
	knownissue.ExpectFailure(t, "core-70", func(t knownissue.T) { assert.NotEmpty(t, fetched.Frames) })
}

// The handset's store takes no write after the capture.
// The empty disk of the group's only server has the effect of a restore: the controller forgets the message's ID.
func TestVoiceMessageIsStoredOnceIfTheHandsetAndTheControllerBothLoseItsToken(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	recordings, talker := f.observeGroup(f.fallback), f.crews[0]
	recordings.speakMessage(talker, handset.PriorityNormal, 50)
	unsent := talker.SavedBursts
	recordings.waitUntilSent(15*time.Second, talker)
	crash := f.InjectHandsetFault(workload.ActionKill, talker)
	f.InjectServerFault(workload.ActionWipe, f.Servers[0]).End()
	talker.SavedBursts = unsent
	crash.End()
	recordings.waitUntilSent(time.Minute, talker)
	page, err := recordings.search(query.Request{Group: f.fallback.Name})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "inv-message", func(t knownissue.T) { assert.Len(t, page.Recordings, 1) })
}
