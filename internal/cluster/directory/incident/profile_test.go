package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/workload"
)

func changeGroup(s *directorytest.Simulation, change directory.GroupChange) error {
	return directorytest.CallDirectory(s, func(d *directoryservice.Service, done func([]directory.Outcome)) {
		d.ChangeGroups("olivia", []directory.GroupChange{change}, done)
	})[0].Err
}

func TestBroadcastSettingReachesEveryMemberThroughACrashAndARestore(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 12)
	s.PutGroup("all-call", directory.NewMembers(s.HandsetNames...)...)
	waitForSetting := func(expected bool) {
		t.Helper()
		require.True(t, s.WaitUntil(func() bool {
			for _, member := range s.Handsets {
				if groups := member.Core.Profile().Groups; len(groups) != 1 || groups[0].IsBroadcast != expected {
					return false
				}
			}
			return true
		}, directorytest.RegistrarFailoverTimeout+time.Minute))
	}
	rangeID := directorytest.GetGroupRange("all-call")
	backup := s.ExportRange(rangeID)
	require.NoError(t, changeGroup(s, directory.GroupChange{Name: "all-call", IsBroadcast: new(true)}))
	_, leader := s.ListVoters(rangeID)
	outage := s.InjectServerFault(workload.ActionKill, leader)
	waitForSetting(true)
	outage.End()
	s.RunFor(10 * time.Second)
	s.ImportRange(rangeID, backup)
	waitForSetting(false)
}
