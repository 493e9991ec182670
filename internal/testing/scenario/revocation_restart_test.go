package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

// revokeFirstMember revokes the member's certificate through server, and waits until the revocation is enforced.
func (f *fixture) revokeFirstMember(server *sim.Server) {
	name := f.members[0].Name()
	f.BeginRestriction(history.ActionRemove, name, "")
	changes := []directory.HandsetChange{{Name: name}, {Mode: directory.ModeRevoke, Name: name}}
	_, err := awaitCall(f, server.Call, func(done func(bool, error)) {
		server.Node.Directory.ChangeHandsets("test", changes, func(outcomes []directory.Outcome) {
			done(true, directory.FindError(outcomes))
		})
	})
	require.NoError(f.t, err)
	f.BeginRestriction(history.ActionExclude, name, "")
	f.RunFor(6 * time.Second)
}

func TestRevokedListenerPlaysNothingAfterARestartOfAllServers(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, seed uint64) {
		f := startConfiguredCluster(t, sim.Config{Seed: seed, ServerCount: 9})
		f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
		f.revokeFirstMember(f.Servers[0])
		f.startTalking(f.members[1])
		crash := f.InjectServerFault(workload.ActionKill, f.Servers...)
		f.RunFor(time.Duration(seed) * 100 * time.Millisecond)
		crash.End()
		f.RunFor(5 * time.Second)
		f.requirePromises()
	})
}

func TestFirstDatagramsAfterARestartHaveTheStampOfTheStoredRevocations(t *testing.T) {
	f := startCluster(t, 3)
	f.createGroup(false, f.AddHandsets(3, handset.RelayConfig{}))
	outdated, current := f.Servers[0], slices.Clone(f.Servers[1:])
	firstCrash := f.InjectServerFault(workload.ActionKill, outdated)
	f.RunFor(5 * time.Second)
	f.revokeFirstMember(current[0])
	f.InjectServerFault(workload.ActionKill, current...).End()
	firstCrash.End()

	isStampAhead := false
	outdated.Node.Endpoint.SetStampCheck(func(*transport.Session, transport.Stamp) bool {
		isStampAhead = true
		return true
	})
	f.RunUntil(outdated.Node.Overlay.IsJoined, time.Second)
	assert.True(t, isStampAhead, "the outdated server accepted its peers' messages without their list")
}
