package admin_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	f.NewAccessCorrector(status.RangeCount, time.Time{}).RepairMemberships(ctx)
	waitForRecords(3)
}
