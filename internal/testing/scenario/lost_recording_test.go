package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// requireAbsence checks what a listener, a dispatcher and the question who heard it are told about token.
func (f *recordingFixture) requireAbsence(token uint64, isLost bool) {
	f.t.Helper()
	expectedErr, expectedCode := recordingclient.ErrNoRecording, apierror.CodeNotFound
	if isLost {
		expectedErr, expectedCode = recordingclient.ErrRecordingLost, apierror.CodeGone
	}
	_, err := f.download(f.members[1], token)
	require.Equal(f.t, expectedErr, err)
	require.ErrorIs(f.t, err, recordingclient.ErrNoRecording)
	server := f.findRunningServer()
	_, fetchErr := f.fetch(server, token)
	_, deliveryErr := awaitCall(f.fixture, server.Call, func(done func(receipt.Delivery, error)) {
		server.Node.Recordings.Receipts.FetchDelivery(f.group.Name, token, f.members[1].Name(), done)
	})
	for _, err := range []error{fetchErr, deliveryErr} {
		var refusal *apierror.Error
		require.ErrorAs(f.t, err, &refusal)
		require.Equal(f.t, expectedCode, refusal.Code)
	}
}

// requireLossNotices checks whether a search that starts at from, and a listener's history, admit a loss.
func (f *recordingFixture) requireLossNotices(from time.Time, isInSearch, isInHistory bool) {
	f.t.Helper()
	page, err := f.search(query.Request{From: from})
	require.NoError(f.t, err)
	require.Equal(f.t, isInSearch, !page.LostBefore.IsZero())
	listener := f.members[2] // One that has listed a burst asks for it for a minute.
	history, err := awaitCall(f.fixture, listener.Call, func(done func(*wire.ListReply, error)) {
		listener.Core.Recordings().List(f.group.Name, 0, done)
	})
	require.NoError(f.t, err)
	require.Equal(f.t, isInHistory, history.LostBeforeMs != 0)
}

func TestRecordingWhoseTwoCopiesAreLostIsLostUntilItsExpiry(t *testing.T) {
	const retention = 5 * time.Minute
	for name, action := range map[string]workload.Action{"removed": workload.ActionKill, "erased": workload.ActionWipe} {
		t.Run(name, func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3, RangeCount: 1})
			f.changeGroup(directory.GroupChange{Mode: directory.ModeUpdate, Retention: new(directory.NewRetention(retention))})
			expired := f.storeBurst(f.members[0])
			f.RunFor(retention)
			lost := f.storeBurst(f.members[0])
			stores := f.listStorageServers(lost)
			latest := f.storeBurst(f.members[0])
			f.flushCaches()
			f.requireLossNotices(time.Time{}, false, false)
			survivor := f.Servers[slices.IndexFunc(f.Servers, func(s *sim.Server) bool { return !slices.Contains(stores, s) })]
			f.InjectServerFault(workload.ActionKill, survivor).End()
			f.RunFor(5 * time.Second)
			loss := f.InjectServerFault(action, stores...)
			_, err := awaitCall(f.fixture, survivor.Call, func(done func(replica.RecoveryReport, error)) {
				survivor.Node.Host.ForceRecovery(wire.RangeID(0), false, done)
			})
			require.NoError(t, err)
			if action == workload.ActionWipe {
				loss.End()
			} else {
				f.removeMember(stores[0])
				f.removeMember(stores[1])
			}
			f.flushCaches()
			f.requireAbsence(lost.Token, true)
			f.requireAbsence(expired.Token, false)
			f.requireAbsence(latest.Token+1, false)
			f.requireLossNotices(time.Time{}, true, true)
			f.RunFor(retention)
			f.requireAbsence(lost.Token, false)
			f.requireLossNotices(f.WallClock().Add(-time.Minute), false, true)
		})
	}
}
