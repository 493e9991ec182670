package overlay

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"ringtalk/internal/testing/knownissue"
)

func TestLateWitnessCancelsAResumedDrainAfterAnotherRestart(t *testing.T) {
	ring, server, stale := cancelDrainWithStalePeer(t)
	crashWithStoredTable(ring.servers[:2]...)
	ring.bootInOrder(stale, server)
	crashWithStoredTable(server)
	ring.bootInOrder(server, ring.servers[0], ring.servers[1])
	state := server.Self().State
	knownissue.ExpectFailure(t, "fix-127", func(t knownissue.T) { assert.Equal(t, StateActive, state) })
}
