package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// cutOffHandsetFromItsRecord returns a member of the cut-off site, which has no replica of its record.
func cutOffHandsetFromItsRecord(t *testing.T, isReceiveOnly bool) (f *fallbackFixture, member *sim.Handset) {
	const rangeCount = 32
	f = startFallbackFixture(t, sim.Config{ServerCount: 10, SiteCount: 5, RangeCount: rangeCount, HasFallbackGroups: true})
	for index := 0; member == nil; index++ {
		name, servers := workload.FormatSiteName(index), f.ListSiteServers(0)
		if record := f.LocateRange(wire.HandsetID(name).Range(rangeCount)); !record.HasReplica(servers[0].ID) && !record.HasReplica(servers[1].ID) {
			member = f.AddHandset(sim.HandsetConfig{Name: name})
		}
	}
	f.changeGroup(directory.GroupChange{Members: []directory.MemberSpec{{Name: member.Name(), ReceiveOnly: isReceiveOnly}}})
	f.RunFor(5 * time.Second)
	f.cutOffSite()
	return f, member
}

func TestProfileDecidesTheFallbackFloorInASiteWithoutTheHandsetsRecord(t *testing.T) {
	for _, isReceiveOnly := range []bool{true, false} {
		t.Run(fmt.Sprint("isReceiveOnly=", isReceiveOnly), func(t *testing.T) {
			f, member := cutOffHandsetFromItsRecord(t, isReceiveOnly)
			require.Equal(t, !isReceiveOnly, f.isGranted(member, handset.PriorityNormal))
			recordings := f.observeGroup(f.fallback)
			recordings.observe(member)
			recordings.speakMessage(member, handset.PriorityNormal, 50)
			f.RunFor(10 * time.Second)
			require.Equal(t, isReceiveOnly, len(recordings.listEventsOfType(member, handset.EventVoiceMessageRefused)) > 0)
		})
	}
}

func TestReceiveOnlyHandsetThatRestartsInASiteWithoutItsRecordGetsNoFallbackFloor(t *testing.T) {
	f, trainee := cutOffHandsetFromItsRecord(t, true)
	f.InjectHandsetFault(workload.ActionKill, trainee).End()
	f.RunFor(10 * time.Second)
	isGranted := f.isGranted(trainee, handset.PriorityNormal)
	knownissue.ExpectFailure(t, "inv-fallback-talk", func(t knownissue.T) { assert.False(t, isGranted) })
	trainee.Core.SetSavedReceiveOnly(true)
	require.False(t, f.isGranted(trainee, handset.PriorityNormal))
}
