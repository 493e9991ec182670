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

func (f *directoryFixture) putAndLocateGroup(group string, members ...string) (rangeID int, voters []string) {
	var tree struct {
		Range struct {
			ID     int      `json:"id"`
			Voters []string `json:"voters"`
		} `json:"range"`
	}
	require.NoError(f.t, f.cluster.PutGroup(f.t.Context(), group, members...))
	require.NoError(f.t, f.Call(f.t.Context(), http.MethodGet, "/v1/groups/"+group+"/tree", nil, &tree))
	return tree.Range.ID, tree.Range.Voters
}

func (f *directoryFixture) killTwoServers(names []string) (survivor *admin.Client) {
	require.Len(f.t, names, 2)
	for _, server := range f.cluster.Servers() {
		if slices.Contains(names, server.Name) {
			server.Kill()
		} else {
			survivor = server.Admin
		}
	}
	return survivor
}

func TestDeletionEndsMembershipsAlthoughRangeZeroDoesNotAnswer(t *testing.T) {
	checkDeletionWithoutRangeZero(t, func(f *directoryFixture, killed []string) *admin.Client {
		survivor := f.killTwoServers(killed)
		// A replica that has rebooted is alive, but does not vote while another is down.
		rebooted := f.cluster.GetServer(killed[1])
		require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(rebooted.ConfigPath), "run")))
		require.NoError(t, rebooted.Start())
		time.Sleep(5 * time.Second)
		return survivor
	})
}

func TestDeletionEndsMembershipsJustAfterTwoServersArePaused(t *testing.T) {
	checkDeletionWithoutRangeZero(t, func(f *directoryFixture, paused []string) (survivor *admin.Client) {
		require.Len(t, paused, 2)
		for _, server := range f.cluster.Servers() {
			if slices.Contains(paused, server.Name) {
				require.NoError(t, server.Pause())
				t.Cleanup(func() { assert.NoError(t, server.Resume()) })
			} else {
				survivor = server.Admin
			}
		}
		return survivor
	})
}

// checkDeletionWithoutRangeZero passes two voters of range 0 to injectFault, which returns another server's client.
func checkDeletionWithoutRangeZero(t *testing.T, injectFault func(f *directoryFixture, names []string) *admin.Client) {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 6, RangeCount: 8})
	var failed []string
	votersByGroup := map[string][]string{}
	for index := range 40 {
		group := fmt.Sprint("lines-", index)
		rangeID, voters := f.putAndLocateGroup(group, "stolen")
		if votersByGroup[group] = voters; rangeID == 0 {
			failed = voters[:2]
		}
	}
	isFailed := func(name string) bool { return slices.Contains(failed, name) }
	maps.DeleteFunc(votersByGroup, func(_ string, voters []string) bool {
		return len(slices.DeleteFunc(slices.Clone(voters), isFailed)) < 2
	})
	require.NotEmpty(t, votersByGroup)
	survivor := injectFault(f, failed)
	require.Error(t, survivor.Call(t.Context(), http.MethodDelete, "/v1/handsets/stolen", nil, nil))
	assert.True(t, slices.ContainsFunc(slices.Collect(maps.Keys(votersByGroup)), func(name string) bool {
		group, err := survivor.GetGroup(t.Context(), name)
		return err == nil && len(group.Members) == 0
	}))
}

// repeatIncidentDuringOutage opens an incident while a range has no majority, closes it, and repeats the first
// request. isRangeZeroDown selects the range. It returns the second response.
func repeatIncidentDuringOutage(t *testing.T, isRangeZeroDown bool) directory.IncidentInfo {
	f := startDirectoryFixture(t, localcluster.Config{ServerCount: 6, RangeCount: 8})
	votersByRange := map[int][]string{}
	for index := range 40 {
		f.changeHandset(directory.HandsetChange{Name: fmt.Sprint("truck-", index), Tags: []string{"lines"}})
		rangeID, voters := f.putAndLocateGroup(fmt.Sprint("lines-", index))
		votersByRange[rangeID] = voters
	}
	var killed []string
	for _, rangeID := range slices.Sorted(maps.Keys(votersByRange)) {
		pair := votersByRange[rangeID][:2]
		if isRangeZeroDown == (slices.Contains(votersByRange[0], pair[0]) && slices.Contains(votersByRange[0], pair[1])) {
			killed = pair
		}
	}
	survivor := f.killTwoServers(killed)
	require.Eventually(t, func() bool {
		return isRangeZeroDown || survivor.SetDefaultRetention(t.Context(), admin.RetentionSetting{Retention: 3600}) == nil
	}, time.Minute, 50*time.Millisecond, "range 0 has no leader")
	ctx, spec := httpapi.WithOperationID(t.Context()), directory.IncidentSpec{Name: "storm", Tags: []string{"lines"}}
	first, err := survivor.OpenIncident(ctx, spec, 0)
	require.NoError(t, err)
	require.NotEmpty(t, first.Warning)
	require.NoError(t, survivor.CloseIncident(t.Context(), first.Name))
	// The range would recognize an equal command.
	_, err = survivor.ChangeHandset(t.Context(), directory.HandsetChange{Mode: directory.ModeUpdate, Name: first.NotReached[0], Tags: []string{"yard"}})
	require.NoError(t, err)
	second, err := survivor.OpenIncident(ctx, spec, 0)
	require.NoError(t, err)
	return second
}

func TestSecondAttemptOfAnIncidentThatOmittedMembersUndoesNothing(t *testing.T) {
	second := repeatIncidentDuringOutage(t, false)
	assert.True(t, second.IsClosed)
	assert.NotEmpty(t, second.Warning)
}

func TestSecondAttemptWithoutACompletionRecordUndoesNothing(t *testing.T) {
	second := repeatIncidentDuringOutage(t, true)
	assert.True(t, second.IsClosed)
	assert.NotEmpty(t, second.Warning)
}
