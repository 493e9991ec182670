package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestRestoreAfterAnOlderBackupReturnsOnlyUnusedCodes(t *testing.T) {
	s := startSimulation(t, 1, 0)
	rangeID := wire.GroupID("north").Range(simulatedRangeCount)
	s.putGroup("north")
	restoreOlder, codes := s.backUpGroup("north"), map[string]string{}
	for _, name := range []string{"unused", "used", "replaced"} {
		codes[name] = s.issueCode(nameInRange(name, rangeID), "crew")
	}
	codes["dispatcher"] = s.issueCode(nameInRange("dispatcher", rangeID), "dispatcher")
	restoreLatest := s.backUpGroup("north")
	s.issueCode(nameInRange("replaced", rangeID), "crew")
	_, err := s.redeemCode(codes["used"], "first key")
	require.NoError(t, err)
	for _, restore := range []func(bool){restoreOlder, restoreOlder, restoreLatest} {
		restore(true)
		s.RunFor(10 * time.Second)
	}
	for _, name := range []string{"unused", "dispatcher", "used", "replaced"} {
		_, err := s.redeemCode(codes[name], "second key")
		assert.Equal(t, name == "unused" || name == "dispatcher", err == nil, "%s: %v", name, err)
	}
}
