package operations_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/sim"
	"ringtalk/internal/testing/workload"
)

func TestServersStayReadyDuringChangesOfLeader(t *testing.T) {
	for _, action := range []workload.Action{sim.ActionRestart, workload.ActionKill} {
		f := startAuditFixture(t)
		f.RunFor(15 * time.Second)
		f.InjectServerFault(action, f.Servers[0]).EndAfter(3 * time.Second)
		failureCounts := map[string]int{}
		for range 5000 {
			f.RunFor(2 * time.Millisecond)
			for _, server := range f.Servers[1:] {
				if err := server.Node.Operations.CheckReadiness(); err != nil {
					failureCounts[err.Error()]++
				}
			}
		}
		assert.Empty(t, failureCounts, action)
	}
}
