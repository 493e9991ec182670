package admin_test

import (
	"encoding/json"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
)

// startViewFixture also returns a function that creates an operator's client for servers, in that order.
func startViewFixture(t *testing.T) (*directoryFixture, func(servers ...*localcluster.Server) *admin.Client) {
	options := serverconfig.Options{FaultInjection: &serverconfig.FaultInjection{}}
	f := startDirectoryFixture(t, localcluster.Config{Options: options, RangeCount: 1})
	credentials := (*identity.Credentials)(f.enrollHandset("dana", "operator"))
	return f, func(servers ...*localcluster.Server) *admin.Client {
		config := admin.ClientConfig{Credentials: credentials}
		for _, server := range servers {
			config.URLs = append(config.URLs, server.URL)
		}
		created, err := admin.NewClient(config)
		require.NoError(t, err)
		return created
	}
}

func importOpenAlarm(t *testing.T, server *localcluster.Server) {
	alarms, err := json.Marshal([]alarm.Info{{
		Handset: "alice", ID: "0123456789abcdef", Group: "line", Sequence: 1, PressCount: 1, ReceivedAt: time.Now(),
	}})
	require.NoError(t, err)
	require.NoError(t, server.Admin.ImportAlarms(t.Context(), alarms))
}

func TestCutOffServerGivesNoFalseAnswer(t *testing.T) {
	f, newClient := startViewFixture(t)
	ctx, servers := t.Context(), f.cluster.Servers()
	if status, err := f.GetServerStatus(ctx, servers[0].Name); assert.NoError(t, err) && status.LeaderCount > 0 {
		servers[0], servers[1] = servers[1], servers[0]
	}
	isolated, healthy := servers[0], servers[1]
	require.NoError(t, isolated.Isolate(ctx))
	importOpenAlarm(t, healthy)

	_, err := newClient(isolated).ListAlarms(ctx, false)
	assert.Equal(t, http.StatusServiceUnavailable, httpapi.GetStatus(err), "an empty list of alarms")
	alarms, err := newClient(servers...).ListAlarms(ctx, false)
	require.NoError(t, err)
	assert.Len(t, alarms, 1)

	plan, err := newClient(servers...).PlanRecovery(ctx)
	require.NoError(t, err)
	assert.Empty(t, plan.Ranges)
	_, err = newClient(isolated).PlanRecovery(ctx)
	assert.ErrorContains(t, err, "is running, but "+isolated.Name+" does not reach it")

	assert.Eventually(t, func() bool {
		status, err := isolated.Admin.GetServerStatus(ctx, isolated.Name)
		return err == nil && !status.IsReady
	}, 20*time.Second, 50*time.Millisecond, "readiness ends")

	err = newClient(isolated).Call(ctx, http.MethodDelete, "/v1/servers/"+healthy.Name, nil, nil)
	assert.Equal(t, http.StatusServiceUnavailable, httpapi.GetStatus(err))
	_, err = newClient(isolated).RemoveServer(ctx, healthy.Name, false)
	assert.ErrorContains(t, err, "is running; drain it instead")
}

func TestAlarmOfACutOffServerIsListed(t *testing.T) {
	f, newClient := startViewFixture(t)
	ctx, servers := t.Context(), f.cluster.Servers()
	require.NoError(t, servers[0].Isolate(ctx))
	importOpenAlarm(t, servers[0])
	for _, order := range [][]*localcluster.Server{servers, {servers[1], servers[0]}} {
		alarms, err := newClient(order...).ListAlarms(ctx, false)
		require.NoError(t, err)
		assert.Len(t, alarms, 1)
	}

	importOpenAlarm(t, servers[1])
	_, err := newClient(servers[1]).AcknowledgeAlarm(ctx, admin.AlarmReference{Handset: "alice", ID: "0123456789abcdef", Sequence: 1})
	require.NoError(t, err)
	alarms, err := newClient(servers...).ListAlarms(ctx, false)
	require.NoError(t, err)
	assert.Empty(t, alarms, "an alarm that the majority knows as acknowledged")
}

func TestCutOffSiteWithMostServersHasAPartialView(t *testing.T) {
	f, newClient := startViewFixture(t)
	ctx, founders := t.Context(), f.cluster.Servers()
	site, names := founders[:1:1], []string{founders[0].Name}
	for range 2 {
		added, err := f.cluster.AddServer(ctx, deployment.ServerSpec{Site: localcluster.FormatSiteName(0)})
		require.NoError(t, err)
		site, names = append(site, added), append(names, added.Name)
	}
	f.waitUntil("no replica moves", func() bool {
		status, err := f.GetStatus(ctx)
		return err == nil && len(status.Handoffs) == 0 && len(status.Servers) == 5
	})
	for _, server := range site {
		require.NoError(t, server.Isolate(ctx, names...))
	}
	_, err := newClient(site[0]).ListAlarms(ctx, false)
	assert.True(t, httpapi.IsPartialView(err), "an empty list of alarms: %v", err)
	_, err = newClient(site[0]).RemoveServer(ctx, founders[1].Name, false)
	assert.ErrorContains(t, err, "is running; drain it instead")
	assert.NoError(t, newClient(founders[1]).CallServer(ctx, founders[1].URL, http.MethodGet, "/v1/alarms", nil), "the sites in service")
}

func TestServerBehindOneFailedLinkIsNotRemoved(t *testing.T) {
	f, newClient := startViewFixture(t)
	servers := f.cluster.Servers()
	require.NoError(t, servers[0].Isolate(t.Context(), servers[1].Name))
	err := newClient(servers[0]).Call(t.Context(), http.MethodDelete, "/v1/servers/"+servers[2].Name, nil, nil)
	assert.ErrorContains(t, err, "is running; drain it instead")
}

func TestLastServerListsItsAlarmsAndRemovesLostServers(t *testing.T) {
	f, newClient := startViewFixture(t)
	ctx, servers := t.Context(), f.cluster.Servers()
	importOpenAlarm(t, servers[0])
	servers[1].Kill()
	servers[2].Kill()
	alarms, err := newClient(servers...).ListAlarms(ctx, false)
	require.NoError(t, err)
	assert.Len(t, alarms, 1)
	_, err = newClient(servers...).RemoveServer(ctx, servers[1].Name, false)
	assert.NoError(t, err)
}

func TestRemovedServerRefusesRequests(t *testing.T) {
	f, newClient := startViewFixture(t)
	ctx, servers := t.Context(), f.cluster.Servers()
	removed := servers[0]
	_, err := servers[1].Admin.RemoveServer(ctx, removed.Name, true)
	require.NoError(t, err)
	f.waitUntil("the server knows of its removal", func() bool {
		_, err = newClient(removed).GetStatus(ctx)
		return err != nil
	})
	assert.ErrorContains(t, err, "was removed")
	importOpenAlarm(t, servers[1])
	alarms, err := newClient(removed, removed, servers[2]).ListAlarms(ctx, false)
	require.NoError(t, err)
	assert.Len(t, alarms, 1)
}

func TestClientSkipsEveryServerWithAPartialView(t *testing.T) {
	f, newClient := startViewFixture(t)
	ctx, servers := t.Context(), f.cluster.Servers()
	if status, err := f.GetServerStatus(ctx, servers[0].Name); assert.NoError(t, err) && status.LeaderCount > 0 {
		servers[0], servers[1] = servers[1], servers[0]
	}
	isolated, healthy := servers[0], servers[1]
	require.NoError(t, isolated.Isolate(ctx))
	importOpenAlarm(t, healthy)
	require.NoError(t, healthy.Admin.ChangeGroup(ctx, directory.GroupChange{Name: "line"}))
	_, err := healthy.Admin.OpenIncident(ctx, directory.IncidentSpec{Name: "storm", Handsets: []string{"dana"}}, 0)
	require.NoError(t, err)
	seen := admin.AlarmReference{Handset: "alice", ID: "0123456789abcdef", Sequence: 1}

	// Each check waits for the timeouts of the isolated server.
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() {
		_, err := newClient(isolated).AcknowledgeAlarm(ctx, seen)
		assert.Equal(t, http.StatusServiceUnavailable, httpapi.GetStatus(err))
		info, err := newClient(isolated, healthy).AcknowledgeAlarm(ctx, seen)
		assert.True(t, err == nil && info.IsAcknowledged(), "acknowledgement: %v", err)
	})
	checks.Go(func() {
		group, err := newClient(isolated, healthy).ShowGroupFloor(ctx, "line")
		assert.True(t, err == nil && group.HasMajority, "floor: %v", err)
	})
	checks.Go(func() {
		list, err := newClient(isolated, healthy).ListIncidents(ctx)
		assert.True(t, err == nil && len(list.Incidents) == 1, "incidents: %v", err)
	})
	checks.Go(func() {
		result, err := newClient(isolated, healthy).SearchHandsets(ctx, "dana")
		assert.True(t, err == nil && len(result.Matches) == 1, "search: %v", err)
	})
	checks.Go(func() {
		page, err := newClient(isolated, healthy).SearchRecordings(ctx, query.Request{})
		assert.NoError(t, err)
		assert.Equal(t, []string{isolated.Name}, page.UnreachableServers)
		assert.Len(t, page.UnreachableSites, 1)
	})
	checks.Go(func() {
		_, err := newClient(isolated, healthy).SearchRecordings(ctx, query.Request{Group: "misspelled"})
		assert.Equal(t, http.StatusNotFound, httpapi.GetStatus(err))
	})
	checks.Go(func() {
		_, err := newClient(isolated).GetServerStatus(ctx, "added-during-the-cut")
		assert.True(t, httpapi.GetStatus(err) == http.StatusNotFound && httpapi.IsPartialView(err), "server: %v", err)
	})
	checks.Go(func() {
		_, err := newClient(isolated, isolated, healthy).GetHandset(ctx, "dana")
		assert.NoError(t, err, "a read after two servers without a majority")
	})
	checks.Go(func() {
		err := newClient(isolated, isolated, healthy).ChangeGroup(ctx, directory.GroupChange{Name: "south"})
		assert.NoError(t, err, "a change after two servers without a majority")
	})
}

func TestActionReachesTheOnlyServerThatHasTheAlarm(t *testing.T) {
	f, newClient := startViewFixture(t)
	ctx, servers := t.Context(), f.cluster.Servers()
	seen := admin.AlarmReference{Handset: "alice", ID: "0123456789abcdef", Sequence: 1}
	_, err := newClient(servers...).AcknowledgeAlarm(ctx, seen)
	require.Equal(t, http.StatusNotFound, httpapi.GetStatus(err))
	require.NoError(t, servers[0].Isolate(ctx))
	importOpenAlarm(t, servers[0])
	f.waitUntil("the majority has detected the cut", func() bool {
		_, err := newClient(servers[1]).AcknowledgeAlarm(ctx, seen)
		return httpapi.IsPartialView(err)
	})
	for _, order := range [][]*localcluster.Server{{servers[1], servers[0]}, servers} {
		info, err := newClient(order...).AcknowledgeAlarm(ctx, seen)
		require.NoError(t, err)
		assert.True(t, info.IsAcknowledged())
	}
}

func TestCancelledDrainFailsUntilTheOtherServersReachItsServer(t *testing.T) {
	f, newClient := startViewFixture(t)
	ctx, server := t.Context(), f.cluster.Servers()[0]
	require.NoError(t, newClient(server).CancelDrain(ctx, server.Name))
	require.NoError(t, server.Isolate(ctx))
	assert.ErrorContains(t, newClient(server).CancelDrain(ctx, server.Name), "the other servers do not reach it")
}
