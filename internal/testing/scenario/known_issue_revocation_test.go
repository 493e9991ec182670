package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/sim"
)

func TestNoGrantFollowsAnUnconfirmedRevocationBeyondAPartition(t *testing.T) {
	f, _, revokeHandset := separateGroupFromRevocations(t)
	require.ErrorContains(t, revokeHandset(), "is revoked on the reachable servers")
	f.RunFor(5 * time.Second)
	press := f.members[0].PressButton(f.group, sim.PressConfig{Duration: time.Second})
	f.RunFor(5 * time.Second)
	knownissue.ExpectFailure(t, "K31", func(t knownissue.T) { assert.False(t, press.IsGranted()) })
}
