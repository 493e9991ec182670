package operations_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestAuditLogSurvivesTheReplacementOfEachDiskAsSoonAsAllServersAreReady(t *testing.T) {
	const entryCount = 2000
	cluster, err := sim.NewCluster(sim.Config{Seed: 1, ServerCount: 3, RangeCount: 1, SiteDelay: 15 * time.Millisecond})
	require.NoError(t, err)
	f, first := auditFixture{cluster, t}, cluster.Servers[0]
	first.Call(func() {
		for index := range entryCount {
			first.Node.Directory.RecordAudit(audit.Entry{Target: fmt.Sprint(index), Detail: strings.Repeat("x", 5000)})
		}
	})
	f.RunFor(time.Minute)
	for _, server := range f.Servers {
		f.InjectServerFault(workload.ActionWipe, server).End()
		isUnready := func(server *sim.Server) bool { return !server.Node.IsReady() }
		require.True(t, f.WaitUntil(func() bool { return !slices.ContainsFunc(f.Servers, isUnready) }, time.Minute))
	}
	assert.Equal(t, entryCount, len(f.listDetails(audit.Filter{})))
}
