package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/recording"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/workload"
)

func TestStoreWithoutItsAudioDeniesNoBurstWhileItsPartnerIsDown(t *testing.T) {
	f, press, emptied, partner := startWithStoredBurst(t)
	f.InjectServerFault(workload.ActionKill, partner)
	crash := f.InjectServerFault(workload.ActionKill, emptied)
	require.NoError(t, emptied.Recordings.RemoveSegmentsBefore("z"))
	crash.End()
	f.RunFor(20 * time.Second)

	_, err := f.fetch(emptied, press.Token)
	require.Error(t, err)
	knownissue.ExpectFailure(t, "fix-71", func(t knownissue.T) { assert.ErrorContains(t, err, "do not answer") })
}

func TestStoreRemovedDuringAnUpgradeIsUnreachableWhileItsPartnerIsDown(t *testing.T) {
	f, _, removed, partner := startWithStoredBurst(t)
	partner.ProtocolVersion = wire.ProtocolVersion2
	f.InjectServerFault(workload.ActionKill, partner).End()
	f.RunFor(10 * time.Second)
	f.InjectServerFault(workload.ActionKill, removed, partner)
	f.removeMember(removed)
	page, err := f.search(recording.Query{})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "operator-42", func(t knownissue.T) { assert.Contains(t, page.UnreachableServers, removed.Name()) })
}
