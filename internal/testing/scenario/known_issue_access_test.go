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
	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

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
