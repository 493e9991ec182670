package operations_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/deployment"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/clustertest"
)

func startClusterWithGroup(t *testing.T, config localcluster.Config) *localcluster.Cluster {
	t.Parallel()
	cluster := clustertest.Start(t, config)
	createGroup(t, cluster)
	return cluster
}

func TestRestartOfEveryServerKeepsGroupsAndTokensRise(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{ServerCount: 5})
	talker, servers := connectHandset(t, cluster, "talker"), cluster.Servers()
	require.NoError(t, servers[2].SaveDisk())
	expected, err := servers[0].Admin.ListGroupsWithMembers(newContext(t))
	require.NoError(t, err)
	tokens := []uint64{talker.acquireToken()}
	// The third server is alone in its site, so it replicates every range.
	for _, damageDisk := range []func() error{func() error { return nil }, servers[2].Rollback, servers[2].Wipe} {
		for _, server := range servers {
			server.Kill()
		}
		require.NoError(t, damageDisk())
		for _, server := range servers {
			require.NoError(t, server.Start())
		}
		require.NoError(t, cluster.WaitUntilReady(newContext(t)))
		actual, err := servers[0].Admin.ListGroupsWithMembers(newContext(t))
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
		tokens = append(tokens, talker.acquireToken())
	}
	assert.IsIncreasing(t, tokens)
}

func TestRollingRestartKeepsBurst(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	runDuringBurst(t, cluster, func() {
		for _, server := range cluster.Servers() {
			require.NoError(t, server.Stop(newContext(t)))
			assert.Contains(t, readFile(t, server.LogPath), `"msg":"handover complete; exiting"`)
			require.NoError(t, server.Start())
			require.NoError(t, server.WaitUntilReady(newContext(t)))
		}
	})
}

func TestReplacementOfAllServersAtOnceKeepsBurst(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{})
	founders := cluster.Servers()
	runForEachFounder := func(change func(*localcluster.Server) error) {
		var group sync.WaitGroup
		for _, founder := range founders {
			group.Go(func() { assert.NoError(t, change(founder)) })
		}
		group.Wait()
	}
	runDuringBurst(t, cluster, func() {
		runForEachFounder(func(founder *localcluster.Server) error {
			_, err := cluster.AddServer(newContext(t), deployment.ServerSpec{}, founder.Address.String())
			return err
		})
		runForEachFounder(func(founder *localcluster.Server) error { return founder.Drain(newContext(t)) })
	})

	// The bootstrap addresses are gone, so a restart depends on the stored membership table.
	restarted := cluster.ListRunningServers()[0]
	restarted.Kill()
	require.NoError(t, restarted.Start())
	require.NoError(t, cluster.WaitUntilReady(newContext(t)))
}

func TestRingsMergeAfterIsolationBeyondHoldDown(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{Options: serverconfig.Options{
		HoldDown: time.Second, FaultInjection: &serverconfig.FaultInjection{SiteDelay: 5 * time.Millisecond},
	}})
	talker, servers := connectHandset(t, cluster, "talker"), cluster.Servers()
	firstToken := talker.acquireToken()

	require.NoError(t, servers[2].Isolate(newContext(t)))
	status := waitForStatus(t, cluster, func(clusterStatus status.Cluster) bool {
		return len(clusterStatus.UnderReplicated) == clusterStatus.RangeCount
	})
	assert.Equal(t, []string{servers[2].Name}, status.UnderReplicated[0].Unhealthy)
	assert.ErrorContains(t, servers[0].Admin.DrainServer(newContext(t), servers[1].Name, nil), "without a majority")

	require.NoError(t, servers[1].Isolate(newContext(t)))
	assert.Equal(t, client.ReasonNoQuorum, talker.requestFloor(client.PriorityNormal).Reason)
	group, err := servers[0].Admin.ShowGroup(newContext(t), groupName)
	require.NoError(t, err)
	assert.False(t, group.HasMajority)
	waitUntil(t, "the hold-down period has passed", func() bool {
		status, err := servers[0].Admin.GetServerStatus(t.Context(), servers[1].Name)
		return err == nil && status.IsFailed
	})

	require.NoError(t, servers[1].Heal(newContext(t)))
	require.NoError(t, servers[2].Heal(newContext(t)))
	waitForStatus(t, cluster, isSettled)
	assert.Greater(t, talker.acquireToken(), firstToken)
}

func TestDrainIsRefusedImmediatelyAfterAPeerFails(t *testing.T) {
	servers := startClusterWithGroup(t, localcluster.Config{}).Servers()
	servers[2].Kill()
	require.ErrorContains(t, servers[0].Admin.DrainServer(newContext(t), servers[1].Name, nil), "without a majority")
}

func TestRangeWithoutSurvivorIsRecoveredAndRestored(t *testing.T) {
	cluster := startClusterWithGroup(t, localcluster.Config{ServerCount: 6})
	saved := saveBackup(t, cluster.Servers()[0].Admin)
	talker := connectHandset(t, cluster, "talker")
	tokenAfterBackup := talker.acquireToken()
	group, err := cluster.Servers()[0].Admin.ShowGroupTree(newContext(t), groupName)
	require.NoError(t, err)
	for _, name := range group.Range.Voters {
		cluster.GetServer(name).Kill()
	}

	operator := cluster.ListRunningServers()[0].Admin
	plan, err := operator.PlanRecovery(newContext(t))
	require.NoError(t, err)
	require.ElementsMatch(t, group.Range.Voters, plan.Lost)
	require.Empty(t, plan.Ranges[0].Survivor)
	_, err = operator.ApplyRecovery(newContext(t), plan, plan.Lost[1:])
	require.ErrorContains(t, err, "not confirmed as lost")
	_, err = operator.ApplyRecovery(newContext(t), plan, plan.Lost)
	require.NoError(t, err)
	_, err = saved.Restore(newContext(t), operator, backup.RestoreOptions{Ranges: []wire.RangeID{group.Range.ID}})
	require.NoError(t, err)
	assert.Greater(t, talker.acquireToken(), tokenAfterBackup)
}
