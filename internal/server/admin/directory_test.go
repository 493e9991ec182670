package admin_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/testing/clustertest"
)

// directoryFixture is a cluster of server processes and its operator's client.
type directoryFixture struct {
	*admin.Client
	t          *testing.T
	cluster    *localcluster.Cluster
	enrollment client.EnrollmentConfig
}

// observedHandset is a connected handset and counts of what it has reported.
type observedHandset struct {
	*client.Handset
	joinCount, grantCount, floorEndCount, frameCount, skippedCount, revokedCount atomic.Int64
}

func startDirectoryFixture(t *testing.T, config localcluster.Config) *directoryFixture {
	t.Helper()
	cluster := clustertest.Start(t, config)
	operator, err := cluster.NewAdminClient()
	require.NoError(t, err)
	return &directoryFixture{Client: operator, t: t, cluster: cluster, enrollment: client.EnrollmentConfig{URLs: cluster.ListURLs()}}
}

func (f *directoryFixture) changeHandset(change directory.HandsetChange) admin.ChangeResult {
	f.t.Helper()
	result, err := f.ChangeHandset(f.t.Context(), change)
	require.NoError(f.t, err)
	return result
}

func (f *directoryFixture) enrollHandset(name, role string, tags ...string) *client.Credentials {
	f.t.Helper()
	result := f.changeHandset(directory.HandsetChange{Name: name, Role: role, Tags: tags, IssueCode: true})
	credentials, err := client.Enroll(f.t.Context(), f.enrollment, result.EnrollmentCode)
	require.NoError(f.t, err)
	return credentials
}

func (f *directoryFixture) newClient(credentials *client.Credentials) *admin.Client {
	created, err := admin.NewClient(admin.ClientConfig{URLs: f.cluster.ListURLs(), Credentials: (*identity.Credentials)(credentials)})
	require.NoError(f.t, err)
	return created
}

func (f *directoryFixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, 30*time.Second, 20*time.Millisecond, description)
}

// connectHandset starts a handset and waits until it receives the group north.
func (f *directoryFixture) connectHandset(credentials *client.Credentials, renewal *client.RenewalConfig) *observedHandset {
	f.t.Helper()
	h := &observedHandset{}
	counters := map[client.EventType]*atomic.Int64{
		client.EventJoined: &h.joinCount, client.EventGranted: &h.grantCount, client.EventFloorEnded: &h.floorEndCount,
	}
	var err error
	h.Handset, err = client.Connect(client.Config{
		Credentials: credentials, Servers: f.cluster.ListAddressStrings(), Selection: client.Selection{Selected: "north"}, Renewal: renewal,
		OnFrame: func(frame client.Frame) { h.skippedCount.Store(int64(frame.Sequence) + 1 - h.frameCount.Add(1)) },
		OnEvent: func(event client.Event) {
			if counter := counters[event.Type]; counter != nil {
				counter.Add(1)
			} else if errors.Is(event.Err, identity.ErrRevoked) {
				h.revokedCount.Add(1)
			}
		},
	})
	require.NoError(f.t, err)
	f.runUntilCleanup(func() { assert.NoError(f.t, h.Run(f.t.Context())) })
	f.waitUntil("join", func() bool { return h.joinCount.Load() > 0 })
	return h
}

// startBurst makes talker send frames until the end of the test.
func (f *directoryFixture) startBurst(talker *observedHandset, group string) {
	f.t.Helper()
	_, err := talker.Press(group, client.PriorityNormal)
	require.NoError(f.t, err)
	f.waitUntil("grant", func() bool { return talker.grantCount.Load() > 0 })
	f.runUntilCleanup(func() {
		for range time.Tick(client.FrameDuration) {
			if talker.SendFrame(group, []byte("audio")) != nil {
				return
			}
		}
	})
}

func (f *directoryFixture) runUntilCleanup(run func()) {
	var running sync.WaitGroup
	running.Go(run)
	f.t.Cleanup(running.Wait)
}

func (f *directoryFixture) waitForFrames(listener *observedHandset, count int64) {
	f.t.Helper()
	expectedCount := listener.frameCount.Load() + count
	f.waitUntil("frames", func() bool { return listener.frameCount.Load() >= expectedCount })
}

func TestRolesLimitTheAPI(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{}), t.Context()
	dispatcherCredentials := f.enrollHandset("dana", "dispatcher")
	crew, dispatcher := f.newClient(f.enrollHandset("alice", "")), f.newClient(dispatcherCredentials)
	creation := directory.GroupChange{Name: "Süd 7/a?b%"}

	assert.Equal(t, http.StatusUnauthorized, httpapi.GetStatus(f.newClient(nil).ChangeGroup(ctx, creation)))
	assert.ErrorContains(t, crew.ChangeGroup(ctx, creation), `requires the role dispatcher, but "alice" has the role crew`)
	require.NoError(t, dispatcher.ChangeGroup(ctx, creation))
	_, err := dispatcher.ChangeHandset(ctx, directory.HandsetChange{Name: "dana", Role: "operator"})
	assert.Equal(t, http.StatusForbidden, httpapi.GetStatus(err))
	_, err = f.ChangeHandset(ctx, directory.HandsetChange{Mode: directory.ModeRevoke, Name: f.cluster.Operator.Name})
	assert.ErrorContains(t, err, "cannot revoke, delete or demote itself")

	entries, err := f.ListAudit(ctx, audit.Filter{Target: creation.Name})
	require.NoError(t, err)
	require.Len(t, entries, 1)
	assert.Equal(t, []string{"dana", "group.create"}, []string{entries[0].Actor, entries[0].Action})

	f.changeHandset(directory.HandsetChange{Name: "dana", Role: "crew"})
	f.waitUntil("demotion", func() bool { return httpapi.GetStatus(dispatcher.ChangeGroup(ctx, creation)) == http.StatusForbidden })
	renewed, err := client.Renew(ctx, f.enrollment, dispatcherCredentials)
	require.NoError(t, err)
	assert.Equal(t, identity.RoleCrew, renewed.Role)
}

func TestBadRequestsAreRefused(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	token := httpapi.IssueToken(f.cluster.Operator, time.Now().Add(time.Hour))
	for _, test := range []struct {
		method, path, body string
		expectedStatus     int
	}{
		{"POST", "/v1/groups/north", `{"members": [{"name": "alice"}]}`, 200},
		{"POST", "/v1/groups/north", `{"mode": "create"}`, 409},
		{"POST", "/v1/groups/north", `{"member": []}`, 400},
		{"POST", "/v1/groups/north", `{"queue_limit": -1}`, 400},
		{"POST", "/v1/groups/north", `{} {}`, 400},
		{"POST", "/v1/groups/a%FF", `{}`, 400},
		{"GET", "/v1/groups/a%FF", ``, 400},
		{"GET", "/v1/groups/south", ``, 404},
		{"GET", "/v1/audit?limit=-1", ``, 400},
		{"POST", "/v1/handsets/alice", `{"role": "chief"}`, 400},
		{"POST", "/v1/handset-changes", "[" + strings.Repeat("{},", admin.MaxBatchSize) + "{}]", 400},
		{"POST", "/v1/incidents", `{"name": "storm"}`, 400},
		{"POST", "/v1/incidents", `{"name": "storm", "groups": ["north"], "tags": ["misspelled"]}`, 404},
		{"POST", "/v1/incidents", `{"name": "north", "handsets": ["alice"]}`, 409},
		{"DELETE", "/v1/incidents/north", ``, 409},
		{"POST", "/v1/enrollment", `{"code": "0000", "public_key": ""}`, 400},
		{"POST", "/v1/enrollment", strings.Repeat(" ", 5000), 413},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, f.enrollment.URLs[0]+test.path, strings.NewReader(test.body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		assert.Equal(t, test.expectedStatus, response.StatusCode, "%s %s %.80s", test.method, test.path, test.body)
	}
}

func TestConcurrentEnrollmentsUseCodeOnce(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	code := f.changeHandset(directory.HandsetChange{Name: "alice", IssueCode: true}).EnrollmentCode
	var successCount atomic.Int64
	var attempts sync.WaitGroup
	for index := range 12 {
		attempts.Go(func() {
			_, err := client.Enroll(t.Context(), client.EnrollmentConfig{URLs: f.enrollment.URLs[index%3:]}, code)
			if err == nil {
				successCount.Add(1)
			} else {
				assert.ErrorContains(t, err, "has already been used")
			}
		})
	}
	attempts.Wait()
	assert.EqualValues(t, 1, successCount.Load())
}

func TestRevocationStopsAudioAndSurvivesRestart(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 5})
	require.NoError(t, f.cluster.PutGroup(t.Context(), "north", "alice", "bob", "carol"))
	lostCredentials := f.enrollHandset("bob", "")
	lost, listener := f.connectHandset(lostCredentials, nil), f.connectHandset(f.enrollHandset("carol", ""), nil)
	f.startBurst(f.connectHandset(f.enrollHandset("alice", ""), nil), "north")
	f.waitForFrames(lost, 5)

	f.changeHandset(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "bob"})
	f.waitUntil("the handset learns the reason", func() bool { return lost.revokedCount.Load() > 0 })
	f.waitForFrames(listener, 50)
	finalCount := lost.frameCount.Load()
	f.waitForFrames(f.connectHandset(f.enrollHandset("bob", ""), nil), 50)
	assert.Equal(t, finalCount, lost.frameCount.Load(), "enrolling a replacement does not readmit the lost handset")

	for _, server := range f.cluster.Servers() {
		server.Kill()
	}
	for _, server := range f.cluster.Servers() {
		require.NoError(t, server.Start())
	}
	require.NoError(t, f.cluster.WaitUntilReady(t.Context()))
	for _, url := range f.cluster.ListURLs() {
		lostClient, err := admin.NewClient(admin.ClientConfig{URLs: []string{url}, Credentials: (*identity.Credentials)(lostCredentials)})
		require.NoError(t, err)
		f.waitUntil("revocation after restart", func() bool {
			_, err := lostClient.ListGroups(t.Context())
			return strings.Contains(fmt.Sprint(err), "certificate revoked")
		})
	}
}

func TestRevocationSurvivesRestartWithoutItsRange(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 4})
	lostCredentials := f.enrollHandset("dana", "operator")
	f.changeHandset(directory.HandsetChange{Mode: directory.ModeRevoke, Name: "dana"})
	time.Sleep(5 * time.Second) // The limit for a revocation to reach every server.
	for _, server := range f.cluster.Servers() {
		server.Kill()
	}
	// Each server runs alone, so no peer can send it the list.
	for _, server := range f.cluster.Servers() {
		require.NoError(t, server.Start())
		var err error
		f.waitUntil("the server answers", func() bool {
			_, err = f.newClient(lostCredentials).GetServerStatus(t.Context(), server.Name)
			return !errors.Is(err, syscall.ECONNREFUSED)
		})
		assert.ErrorContains(t, err, "certificate revoked", server.Name)
		server.Kill()
	}
}

func TestAutomaticRenewalKeepsTheCall(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{Options: serverconfig.Options{CertificateLifetime: 8 * time.Second}})
	require.NoError(t, f.cluster.PutGroup(t.Context(), "north", "alice", "bob"))
	var renewalCount atomic.Int64
	renewal := &client.RenewalConfig{EnrollmentConfig: f.enrollment, Save: func(*client.Credentials) error {
		renewalCount.Add(1)
		return nil
	}}
	talker := f.connectHandset(f.enrollHandset("alice", ""), renewal)
	original := f.enrollHandset("bob", "")
	listener := f.connectHandset(original, renewal)
	f.startBurst(talker, "north")

	f.waitUntil("two renewals each", func() bool { return renewalCount.Load() >= 4 && time.Now().After(original.ExpiresAt) })
	f.waitForFrames(listener, 50)
	assert.Zero(t, talker.floorEndCount.Load())
	assert.Zero(t, listener.skippedCount.Load())

	_, err := client.Renew(t.Context(), f.enrollment, original)
	assert.ErrorContains(t, err, `"bob"`)
	assert.ErrorContains(t, err, original.ExpiresAt.Format(time.RFC3339))
}

func TestIncidentSelectsHandsetsAndRestoresSelection(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{}), t.Context()
	require.NoError(t, f.cluster.PutGroup(ctx, "north", "alice", "bob", "carol"))
	require.NoError(t, f.cluster.PutGroup(ctx, "south", "bob"))
	alice, carol := f.connectHandset(f.enrollHandset("alice", "", "line"), nil), f.connectHandset(f.enrollHandset("carol", ""), nil)
	waitForNotReached := func(expected string) {
		f.waitUntil("acknowledgements", func() bool {
			incident, err := f.GetIncident(ctx, "storm")
			return err == nil && strings.Join(incident.NotReached, ",") == expected
		})
	}

	incident, err := f.OpenIncident(ctx, directory.IncidentSpec{Name: "storm", Groups: []string{"south"}, Tags: []string{"line"}}, 0)
	require.NoError(t, err)
	assert.Equal(t, 2, incident.MemberCount)
	waitForNotReached("bob")
	f.waitUntil("join of the incident", func() bool { return alice.Selection().Selected == "storm" && alice.joinCount.Load() > 1 })
	f.startBurst(alice, "storm")

	bob := f.connectHandset(f.enrollHandset("bob", ""), nil)
	f.waitForFrames(bob, 5)
	waitForNotReached("")
	assert.Zero(t, carol.frameCount.Load())

	require.NoError(t, f.CloseIncident(ctx, "storm"))
	f.waitUntil("previous selection", func() bool { return alice.Selection().Selected == "north" && bob.Selection().Selected == "north" })
}
