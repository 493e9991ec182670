package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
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

func TestReceiveOnlyHandsetGetsNoFallbackFloorInASiteWithoutItsRecord(t *testing.T) {
	const rangeCount = 32
	f := startFallbackFixture(t, sim.Config{ServerCount: 10, SiteCount: 5, RangeCount: rangeCount, HasFallbackGroups: true})
	var trainee *sim.Handset
	for index := 0; trainee == nil; index++ {
		name, servers := workload.FormatSiteName(index), f.ListSiteServers(0)
		if record := f.LocateRange(wire.HandsetID(name).Range(rangeCount)); !record.HasReplica(servers[0].ID) && !record.HasReplica(servers[1].ID) {
			trainee = f.AddHandset(sim.HandsetConfig{Name: name})
		}
	}
	f.changeGroup(directory.GroupChange{Members: []directory.MemberSpec{{Name: trainee.Name(), ReceiveOnly: true}}})
	f.RunFor(5 * time.Second)
	f.cutOffSite()
	isGranted := f.isGranted(trainee, handset.PriorityNormal)
	knownissue.ExpectFailure(t, "inv-fallback-talk", func(t knownissue.T) { assert.False(t, isGranted) })
}
