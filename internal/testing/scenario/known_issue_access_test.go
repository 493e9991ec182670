package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/recording/archive"
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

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
	knownissue.ExpectFailure(t, "K39", func(t knownissue.T) { assert.NotContains(t, reporters, nonMember.Name()) })
}

func TestRevokedHandsetGetsNoGrantInAPartitionWithoutRangeZero(t *testing.T) {
	f := startCluster(t, 9)
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	revoked, rangeZero := f.members[0], f.LocateRange(0)
	hasRangeZero := func(server *sim.Server) bool { return rangeZero.HasReplica(server.ID) }
	separated := slices.DeleteFunc(f.ListReplicas(f.group), hasRangeZero)
	require.GreaterOrEqual(t, len(separated), 2, "the group needs a majority outside the replicas of range 0")
	f.InjectPartition(separated, f.members)
	f.RunFor(5 * time.Second)
	server := f.Servers[slices.IndexFunc(f.Servers, hasRangeZero)]
	changes := []directory.HandsetChange{{Name: revoked.Name()}, {Mode: directory.ModeRevoke, Name: revoked.Name()}}
	_, err := awaitCall(f, server.Call, func(done func(bool, error)) {
		server.Node.Directory.ChangeHandsets("test", changes, func(outcomes []directory.Outcome) {
			done(true, directory.FindError(outcomes))
		})
	})
	require.NoError(t, err)
	f.RunFor(10 * time.Second)
	require.Error(t, server.Node.Directory.Authorize(identity.Identity{ID: wire.HandsetID(revoked.Name())}))
	press := revoked.PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.RunFor(5 * time.Second)
	knownissue.ExpectFailure(t, "K31", func(t knownissue.T) { assert.False(t, press.IsGranted()) })
}
