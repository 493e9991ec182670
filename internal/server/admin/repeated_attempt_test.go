package admin_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

func TestSecondAttemptOfAnOperationUndoesNothing(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{RangeCount: 2})
	repeatAround := func(attempt func(context.Context) error, changeLater func()) error {
		ctx := httpapi.WithOperationID(t.Context())
		require.NoError(t, attempt(ctx))
		changeLater()
		return attempt(ctx)
	}
	var result admin.ChangeResult
	createDispatcher := func(name string) func(context.Context) error {
		return func(ctx context.Context) (err error) {
			change := directory.HandsetChange{Mode: directory.ModeCreate, Name: name, Role: "dispatcher", IssueCode: true}
			result, err = f.ChangeHandset(ctx, change)
			return err
		}
	}

	assert.NoError(t, repeatAround(createDispatcher("desk"), func() {}))
	_, err := client.Enroll(t.Context(), f.enrollment, result.EnrollmentCode)
	assert.NoError(t, err, "the code of the second attempt")

	err = repeatAround(createDispatcher("deleted"), func() {
		f.changeHandset(directory.HandsetChange{Mode: directory.ModeDelete, Name: "deleted"})
	})
	assert.Equal(t, http.StatusConflict, httpapi.GetStatus(err))

	setRetention := func(ctx context.Context, retention time.Duration) error {
		return f.SetDefaultRetention(ctx, admin.RetentionSetting{Retention: directory.NewRetention(retention)})
	}
	assert.NoError(t, repeatAround(func(ctx context.Context) error { return setRetention(ctx, time.Hour) },
		func() { require.NoError(t, setRetention(t.Context(), 48*time.Hour)) }))
	setting, err := f.GetDefaultRetention(t.Context())
	require.NoError(t, err)
	assert.Equal(t, directory.NewRetention(48*time.Hour), setting.Retention)

	addContractor := func() {
		f.changeHandset(directory.HandsetChange{Name: "contractor", Tags: []string{"acme"}, ExpiresAt: new(time.Now().Add(time.Hour))})
		require.NoError(t, f.cluster.PutGroup(t.Context(), "lines", "contractor"))
	}
	addContractor()
	for _, path := range []string{"/v1/handsets/contractor", "/v1/mutual-aid/acme"} {
		assert.NoError(t, repeatAround(func(ctx context.Context) error { return f.Call(ctx, http.MethodDelete, path, nil, nil) }, addContractor))
		group, err := f.GetGroup(t.Context(), "lines")
		require.NoError(t, err)
		assert.Len(t, group.Members, 1, path)
	}
}

func TestSecondAttemptOfAnIncidentOrABatchUndoesNothing(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{RangeCount: 2})
	addVan := func() {
		f.changeHandset(directory.HandsetChange{Name: "van"})
		require.NoError(t, f.cluster.PutGroup(t.Context(), "lines", "van"))
	}
	f.changeHandset(directory.HandsetChange{Name: "van"})
	ctx := httpapi.WithOperationID(t.Context())
	deletions := []directory.HandsetChange{{Mode: directory.ModeDelete, Name: "van"}, {Mode: directory.ModeDelete, Name: "absent"}}
	require.NoError(t, f.Call(ctx, http.MethodPost, "/v1/handset-changes", deletions, nil))
	addVan()
	require.NoError(t, f.Call(ctx, http.MethodPost, "/v1/handset-changes", deletions, nil))
	lines, err := f.GetGroup(t.Context(), "lines")
	require.NoError(t, err)
	assert.Len(t, lines.Members, 1)

	f.changeHandset(directory.HandsetChange{Name: "truck"})
	spec := directory.IncidentSpec{Name: "storm", Handsets: []string{"truck"}}
	_, err = f.OpenIncident(ctx, spec, 0)
	require.NoError(t, err)
	require.NoError(t, f.ChangeGroup(t.Context(), directory.GroupChange{Mode: directory.ModeUpdate, Name: "storm", RemovedMembers: spec.Handsets}))
	incident, err := f.OpenIncident(ctx, spec, 0)
	require.NoError(t, err)
	assert.Equal(t, "storm", incident.Name)
	assert.Zero(t, incident.MemberCount)

	server := f.cluster.Servers()[0].Name
	require.NoError(t, f.DrainServer(ctx, server, nil))
	require.NoError(t, f.CancelDrain(t.Context(), server))
	assert.ErrorContains(t, f.DrainServer(ctx, server, nil), "was cancelled")
}

func TestDeletionEndsMembershipsAlthoughRangeZeroDoesNotAnswer(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 6, RangeCount: 8})
	var killed []string
	votersByGroup := map[string][]string{}
	for index := range 40 {
		var tree struct {
			Range struct {
				ID     int      `json:"id"`
				Voters []string `json:"voters"`
			} `json:"range"`
		}
		group := fmt.Sprint("lines-", index)
		require.NoError(t, f.cluster.PutGroup(t.Context(), group, "stolen"))
		require.NoError(t, f.Call(t.Context(), http.MethodGet, "/v1/groups/"+group+"/tree", nil, &tree))
		if votersByGroup[group] = tree.Range.Voters; tree.Range.ID == 0 {
			killed = tree.Range.Voters[:2]
		}
	}
	isKilled := func(name string) bool { return slices.Contains(killed, name) }
	maps.DeleteFunc(votersByGroup, func(_ string, voters []string) bool {
		return len(slices.DeleteFunc(slices.Clone(voters), isKilled)) < 2
	})
	require.Len(t, killed, 2)
	require.NotEmpty(t, votersByGroup)
	var survivor *admin.Client
	for _, server := range f.cluster.Servers() {
		if isKilled(server.Name) {
			server.Kill()
		} else {
			survivor = server.Admin
		}
	}
	// A replica that has rebooted is alive, but does not vote while another is down.
	rebooted := f.cluster.GetServer(killed[1])
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(rebooted.ConfigPath), "run")))
	require.NoError(t, rebooted.Start())
	time.Sleep(5 * time.Second)
	require.Error(t, survivor.Call(t.Context(), http.MethodDelete, "/v1/handsets/stolen", nil, nil))
	assert.True(t, slices.ContainsFunc(slices.Collect(maps.Keys(votersByGroup)), func(name string) bool {
		group, err := survivor.GetGroup(t.Context(), name)
		return err == nil && len(group.Members) == 0
	}))
}
