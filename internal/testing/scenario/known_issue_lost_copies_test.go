package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/media/recording"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/workload"
)

func TestSearchIsCompleteAfterARemovalBesideAFailedStore(t *testing.T) {
	f, press, failed, removed := startWithStoredBurst(t)
	outage := f.InjectServerFault(workload.ActionKill, failed)
	failed.Recordings.SetFailure(errors.New("input/output error"))
	outage.End()
	f.RunFor(time.Minute)
	f.InjectServerFault(workload.ActionKill, removed)
	f.removeMember(removed)
	require.True(t, f.isInTwoSites(press))

	page, err := f.search(recording.Query{})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "fix-72", func(t knownissue.T) { assert.NotContains(t, page.UnreachableServers, removed.Name()) })
}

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
