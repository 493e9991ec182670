package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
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

func TestRestoresKeepThePrivilegesOfAReusedName(t *testing.T) {
	for name, test := range map[string]struct {
		deletedRole, successorRole, expectedRole string
		beforeRestores, betweenRestores          *directory.HandsetChange
	}{
		"lower role":      {"dispatcher", "crew", "crew", nil, nil},
		"higher role":     {"crew", "dispatcher", "dispatcher", nil, nil},
		"demoted before":  {"operator", "dispatcher", "crew", &directory.HandsetChange{Role: "crew"}, nil},
		"demoted between": {"crew", "dispatcher", "crew", nil, &directory.HandsetChange{Role: "crew"}},
		"revoked between": {"dispatcher", "crew", "crew", nil, &directory.HandsetChange{Mode: directory.ModeRevoke}},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, 1, 0)
			handset, expiresAt := nameInRange("unit", getGroupRange("north")), s.WallClock().Add(time.Hour)
			applyChange := func(change *directory.HandsetChange) {
				if change != nil {
					change.Name = handset
					require.NoError(t, s.changeHandsets(*change))
				}
			}
			checkRestore := func(restore func(), expectedRole string) {
				restore()
				info, err := s.fetchHandset(handset)
				require.NoError(t, err)
				assert.Equal(t, expectedRole, info.Role)
				assert.Equal(t, expiresAt.UnixMilli(), info.ExpiresAt.UnixMilli())
				assert.Equal(t, directory.StateRevoked, info.State)
			}
			s.enrollHandset(handset, test.deletedRole)
			restoreOlder := s.backUpForRestore("north", true)
			applyChange(&directory.HandsetChange{Mode: directory.ModeDelete})
			s.enrollHandset(handset, test.successorRole)
			applyChange(&directory.HandsetChange{ExpiresAt: &expiresAt})
			restoreLatest := s.backUpForRestore("north", true)
			applyChange(test.beforeRestores)
			checkRestore(restoreOlder, "crew")
			checkRestore(restoreOlder, "crew")
			applyChange(test.betweenRestores)
			checkRestore(restoreLatest, test.expectedRole)
			assert.Equal(t, test.expectedRole, s.enrollHandset(handset, "").Role.String())
		})
	}
}
