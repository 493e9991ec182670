package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
