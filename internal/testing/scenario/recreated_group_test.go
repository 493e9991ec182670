package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/handset"
)

func TestHoldEndsIfItsGroupIsCreatedAgainBetweenTwoRenewals(t *testing.T) {
	forEachGroupSize(t, func(t *testing.T, f *fixture) {
		first := f.startTalking(f.members[0])
		f.RunFor(time.Second)
		changes := []directory.GroupChange{
			{Name: f.group.Name, Mode: directory.ModeDelete},
			{Name: f.group.Name, Mode: directory.ModeCreate, Members: []directory.MemberSpec{{Name: f.members[0].Name()}}},
		}
		_, err := awaitCall(f, f.Servers[0].Call, func(done func(bool, error)) {
			f.Servers[0].Node.Directory.ChangeGroups("test", changes, func(outcomes []directory.Outcome) {
				done(true, directory.FindError(outcomes))
			})
		})
		require.NoError(t, err)
		f.requireWithin(time.Second, first.IsEnded)
		require.Equal(t, handset.ReasonRevoked, first.Reason)

		f.RunFor(2 * time.Second)
		second := f.startTalking(f.members[0])
		f.RunFor(3 * time.Second)
		require.False(t, second.IsEnded())
	})
}
