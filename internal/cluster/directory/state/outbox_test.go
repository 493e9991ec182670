package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

func TestDeliveryIsBoundedAndKeepsAVersionTogether(t *testing.T) {
	f := newStateFixture()
	for index := range 200 {
		f.changeGroup(t, directory.GroupChange{Name: fmt.Sprint("group-", index), Members: directory.NewMembers("ann", "bob", "cy")})
	}
	var counts []int
	for queue := f.Outbox[0]; queue.HasUndeliveredEntries(); {
		changes, version := queue.AppendUndelivered(nil, MaxDeliveryEntries)
		counts, queue.DeliveredVersion = append(counts, len(changes)), version
	}
	require.Equal(t, []int{252, 252, 96}, counts)
}
