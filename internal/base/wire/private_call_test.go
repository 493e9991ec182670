package wire

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachPairOfHandsetsHasItsOwnCall(t *testing.T) {
	long := strings.Repeat("n", 127)
	names := []string{"a", "b", "a~b", "b~c", "c", long + "1", long + "2", "_" + HandsetID("a~b").String()}
	groups := map[ID]bool{}
	for index, first := range names {
		for _, second := range names[:index] {
			group := FormatCallGroup(first, second)
			require.Equal(t, group, FormatCallGroup(second, first))
			require.LessOrEqual(t, len(group), 128)
			require.True(t, GroupID(group).IsCall())
			require.False(t, groups[GroupID(group)], group)
			groups[GroupID(group)] = true
			for _, name := range names {
				require.Equal(t, name == first || name == second, IsCallMember(group, name), "%s in %s", name, group)
			}
		}
	}
}
