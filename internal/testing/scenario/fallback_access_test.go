package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// isGranted presses once in the fallback group. It requires that a refusal is for a missing permission.
func (f *fallbackFixture) isGranted(talker *sim.Handset, priority handset.Priority) bool {
	f.t.Helper()
	press := talker.PressButton(f.fallback, sim.PressConfig{Duration: time.Second, Priority: priority})
	f.requireWithin(4*time.Second, press.IsEnded)
	if !press.IsGranted() {
		require.Equal(f.t, handset.ReasonReceiveOnly, press.Reason)
	}
	return press.IsGranted()
}

func (f *fallbackFixture) setReceiveOnly(member *sim.Handset, isReceiveOnly bool) {
	f.changeGroup(directory.GroupChange{Members: []directory.MemberSpec{{Name: member.Name(), ReceiveOnly: isReceiveOnly}}})
	f.RunFor(2 * time.Second)
}

func TestFallbackGroupAppliesThePresentPermissionInEachCut(t *testing.T) {
	for _, priority := range []handset.Priority{handset.PriorityNormal, handset.PriorityEmergency} {
		t.Run(fmt.Sprint("priority ", priority), func(t *testing.T) {
			f := startFallbackFixture(t, sim.Config{ServerCount: 9, RangeCount: 16, HasFallbackGroups: true})
			for _, isReceiveOnly := range []bool{true, false, true} {
				for _, crew := range f.crews {
					f.setReceiveOnly(crew, isReceiveOnly)
				}
				cut := f.cutOffSite()
				for _, crew := range f.crews {
					require.Equal(t, !isReceiveOnly, f.isGranted(crew, priority), crew.Name())
				}
				cut.End()
				f.RunFor(20 * time.Second)
			}
		})
	}
}

func TestReceiveOnlyHandsetGetsNoFallbackFloorWhileItsRecordsReplicaIsSlow(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 15, RangeCount: 16, HasFallbackGroups: true})
	voters := f.ListReplicas(f.fallback)
	var slow *sim.Server
	index := slices.IndexFunc(f.crews, func(crew *sim.Handset) bool {
		record := f.LocateRange(wire.HandsetID(crew.Name()).Range(16))
		servers := f.ListSiteServers(0)
		slow = servers[slices.IndexFunc(servers, func(server *sim.Server) bool { return record.HasReplica(server.ID) })]
		return slow != voters[0]
	})
	f.setReceiveOnly(f.crews[index], true)
	f.cutOffSite()
	pause := f.InjectServerFault(workload.ActionPause, slow)
	press := f.crews[index].PressButton(f.fallback, sim.PressConfig{Duration: time.Second})
	f.RunFor(400 * time.Millisecond) // A longer silence makes the replica count as down.
	pause.End()
	f.requireWithin(3*time.Second, press.IsEnded)
	require.False(t, press.IsGranted())
	require.Equal(t, handset.ReasonReceiveOnly, press.Reason)
}

func TestHandsetThatEnrolledLaterFetchesNoFallbackBurst(t *testing.T) {
	f := startFallbackFixture(t, sim.Config{ServerCount: 3, HasFallbackGroups: true})
	recordings, cut := f.observeGroup(f.fallback), f.cutOffSite()
	press := f.requireBurst(time.Second)
	cut.End()
	f.RunFor(20 * time.Second)
	contractor := f.AddHandset(sim.HandsetConfig{Name: "contractor"})
	f.RunFor(time.Second)
	_, err := recordings.download(contractor, press.Token)
	require.ErrorIs(t, err, recordingclient.ErrNotEntitled)
	recordings.requireDownload(f.members[1], press)
}
