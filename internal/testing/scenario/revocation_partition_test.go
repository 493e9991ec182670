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
	"ringtalk/internal/testing/sim"
)

// separateGroupFromRevocations cuts a group's majority and members off from range 0. revokeHandset revokes the first member.
func separateGroupFromRevocations(t *testing.T) (f *fixture, partition *sim.Fault, revokeHandset func() error) {
	f = startCluster(t, 9)
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	revoked, rangeZero := f.members[0], f.LocateRange(0)
	hasRangeZero := func(server *sim.Server) bool { return rangeZero.HasReplica(server.ID) }
	separated := slices.DeleteFunc(f.ListReplicas(f.group), hasRangeZero)
	require.GreaterOrEqual(t, len(separated), 2, "the group needs a majority outside the replicas of range 0")
	partition = f.InjectPartition(separated, f.members)
	f.RunFor(5 * time.Second)
	server := f.Servers[slices.IndexFunc(f.Servers, hasRangeZero)]
	changes := []directory.HandsetChange{{Name: revoked.Name()}, {Mode: directory.ModeRevoke, Name: revoked.Name()}}
	return f, partition, func() error {
		_, err := awaitCall(f, server.Call, func(done func(bool, error)) {
			server.Node.Directory.ChangeHandsets("test", changes, func(outcomes []directory.Outcome) {
				done(true, directory.FindError(outcomes))
			})
		})
		require.Error(t, server.Node.Directory.Authorize(identity.Identity{ID: wire.HandsetID(revoked.Name())}))
		return err
	}
}

func TestNoGrantFollowsASuccessfulRevocationAcrossAPartition(t *testing.T) {
	f, partition, revokeHandset := separateGroupFromRevocations(t)
	require.ErrorContains(t, revokeHandset(), "is revoked on the reachable servers")
	partition.End()
	f.RunFor(5 * time.Second)
	require.NoError(t, revokeHandset())
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.RunFor(5 * time.Second)
	assert.False(t, press.IsGranted())
}
