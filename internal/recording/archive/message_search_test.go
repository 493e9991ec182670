package archive

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestSearchFindsAVoiceMessageByItsCapture(t *testing.T) {
	archive := New(openVolume(t, DiskConfig{Directory: t.TempDir()}))
	// The period is 1000 through 2000.
	for index, times := range [][2]int64{{1500, 0}, {3000, 0}, {3001, 1200}, {3002, 2500}, {3003, 900}} {
		write := newWrite("north", "alice", uint64(index+1))
		write.Record.Info.StartedAtMs, write.Record.Info.CapturedAtMs = times[0], times[1]
		requireWrite(t, archive, write)
	}
	search := newSearch("north", "", 10)
	search.FromMs, search.Before = 1000, EncodePosition(2001, wire.ID{}, 0)
	search.CapturedToMs, search.MessagesBefore = 2000, EncodePosition(math.MaxInt64, wire.ID{}, 0)
	bursts, _, err := archive.Search(search, 0)
	require.NoError(t, err)
	require.Len(t, bursts, 2)
	assert.Equal(t, []uint64{3, 1}, []uint64{bursts[0].Token, bursts[1].Token})
}
