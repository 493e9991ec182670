package admin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
)

func TestRequestIsRefusedBeforeItsBodyIsReadOrDecoded(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	// A repeated parameter gives 400 to a request that has taken a slot.
	err := f.newClient(f.enrollHandset("bob", "crew")).Call(t.Context(), http.MethodPost, "/v1/group-changes?a=1&a=2", nil, nil)
	require.Equal(t, http.StatusForbidden, httpapi.GetStatus(err))
	require.ErrorContains(t, f.Call(t.Context(), http.MethodPost, "/v1/group-changes", make([]int, 1001), nil), "the limit is 1000")
}

func TestRestoredGroupReturnsToHandsetRecords(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{}), t.Context()
	status, err := f.GetStatus(ctx)
	require.NoError(t, err)
	waitForRecords := func(expectedCount int) {
		f.waitUntil("records with a membership", func() bool {
			handsets, err := f.ListHandsets(ctx)
			return err == nil && len(handsets) == expectedCount
		})
	}
	require.NoError(t, f.ChangeGroup(ctx, directory.GroupChange{Name: "north", Members: directory.NewMembers("a", "b", "c")}))
	waitForRecords(3)
	rangeID := wire.GroupID("north").Range(status.RangeCount)
	snapshot, err := f.ExportRange(ctx, rangeID)
	require.NoError(t, err)
	require.NoError(t, f.DeleteGroup(ctx, "north"))
	waitForRecords(0)
	require.NoError(t, f.ImportRange(ctx, rangeID, snapshot))
	waitForRecords(3)
}

func TestBatchAppliesEqualLargeChangesAgain(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	addition, removal := directory.GroupChange{Name: "north"}, directory.GroupChange{Name: "north"}
	for index := range 2000 {
		removal.RemovedMembers = append(removal.RemovedMembers, fmt.Sprint("truck-", index))
	}
	addition.Members = directory.NewMembers(removal.RemovedMembers...)
	changes := []directory.GroupChange{addition, removal, addition}
	require.NoError(t, f.Call(t.Context(), http.MethodPost, "/v1/group-changes", changes, nil))
	group, err := f.GetGroup(t.Context(), "north")
	require.NoError(t, err)
	require.Equal(t, 2000, group.MemberCount)
}

func TestConcurrentChangesOfOneMemberAllSucceed(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	var group errgroup.Group
	for index := range 16 {
		member := directory.MemberSpec{Name: "ann", MaxPriority: 1 + index%3}
		group.Go(func() error {
			return f.ChangeGroup(t.Context(), directory.GroupChange{Name: "north", Members: []directory.MemberSpec{member}})
		})
	}
	require.NoError(t, group.Wait())
}

func TestIncidentThatClosesDuringTheWaitIsNoRefusal(t *testing.T) {
	f := startDirectoryFixture(t, localcluster.Config{})
	f.changeHandset(directory.HandsetChange{Name: "offline"})
	var group errgroup.Group
	group.Go(func() error {
		_, err := f.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Handsets: []string{"offline"}}, 30*time.Second)
		return err
	})
	f.waitUntil("the incident is closed", func() bool { return f.CloseIncident(t.Context(), "storm") == nil })
	require.NoError(t, group.Wait())
}
