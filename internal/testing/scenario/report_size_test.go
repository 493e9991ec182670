package scenario

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/testing/sim"
)

func TestSizeOfAReportDoesNotGrowWithTheActivityOfItsGroup(t *testing.T) {
	f := startRecordedGroup(t, sim.Config{ServerCount: 3, Acceleration: sim.Acceleration{StubsCryptography: true}})
	for range 150 {
		for _, member := range f.members {
			member.Call(func() {
				member.Core.Leave(f.group.Name)
				require.NoError(t, member.Core.Join(f.group.Name))
			})
		}
		f.RunFor(5 * time.Second)
	}
	totalSize, maxSize := 0, 0
	for _, server := range f.Servers {
		selection := archive.Selection{Group: wire.GroupID(f.group.Name), MaxCount: math.MaxInt, MaxBytes: math.MaxInt}
		records, _, err := archive.New(server.Recordings).ListRecords(selection)
		require.NoError(t, err)
		for _, record := range records {
			totalSize, maxSize = totalSize+len(record.Report.Receipts), max(maxSize, len(record.Report.Receipts))
		}
	}
	require.Greater(t, totalSize, 200<<10)
	assert.Less(t, maxSize, len(f.Servers)*9<<10)
}
