package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestBackupOfAMixedClusterAuthenticatesLaterTickets(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	outage := f.InjectServerFault(workload.ActionKill, f.Servers[1])
	f.Servers[1].ProtocolVersion = wire.ProtocolVersion2
	outage.End()
	f.RunFor(10 * time.Second)
	expectedKey, restoredKeys := f.restoreAfterFirstGrant(f.exportBackup())
	knownissue.ExpectFailure(t, "operator-76", func(t knownissue.T) { assert.Contains(t, restoredKeys, expectedKey) })
}
