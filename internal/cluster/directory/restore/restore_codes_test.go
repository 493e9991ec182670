package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/directorytest"
)

func TestRestoreAfterAnOlderBackupReturnsOnlyUnusedCodes(t *testing.T) {
	s := directorytest.StartSimulation(t, 1, 0)
	rangeID := wire.GroupID("north").Range(directorytest.SimulatedRangeCount)
	s.PutGroup("north")
	restoreOlder, codes := s.BackUpGroup("north"), map[string]string{}
	for _, name := range []string{"unused", "used", "replaced"} {
		codes[name] = s.IssueCode(directorytest.NameInRange(name, rangeID), "crew")
	}
	codes["dispatcher"] = s.IssueCode(directorytest.NameInRange("dispatcher", rangeID), "dispatcher")
	restoreLatest := s.BackUpGroup("north")
	s.IssueCode(directorytest.NameInRange("replaced", rangeID), "crew")
	_, err := s.RedeemCode(codes["used"], "first key")
	require.NoError(t, err)
	for _, restore := range []func(bool){restoreOlder, restoreOlder, restoreLatest} {
		restore(true)
		s.RunFor(10 * time.Second)
	}
	for _, name := range []string{"unused", "dispatcher", "used", "replaced"} {
		_, err := s.RedeemCode(codes[name], "second key")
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
			s := directorytest.StartSimulation(t, 1, 0)
			handset, expiresAt := directorytest.NameInRange("unit", directorytest.GetGroupRange("north")), s.WallClock().Add(time.Hour)
			applyChange := func(change *directory.HandsetChange) {
				if change != nil {
					change.Name = handset
					require.NoError(t, s.ChangeHandsets(*change))
				}
			}
			// A restore leaves the name's latest holder the role, the expiry and the state that it has.
			expectedRole, expectedState := test.successorRole, directory.StateEnrolled
			checkRestore := func(restore func(), change *directory.HandsetChange) {
				if applyChange(change); change != nil && change.Mode == directory.ModeRevoke {
					expectedState = directory.StateRevoked
				} else if change != nil {
					expectedRole = change.Role
				}
				restore()
				info, err := s.FetchHandset(handset)
				require.NoError(t, err)
				assert.Equal(t, []any{expectedRole, expectedState}, []any{info.Role, info.State})
				assert.Equal(t, expiresAt.UnixMilli(), info.ExpiresAt.UnixMilli())
			}
			s.EnrollHandset(handset, test.deletedRole)
			restoreOlder := backUpForRestore(s, "north", true)
			applyChange(&directory.HandsetChange{Mode: directory.ModeDelete})
			s.EnrollHandset(handset, test.successorRole)
			applyChange(&directory.HandsetChange{ExpiresAt: &expiresAt})
			restoreLatest := backUpForRestore(s, "north", true)
			checkRestore(restoreOlder, test.beforeRestores)
			checkRestore(restoreOlder, nil)
			checkRestore(restoreLatest, test.betweenRestores)
			assert.Equal(t, test.expectedRole, s.EnrollHandset(handset, "").Role.String())
		})
	}
}
