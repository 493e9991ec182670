package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestReportOnAnEarlierBurstIsKeptAfterRecordingIsTurnedOff(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	listener := f.members[1]
	f.storeBurst(f.members[0])
	deadZone := f.InjectHandsetFault(sim.ActionDisconnect, listener)
	press := f.storeBurst(f.members[0])
	f.changeGroup(directory.GroupChange{Retention: new(directory.RetentionOff)})
	f.RunFor(5 * time.Second)
	deadZone.End()
	f.RunFor(time.Minute)
	delivery := f.fetchDelivery(press.Token, listener.Name())
	require.Equal(t, receipt.OutcomeOffline, delivery.Outcome)
}

func TestReportOfANonMemberIsNotStored(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	nonMember := f.AddHandsets(1, handset.RelayConfig{})[0]
	f.RunFor(5 * time.Second)
	press := f.storeBurst(f.members[0])
	nonMember.Call(func() { nonMember.Core.Recordings().ReportReplayed(f.group.Name, press.Token) })
	f.RunFor(30 * time.Second)
	query := &wire.ArchiveCall_Receipts{Group: wire.GroupID(f.group.Name).Bytes(), Token: press.Token}
	var reporters []string
	for _, server := range f.Servers {
		receipts, err := archive.New(server.Recordings).ListReceipts(query)
		require.NoError(t, err)
		for _, receipt := range receipts {
			reporters = append(reporters, receipt.Handset)
		}
	}
	require.Contains(t, reporters, f.members[1].Name())
	assert.NotContains(t, reporters, nonMember.Name())
}

func TestReportLastsAsLongAsItsBurstAfterTheRetentionIsShortened(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6, Acceleration: sim.Acceleration{StubsCryptography: true}})
	press := f.storeBurst(f.members[0])
	f.changeGroup(directory.GroupChange{Retention: new(directory.Retention(60))})
	f.RunFor(63 * time.Minute)
	for _, listener := range f.members[1:] {
		assert.Equal(t, receipt.OutcomeLive, f.fetchDelivery(press.Token, listener.Name()).Outcome)
	}
}

func TestRemovedMemberReportsWhatItPlayedBefore(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 6})
	press, removed := f.storeBurst(f.members[0]), f.members[1]
	f.changeGroup(directory.GroupChange{RemovedMembers: []string{removed.Name()}})
	f.RunFor(time.Minute)
	assert.Equal(t, receipt.OutcomeLive, f.fetchDelivery(press.Token, removed.Name()).Outcome)
}

func TestReportOfLiveAudioSurvivesTheCrashOfItsServer(t *testing.T) {
	for delay := time.Duration(0); delay < 12*time.Second; delay += 2 * time.Second {
		t.Run(delay.String(), func(t *testing.T) {
			f := startRecordedGroup(t, sim.Config{ServerCount: 3})
			f.RunFor(20 * time.Second)
			press := f.storeBurst(f.members[0])
			f.RunFor(delay)
			f.InjectServerFault(workload.ActionKill, f.Servers...).EndAfter(time.Second)
			f.RunFor(time.Minute)
			for _, listener := range f.members[1:] {
				assert.Equal(t, receipt.OutcomeLive, f.fetchDelivery(press.Token, listener.Name()).Outcome)
			}
		})
	}
}

func TestReportOfLiveAudioOutlastsFullStores(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	f.RunFor(20 * time.Second)
	press := f.storeBurst(f.members[0])
	for _, isFull := range []bool{true, false} {
		for _, server := range f.Servers {
			server.Recordings.SetFull(isFull)
		}
		f.RunFor(time.Minute)
	}
	for _, listener := range f.members[1:] {
		assert.Equal(t, receipt.OutcomeLive, f.fetchDelivery(press.Token, listener.Name()).Outcome)
	}
}

func TestDownloadOfAHandsetIsAudited(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3})
	press, listener := f.storeBurst(f.members[0]), f.members[1]
	var entries []string
	for _, server := range f.Servers {
		server.Node.Directory.OnAudit(func(record *wire.AuditRecord) {
			entry := audit.Describe(record)
			entries = append(entries, fmt.Sprintln(entry.Actor, entry.Action, entry.Target, entry.Detail))
		})
	}
	f.requireDownload(listener, press)
	f.RunFor(2 * time.Second)
	assert.Contains(t, entries, fmt.Sprintln(listener.Name(), "recording.download", f.group.Name, "token", press.Token))
}
