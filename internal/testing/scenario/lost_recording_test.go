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

// startWithTwoStores is startWithStoredBurst with six servers and config.
func startWithTwoStores(t *testing.T, config sim.Config) (f *recordingFixture, press *sim.Press, first, second *sim.Server) {
	config.ServerCount, config.HoldDown = 6, 5*time.Second
	f = startRecordedGroup(t, config)
	press = f.storeBurst(f.members[0])
	f.storeBurst(f.members[0]) // The floor's state describes the latest burst.
	f.flushCaches()
	return f, press, f.listStorageServers(press)[0], f.listStorageServers(press)[1]
}

// eraseStores restarts servers together, without their recordings.
func (f *recordingFixture) eraseStores(servers ...*sim.Server) {
	crash := f.InjectServerFault(workload.ActionKill, servers...)
	for _, server := range servers {
		copyLosses["empty store"](f.t, server)
	}
	crash.End()
	f.RunFor(20 * time.Second)
}

// searchLossTime returns Page.LostBefore of a search without a filter.
func (f *recordingFixture) searchLossTime() time.Time {
	f.t.Helper()
	page, err := f.search(query.Request{})
	require.NoError(f.t, err)
	return page.LostBefore
}

func TestSearchWarnsAfterBothCopiesAreLostWithoutARecovery(t *testing.T) {
	for name, loseCopies := range map[string]func(f *recordingFixture, first, second *sim.Server){
		"erased together": func(f *recordingFixture, first, second *sim.Server) { f.eraseStores(first, second) },
		"erased and restarted while the other is down": func(f *recordingFixture, first, second *sim.Server) {
			secondOutage := f.InjectServerFault(workload.ActionKill, second)
			f.eraseStores(first)
			firstOutage := f.InjectServerFault(workload.ActionKill, first)
			copyLosses["empty store"](f.t, second)
			secondOutage.End()
			f.RunFor(20 * time.Second)
			f.InjectServerFault(workload.ActionKill, second).End()
			firstOutage.End()
		},
		"erased and then the other is removed": func(f *recordingFixture, first, second *sim.Server) {
			f.InjectServerFault(workload.ActionKill, second)
			f.eraseStores(first)
			f.removeMember(second)
		},
		"erased after the other was removed": func(f *recordingFixture, first, second *sim.Server) {
			outage := f.InjectServerFault(workload.ActionKill, first)
			f.InjectServerFault(workload.ActionKill, second)
			f.removeMember(second)
			copyLosses["empty store"](f.t, first)
			outage.End()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, press, first, second := startWithTwoStores(t, sim.Config{})
			loseCopies(f, first, second)
			f.flushCaches()
			f.requireLossNotices(time.Time{}, true, true)
			f.requireAbsence(press.Token, true)
			f.requireLossNotices(f.WallClock(), false, true)

			// The warning does not depend on the server that noticed the loss.
			for _, server := range []*sim.Server{first, second} {
				if server.IsRunning() {
					f.InjectServerFault(workload.ActionWipe, server).End()
					f.RunFor(20 * time.Second)
				}
			}
			require.NotZero(t, f.searchLossTime())
		})
	}
}

// searchAfterTwoOldDisks returns Page.LostBefore after both stores of a burst have returned with disks that precede it.
func searchAfterTwoOldDisks(t *testing.T, durableMarkerCount int) time.Time {
	f, _, _, _ := startWithTwoStores(t, sim.Config{DurableMarkerCount: durableMarkerCount})
	f.storeBursts(12)
	for _, server := range f.Servers {
		server.SaveDiskCopy()
	}
	stores := f.listStorageServers(f.storeBurst(f.members[0]))
	f.flushCaches()
	f.InjectServerFault(workload.ActionRollback, stores...).End()
	f.RunFor(20 * time.Second)
	return f.searchLossTime()
}

func TestSearchWarnsAfterTwoOldDisksWithDurableMarkers(t *testing.T) {
	require.NotZero(t, searchAfterTwoOldDisks(t, 6))
}

func TestSearchDoesNotWarnIfEveryRecordKeptACopy(t *testing.T) {
	f, press, first, second := startWithTwoStores(t, sim.Config{})
	f.InjectServerFault(sim.ActionPowerLoss, f.Servers...).End()
	f.RunFor(20 * time.Second)
	require.Zero(t, f.searchLossTime(), "after a power loss")
	f.eraseStores(first)
	f.eraseStores(second)
	require.Zero(t, f.searchLossTime(), "after two erasures in sequence")
	f.eraseStores(slices.DeleteFunc(slices.Clone(f.Servers), func(s *sim.Server) bool { return s.Site() != first.Site() })...)
	require.Zero(t, f.searchLossTime(), "after the erasure of one site")
	f.InjectServerFault(workload.ActionKill, second)
	f.removeMember(second)
	f.eraseStores(first)
	require.Zero(t, f.searchLossTime(), "after an erasure that followed the repair of a removal")
	require.True(t, f.isInTwoSites(press))
}

func TestLostRecordingReadsAsLostUntilTheEndOfItsRaisedRetention(t *testing.T) {
	const retention = 2 * time.Minute
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	setRetention := func(value time.Duration) {
		f.changeGroup(directory.GroupChange{Mode: directory.ModeUpdate, Retention: new(directory.NewRetention(value))})
	}
	setRetention(retention)
	expired := f.storeBurst(f.members[0])
	f.RunFor(retention / 2)
	lost := f.storeBurst(f.members[0])
	f.storeBurst(f.members[0]) // The floor's state describes the latest burst.
	f.RunFor(retention/2 + time.Second)
	setRetention(4 * retention)
	f.eraseEveryStore()
	f.requireAbsence(lost.Token, true)
	f.requireAbsence(expired.Token, false)

	f.RunFor(retention)
	f.requireAbsence(lost.Token, true)
	f.storeBurst(f.members[0]) // A grant drops the expired spans.
	f.requireAbsence(lost.Token, true)
	f.requireAbsence(expired.Token, false)

	f.RunFor(3 * retention)
	f.requireAbsence(lost.Token, false)
}
