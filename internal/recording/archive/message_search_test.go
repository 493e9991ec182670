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

func TestSearchFindsBurstsThatWereStoredWithoutTheirScopes(t *testing.T) {
	volume := openVolume(t, DiskConfig{Directory: t.TempDir()})
	archive := New(volume)
	var writes []*Write
	for token := range uint64(migrationPageSize + 2) {
		writes = append(writes, newWrite("north", "alice", token+1))
		writes[token].Record.Info.StartedAtMs = 3000
	}
	message, empty := writes[migrationPageSize], writes[migrationPageSize+1]
	message.Record.Info.CapturedAtMs = 1200
	info := empty.Record.Info
	info.StartedAtMs, info.FrameCount, info.PresentFrameCount, info.IsFinal, empty.Audio = 1500, 0, 0, false, nil
	require.NoError(t, archive.Apply(writes))
	// Protocol version 4 writes the same keys, except these.
	messageScope, emptyScope := buildMessageScope("north", ""), buildEmptyScope("north", "")
	require.NoError(t, volume.Commit([]Change{
		{Key: buildKey(searchPrefix, messageScope[:], GetPosition(message.Record.Info))},
		{Key: buildKey(searchPrefix, emptyScope[:], GetPosition(info))},
	}))

	search := newSearch("north", "", 10)
	search.FromMs, search.Before = 1000, EncodePosition(2001, wire.ID{}, 0)
	search.CapturedToMs, search.MessagesBefore = 2000, EncodePosition(math.MaxInt64, wire.ID{}, 0)
	for step := range 3 {
		bursts, _, err := archive.Search(search, 0)
		require.NoError(t, err)
		require.Len(t, bursts, 1)
		assert.Equal(t, message.Record.Info.Token, bursts[0].Token)
		isFinished, err := archive.AddMissingScopes()
		require.NoError(t, err)
		require.Equal(t, step > 0, isFinished)
	}
	bursts, err := archive.ListEmptyBursts(search, nil, 10, 0)
	require.NoError(t, err)
	require.Len(t, bursts, 1)
	assert.Equal(t, info.Token, bursts[0].Token)

	upload := newWrite("north", "alice", info.Token)
	upload.Record.Info.StartedAtMs = info.StartedAtMs
	requireWrite(t, archive, upload)
	bursts, err = archive.ListEmptyBursts(search, nil, 10, 0)
	require.NoError(t, err)
	assert.Empty(t, bursts)
}
