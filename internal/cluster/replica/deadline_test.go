package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommandIsNotAppliedAfterItsCallHasFailed(t *testing.T) {
	c, leader, caller, other := startRange(t)
	c.mustStore(caller, 0)
	c.partitionServer(caller, leader, other)
	// The transport retransmits a fragmented message for longer than RequestTimeout.
	command := append(c.history.createCommand(), make([]byte, 1500)...)
	_, err := c.runCall(caller, func(o *outcome) { caller.Store(0, testModule, command, o.setResult) })
	require.ErrorIs(t, err, ErrNoQuorum)

	confirmedCount := c.mustStore(other, 0)
	c.network.Heal()
	c.network.RunFor(15 * time.Second)
	require.Equal(t, confirmedCount, c.mustFetch(other, 0))
}
