package quality

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/quality"
	"ringtalk/internal/base/wire"
)

func TestHistoryTableIsBoundedAndKeepsActiveHandsets(t *testing.T) {
	table, active := historyTable{current: map[wire.ID]*handsetHistory{}}, wire.HandsetID("active")
	for index := range 3 * historyGenerationSize {
		table.getOrCreate(wire.HandsetID(strconv.Itoa(index)))
		require.Equal(t, index == 0, table.getOrCreate(active).addInterval(1, quality.Counters{}))
	}
	require.LessOrEqual(t, len(table.current)+len(table.previous), 2*historyGenerationSize)
}
