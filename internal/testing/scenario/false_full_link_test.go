package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/network/netem"
	"ringtalk/internal/testing/sim"
)

// The listeners of a server that reports a full link request no repair during a silence, so a run of losses is a gap.
func TestLightLossAfterARestartDoesNotCountAsAFullLink(t *testing.T) {
	f := startGroupOnLinks(t, sim.Config{ServerCount: 3, HandsetLink: wideAreaLink}, 450)
	server := f.ListReplicas(f.group)[1]
	server.SetLink(netem.Profile{LossPercent: 7})
	f.startTalking(f.members[0])
	f.InjectServerFault(sim.ActionRestart, server).EndAfter(4 * time.Second)
	f.RunFor(4100 * time.Millisecond)
	isLinkFull := f.WaitUntil(server.Node.Admission.IsLinkFull, 8*time.Second)
	assert.False(t, isLinkFull)
}
