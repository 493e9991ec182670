package operations_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/backup"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/drain"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/server/status"
	"ringtalk/internal/testing/clustertest"
)

// startBalancer returns a client of a proxy that has nginx's default limit, and takes the servers in turn.
func startBalancer(t *testing.T, cluster *localcluster.Cluster) *admin.Client {
	var requestCount atomic.Int64
	urls := cluster.ListURLs()
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		target, err := url.Parse(urls[int(requestCount.Add(1))%len(urls)])
		if assert.NoError(t, err) && assert.LessOrEqual(t, request.ContentLength, int64(1<<20), request.URL.Path) {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	}))
	t.Cleanup(proxy.Close)
	operator, err := admin.NewClient(admin.ClientConfig{URLs: []string{proxy.URL}, Credentials: cluster.Operator})
	require.NoError(t, err)
	return operator
}

func TestLargeGroupIsCreatedAndRestoredThroughAProxyWithABodyLimit(t *testing.T) {
	const memberCount = 17_000
	cluster := clustertest.Start(t, localcluster.Config{})
	waitForStatus(t, cluster, isSettled)
	operator, change := startBalancer(t, cluster), directory.GroupChange{Name: "north"}
	for index := range memberCount {
		change.Members = append(change.Members, directory.MemberSpec{Name: fmt.Sprint(strings.Repeat("x", 55), index)})
	}
	changeGroups(t, operator, change)
	entries, err := operator.ListAudit(newContext(t), audit.Filter{Target: "north"})
	require.NoError(t, err)
	saved := saveBackup(t, operator)

	target := clustertest.Start(t, localcluster.Config{})
	waitForStatus(t, target, isSettled)
	operator = startBalancer(t, target)
	_, err = saved.Restore(newContext(t), operator, backup.RestoreOptions{Overwrites: true})
	require.NoError(t, err)
	group, err := operator.GetGroup(newContext(t), "north")
	require.NoError(t, err)
	assert.Len(t, group.Members, memberCount)
	restored, err := operator.ListAudit(newContext(t), audit.Filter{Target: "north"})
	require.NoError(t, err)
	assert.Len(t, restored, len(entries))
}

func TestScanReadsEachAuditEntryOnce(t *testing.T) {
	t.Parallel()
	const entryCount = 6000
	operator := clustertest.Start(t, localcluster.Config{}).Servers()[0].Admin
	var body bytes.Buffer
	for index := range entryCount {
		// Many entries share a millisecond, and the intervals between those grow.
		entryTime := time.Now().Truncate(time.Hour).Add(-time.Duration(index/50*index/50) * time.Millisecond)
		fmt.Fprintf(&body, `,{"time": %q, "actor": "dana", "action": "test", "target": "%d", "detail": %q}`,
			entryTime.Format(time.RFC3339Nano), index, strings.Repeat("x", 1000+index%2*1000))
	}
	require.NoError(t, operator.ImportAudit(newContext(t), fmt.Appendf(nil, "[%s]", body.Bytes()[1:])))
	counts, visitCount := map[string]int{}, 0
	require.NoError(t, operator.ScanAudit(newContext(t), time.Time{}, func(entries []audit.Entry) error {
		for _, entry := range entries {
			if entry.Actor == "dana" {
				counts[entry.Target]++
				visitCount++
			}
		}
		return nil
	}))
	assert.Equal(t, []int{entryCount, entryCount}, []int{len(counts), visitCount})
}

func TestRecoveryInACutOffSiteKeepsTheReplacedState(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{Options: serverconfig.Options{
		FaultInjection: &serverconfig.FaultInjection{SiteDelay: 5 * time.Millisecond},
	}})
	rangeCount := waitForStatus(t, cluster, isSettled).RangeCount
	north, west := cluster.Servers()[0], cluster.Servers()[2]
	changeGroups(t, west.Admin, directory.GroupChange{Name: "shared", Members: directory.NewMembers("ann", "bob")})
	isDelivered := func() bool {
		record, err := west.Admin.GetHandset(t.Context(), "bob")
		return err == nil && len(record.Groups) == 1
	}
	waitUntil(t, "the membership is delivered", isDelivered)
	require.NoError(t, west.Isolate(newContext(t)))
	// The plan's check would refuse, because this test reaches the other servers.
	plan := admin.Recovery{}
	for rangeID := range wire.RangeID(rangeCount) {
		plan.Ranges = append(plan.Ranges, drain.RangeRecovery{ID: rangeID})
	}
	_, err := west.Admin.ApplyRecovery(newContext(t), plan, nil)
	require.NoError(t, err)
	changeGroups(t, north.Admin, directory.GroupChange{Name: "shared", RemovedMembers: []string{"bob"}},
		directory.GroupChange{Name: "confirmed", Members: directory.NewMembers("cy")})
	require.NoError(t, west.Heal(newContext(t)))

	waitForStatus(t, cluster, func(clusterStatus status.Cluster) bool {
		namedCount := 0
		for _, conflict := range clusterStatus.Conflicts {
			namedCount += conflict.GroupCount
		}
		return isSettled(clusterStatus) && namedCount == 4 // Both servers name both groups.
	})
	waitUntil(t, "the removal is applied", func() bool {
		group, err := west.Admin.GetGroup(t.Context(), "shared")
		return err == nil && len(group.Members) == 1
	})
	assert.Equal(t, []string{"shared ann false 3"}, listMembers(t, west.Admin))

	var content bytes.Buffer
	_, err = backup.WriteReplaced(newContext(t), west.Admin, &content)
	require.NoError(t, err)
	waitUntil(t, "no conflict remains", func() bool {
		discarded, err := west.Admin.DiscardReplacedStates(t.Context())
		return err == nil && len(discarded) == 0
	})
	saved, err := backup.Open(bytes.NewReader(content.Bytes()), int64(content.Len()))
	require.NoError(t, err)
	_, err = saved.Restore(newContext(t), west.Admin, backup.RestoreOptions{Overwrites: true})
	require.NoError(t, err)
	assert.Equal(t, []string{"confirmed cy false 3", "shared ann false 3"}, listMembers(t, west.Admin))
}

func TestRangesThatContinueEmptyRefuseOnlyEarlierBackups(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 6})
	waitForStatus(t, cluster, isSettled)
	operator, north := cluster.Servers()[0].Admin, directory.GroupChange{Name: "north", Members: directory.NewMembers("ann")}
	changeGroups(t, operator, north)
	earlier := saveBackup(t, operator)
	_, err := backup.ContinueEmpty(newContext(t), operator, nil)
	require.ErrorContains(t, err, "no range awaits")
	tree, err := operator.ShowGroupTree(newContext(t), north.Name)
	require.NoError(t, err)
	exported, err := operator.ExportRange(newContext(t), tree.Range.ID)
	require.NoError(t, err)
	for _, voter := range tree.Range.Voters {
		cluster.GetServer(voter).Kill()
	}
	operator = cluster.ListRunningServers()[0].Admin
	recoverRanges(t, operator)
	require.ErrorContains(t, operator.ChangeGroup(newContext(t), north), "awaits its restore")
	manifest, err := backup.Write(newContext(t), operator, io.Discard)
	require.NoError(t, err)
	assert.Contains(t, manifest.PartialViews, "ranges await their restore")

	waitUntil(t, "the ranges continue empty", func() bool {
		ranges, err := backup.ContinueEmpty(t.Context(), operator, nil)
		return err == nil && slices.Contains(ranges, tree.Range.ID)
	})
	changeGroups(t, operator, north)
	_, err = earlier.Restore(newContext(t), operator, backup.RestoreOptions{Overwrites: true})
	require.ErrorContains(t, err, "started the range anew")
	require.NotContains(t, err.Error(), "incomplete")
	assert.Equal(t, http.StatusConflict, httpapi.GetStatus(operator.ImportRange(newContext(t), tree.Range.ID, exported)))
	_, err = saveBackup(t, operator).Restore(newContext(t), operator, backup.RestoreOptions{Overwrites: true})
	require.NoError(t, err)
}
