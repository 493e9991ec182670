package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestWipedServerThatHasNotJoinedDeniesNothing(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press, wiped := f.storeBurst(f.members[0]), f.Servers[0]
	f.InjectServerFault(workload.ActionIsolate, wiped)
	f.InjectServerFault(workload.ActionWipe, wiped).End()
	f.RunFor(2 * time.Second)
	require.Empty(t, wiped.Node.Overlay.ListPeers())
	_, err := f.fetch(wiped, press.Token)
	assert.ErrorContains(t, err, "do not answer")
	_, err = f.fetchAuditActions(wiped)
	assert.ErrorIs(t, err, majority.ErrPartialView)
	_, err = awaitCall(f.fixture, wiped.Call, func(done func(struct{}, error)) {
		wiped.Node.Majority.Confirm(func(err error) { done(struct{}{}, err) })
	})
	assert.ErrorIs(t, err, majority.ErrPartialView)
}

func TestServerWithoutItsAudioFilesIsReadyOnlyWithItsRecordings(t *testing.T) {
	for _, diskLatency := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(diskLatency.String(), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3, DiskLatency: diskLatency})
			presses := f.storeBursts(2)
			for _, server := range f.Servers {
				crash := f.InjectServerFault(workload.ActionKill, server)
				require.NoError(t, server.Recordings.RemoveSegmentsBefore("z"))
				crash.End()
				f.waitUntilReady(server)
				require.True(t, f.isInTwoSites(presses...), server.Name())
			}
		})
	}
}

func TestDrainOfDamagedAudioEndsOnlyWithTwoOtherCopies(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	press := f.storeBurst(f.members[0])
	f.flushCaches()
	server := f.listStorageServers(press)[0]
	server.Recordings.DamageSegments()
	f.DrainServer(server)
	f.requireWithin(30*time.Second, func() bool { return server.Node.Overlay.Self().State == overlay.StateLeft })
	require.True(t, f.isInTwoSites(press))
}

// sendReceipt stores a report with one receipt on server.
func (f *recordingFixture) sendReceipt(receipt string, server, partner *sim.Server) {
	report := &wire.DeliveryReport{
		Group: wire.GroupID(f.group.Name).Bytes(), Token: 7, Receipts: wire.AppendAudioFrame(nil, []byte(receipt)),
		ReportedAtMs: f.WallClock().UnixMilli(), ExpiresAtMs: f.WallClock().Add(time.Hour).UnixMilli(),
	}
	reports := &wire.ArchiveCall_Reports{Reports: []*wire.DeliveryReport{report}, Partner: partner.ID.Bytes(), IsUrgent: true}
	server.Call(func() {
		call := &wire.ArchiveCall{Id: uint64(f.Now()), Method: &wire.ArchiveCall_Reports_{Reports: reports}}
		server.Node.Overlay.SendProto(server.ID, wire.KindArchiveCall, call)
	})
}

func TestWipedServerIsNotReadyWhileAReportThatChangedItsPartnerHasOneCopy(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	wiped, survivor, replacement := f.Servers[0], f.Servers[1], f.Servers[2]
	f.sendReceipt("first", wiped, survivor)
	f.sendReceipt("first", survivor, wiped)
	f.RunFor(time.Second)
	outage := f.InjectServerFault(workload.ActionWipe, wiped)
	f.sendReceipt("second", survivor, replacement)
	f.sendReceipt("second", replacement, survivor)
	f.RunFor(time.Second)
	outage.End()
	f.waitUntilReady(wiped)
	selection := archive.Selection{Group: wire.GroupID(f.group.Name), MaxCount: 10, MaxBytes: 1}
	records, _, err := archive.New(replacement.Recordings).ListRecords(selection)
	require.NoError(t, err)
	index := slices.IndexFunc(records, func(record *wire.ArchiveRecord) bool { return record.Report.Token == 7 })
	assert.Contains(t, string(records[index].Report.Receipts), "first")
}
