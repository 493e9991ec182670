package directory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeliveryIsBoundedAndKeepsAVersionTogether(t *testing.T) {
	f := newStateFixture()
	for index := range 200 {
		f.changeGroup(t, GroupChange{Name: fmt.Sprint("group-", index), Members: NewMembers("ann", "bob", "cy")})
	}
	var counts []int
	for queue := f.outbox[0]; queue.hasUndeliveredEntries(); {
		changes, version := queue.appendUndelivered(nil, maxDeliveryEntries)
		counts, queue.deliveredVersion = append(counts, len(changes)), version
	}
	require.Equal(t, []int{252, 252, 96}, counts)
}
