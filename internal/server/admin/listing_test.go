package admin_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

// formatNames returns the sorted names with the numbers from first up to, and without, end.
func formatNames(first, end int) (names []string) {
	for number := first; number < end; number++ {
		names = append(names, fmt.Sprintf("unit-%06d", number))
	}
	return names
}

func TestPagesTogetherAreTheWholeList(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{ServerCount: 4, RangeCount: 100}), t.Context()
	names := formatNames(0, 300)
	require.NoError(t, f.ChangeGroup(ctx, directory.GroupChange{Name: "north", Members: directory.NewMembers(names...)}))
	f.connectHandset(f.enrollHandset(names[7], ""), nil)
	var whole []admin.Handset
	f.waitUntil("all records and the registration", func() bool {
		whole = nil
		err := f.Call(ctx, http.MethodGet, "/v1/handsets", nil, &whole)
		return err == nil && len(whole) == len(names) && whole[7].IsConnected
	})
	var reportCount atomic.Int64
	f.OnProgress = func(admin.Progress) { reportCount.Add(1) }
	paged, err := f.ListHandsets(ctx)
	require.NoError(t, err)
	require.Equal(t, whole, paged)
	require.EqualValues(t, 63, reportCount.Load())
	for index, handset := range paged {
		require.Equal(t, names[index], handset.Name)
		require.Equal(t, index == 7, handset.IsConnected)
	}
	for _, page := range []string{"-1", "64", "first"} {
		require.Equal(t, http.StatusBadRequest, httpapi.GetStatus(f.Call(ctx, http.MethodGet, "/v1/groups?page="+page, nil, nil)))
	}
}

func TestLargeChangeHasTheEffectOfOne(t *testing.T) {
	f, ctx := startDirectoryFixture(t, localcluster.Config{}), t.Context()
	requireGroup := func(expectedNames []string, expectedQueueLimit int) {
		t.Helper()
		group, err := f.GetGroup(ctx, "large")
		require.NoError(t, err)
		require.Equal(t, expectedQueueLimit, group.QueueLimit)
		require.True(t, slices.EqualFunc(group.Members, expectedNames, func(member directory.MemberSpec, name string) bool {
			return member.Name == name && !member.ReceiveOnly
		}), "the group has %d members, expected %d", len(group.Members), len(expectedNames))
	}
	newChange := func(mode directory.Mode, first, end int) directory.GroupChange {
		return directory.GroupChange{Mode: mode, Name: "large", Members: directory.NewMembers(formatNames(first, end)...)}
	}
	require.Equal(t, http.StatusNotFound, httpapi.GetStatus(f.ChangeGroup(ctx, newChange(directory.ModeUpdate, 0, 3000))))

	creation := newChange(directory.ModeCreate, 0, 6000)
	creation.QueueLimit, creation.RemovedMembers = 5, formatNames(0, 10)
	creation.Members = append(creation.Members, directory.MemberSpec{Name: creation.Members[10].Name, ReceiveOnly: true})
	require.NoError(t, f.ChangeGroup(ctx, creation))
	requireGroup(formatNames(10, 6000), 5)

	require.Equal(t, http.StatusConflict, httpapi.GetStatus(f.ChangeGroup(ctx, newChange(directory.ModeCreate, 6000, 9000))))
	require.ErrorContains(t, f.ChangeGroup(ctx, newChange(directory.ModeMerge, 6000, 6000+directory.MaxGroupSize)), "the limit is")
	requireGroup(formatNames(10, 6000), 5)

	require.NoError(t, f.ChangeGroup(ctx, newChange(directory.ModeReplace, 4000, 8000)))
	requireGroup(formatNames(4000, 8000), directory.DefaultQueueLimit)
}
