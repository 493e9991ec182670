package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func (f *recordingFixture) eraseEveryStore() {
	outage := f.InjectServerFault(workload.ActionKill, f.Servers...)
	for _, server := range f.Servers {
		server.Recordings = archive.NewMemoryVolume()
	}
	outage.End()
	f.RunFor(15 * time.Second)
}

func TestLateUploadIsDefinedByItsGrant(t *testing.T) {
	for name, eraseRecords := range map[string]func(*recordingFixture){
		"each disk erased in turn": func(f *recordingFixture) {
			for _, server := range f.Servers {
				f.InjectServerFault(workload.ActionWipe, server).EndAfter(time.Second)
				f.RunFor(15 * time.Second)
			}
		},
		"only the ticket remains": (*recordingFixture).eraseEveryStore,
	} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			talker, listener, pressedAt := f.members[0], f.members[1], f.WallClock()
			press, deadZone := f.talkIntoDeadZone(talker)
			f.storeBurst(f.members[2])
			eraseRecords(f)
			newcomer := f.AddHandset(sim.HandsetConfig{Name: "newcomer"})
			f.changeGroup(directory.GroupChange{Members: directory.NewMembers("newcomer")})
			f.flushCaches()
			// The listener misses the notice, so only a refresh can tell it.
			outage := f.InjectHandsetFault(sim.ActionDisconnect, listener)
			deadZone.End()
			assert.True(t, f.requireEvent(talker, handset.EventBurstStored, press.Token, 20*time.Second).IsTruncated)
			outage.End()

			assert.Equal(
				t,
				press.FrameCount,
				f.requireEvent(listener, handset.EventBurstMissed, press.Token, 10*time.Second).FrameCount,
			)
			f.requireDownload(listener, press)
			fetched, err := f.fetch(f.Servers[0], press.Token)
			require.NoError(t, err)
			assert.WithinDuration(t, pressedAt, fetched.StartedAt, 200*time.Millisecond)
			_, err = f.download(newcomer, press.Token)
			assert.ErrorIs(t, err, recordingclient.ErrNotEntitled)
		})
	}
}

func TestTalkerWithoutATicketUploadsLate(t *testing.T) {
	uploadWithoutTicket(t, func(*recordingFixture) {})
}

// A backup of protocol version 2 lacks the ticket key of a group whose first grant follows it.
func TestRemovedTalkerWithoutATicketUploadsLate(t *testing.T) {
	uploadWithoutTicket(t, func(f *recordingFixture) {
		f.changeGroup(directory.GroupChange{RemovedMembers: []string{f.members[0].Name()}})
	})
}

func uploadWithoutTicket(t *testing.T, changeMembers func(*recordingFixture)) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	talker := f.members[0]
	press, deadZone := f.talkIntoDeadZone(talker)
	outage := f.InjectHandsetFault(workload.ActionKill, talker)
	talker.SavedBursts = nil
	f.storeBurst(f.members[2])
	changeMembers(f)
	f.RunFor(time.Minute)
	deadZone.End()
	outage.End()
	f.RunFor(2 * time.Second)
	talker.Call(func() {
		talker.Core.Recordings().Upload(f.group.Name, press.Token, nil, 0, slices.Repeat([][]byte{{1}}, 99))
	})
	f.requireEvent(talker, handset.EventBurstStored, press.Token, 3*time.Second)
	assert.Equal(t, 99, f.requireEvent(f.members[1], handset.EventBurstMissed, press.Token, time.Second).FrameCount)
}

func TestUnstoredSpeechSurvivesARestartOfItsHandset(t *testing.T) {
	for _, action := range []workload.Action{workload.ActionKill, workload.ActionDrain} {
		t.Run(string(action), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			talker := f.members[0]
			assert.False(t, f.listEvents(talker, handset.EventBurstStored, f.storeBurst(talker).Token)[0].IsTruncated)
			require.Nil(t, talker.SavedBursts, "a handset with coverage saves nothing")
			press, deadZone := f.talkIntoDeadZone(talker)
			outage := f.InjectHandsetFault(action, talker)
			f.flushCaches()
			deadZone.End()
			outage.End()
			assert.True(t, f.requireEvent(talker, handset.EventBurstStored, press.Token, 5*time.Second).IsTruncated)
			f.requireDownload(f.members[1], press)
			assert.Less(t, len(talker.SavedBursts), 10, "the stored burst is still saved")
		})
	}
}
