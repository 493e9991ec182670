package revocation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
	"ringtalk/internal/testing/knownissue"
)

// After a restore of range 0, a server accepts no other server's messages until it has received the whole list.
func TestNewCrewsOfAReplacementOverlayDoNotLengthenTheRevocationList(t *testing.T) {
	const crewCount = 500
	s := directorytest.StartSimulation(t, 1, 0)
	s.MarkOverlayReplaced()
	var changes []directory.HandsetChange
	for index := range crewCount {
		changes = append(changes, directory.HandsetChange{Name: fmt.Sprint("crew-", index)})
	}
	require.NoError(t, s.ChangeHandsets(changes...))
	s.RunFor(2 * time.Second)
	byteCount := len(s.Servers[0].Node.Directory.ExportRevocations())
	knownissue.ExpectFailure(t, "fix-183", func(t knownissue.T) { assert.Less(t, byteCount, crewCount) })
}
