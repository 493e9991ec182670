package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/floor/controller"
	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

func TestTalkerUploadsAfterTheRestoreOfABackupThatPrecedesTheFirstGrant(t *testing.T) {
	for name, hasRootKey := range map[string]bool{"root key in the backup": true, "ticket key on the servers": false} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			talker, rangeID, server := f.members[0], f.GetRangeID(f.group), f.Servers[0]
			exportRange := server.Node.Host.ExportRange
			if hasRootKey {
				exportRange = server.Node.Controller.ExportRange
			}
			backup, err := awaitCall(f.fixture, server.Call, func(done func([]byte, error)) { exportRange(rangeID, done) })
			require.NoError(t, err)
			press, deadZone := f.talkIntoDeadZone(talker)
			f.storeBurst(f.members[2])
			f.eraseEveryStore()
			if !hasRootKey {
				keys, err := awaitCall(f.fixture, server.Call, func(done func(controller.RangeKeys, error)) {
					server.Node.Controller.FetchRangeKeys(rangeID, done)
				})
				require.NoError(t, err)
				backup = keys.AddToSnapshot(backup)
			}
			_, err = awaitCall(f.fixture, server.Call, func(done func(bool, error)) {
				server.Node.Host.ImportRange(rangeID, backup, func(err error) { done(true, err) })
			})
			require.NoError(t, err)
			f.flushCaches()
			deadZone.End()
			f.requireEvent(talker, handset.EventBurstStored, press.Token, 20*time.Second)
			f.requireDownload(f.members[1], press)
		})
	}
}

func (f *recordingFixture) exportBackup() (backup []byte) {
	f.Servers[0].Call(func() {
		f.Servers[0].Node.Controller.ExportRange(f.GetRangeID(f.group), func(exported []byte, err error) {
			require.NoError(f.t, err)
			backup = exported
		})
	})
	f.requireWithin(time.Minute, func() bool { return backup != nil })
	return backup
}

// restoreAfterFirstGrant imports backup without the range's present keys, as on new servers.
func (f *recordingFixture) restoreAfterFirstGrant(backup []byte) (grantKey []byte, restoredKeys [][]byte) {
	server, group := f.Servers[0], wire.GroupID(f.group.Name)
	f.storeBurst(f.members[0])
	grantKey = server.Node.Controller.GetFloor(group).GetTicketKeys()[0]
	_, err := awaitCall(f.fixture, server.Call, func(done func(bool, error)) {
		server.Node.Host.ImportRange(f.GetRangeID(f.group), backup, func(err error) { done(true, err) })
	})
	require.NoError(f.t, err)
	f.RunFor(time.Second)
	return grantKey, server.Node.Controller.ListTicketKeys(group)
}

func TestBackupsOfARangeWithFullDisksAuthenticateLaterTickets(t *testing.T) {
	for backupIndex, name := range []string{"first backup", "second backup"} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			fullDisks := f.InjectServerFault(sim.ActionFillDisk, f.Servers...)
			backups := [][]byte{f.exportBackup(), f.exportBackup()}
			f.RunFor(time.Minute)
			fullDisks.End()
			f.RunFor(20 * time.Second)
			expectedKey, restoredKeys := f.restoreAfterFirstGrant(backups[backupIndex])
			require.Contains(t, restoredKeys, expectedKey)
		})
	}
}
