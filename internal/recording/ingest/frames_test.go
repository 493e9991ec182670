package ingest

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestFrameBufferKeepsTheFirstVersionOfEachFrame(t *testing.T) {
	random, pool := rand.New(rand.NewPCG(1, 2)), &bufferPool{}
	for range 200 {
		buffer := frameBuffer{pool: pool}
		var expected [][]byte
		var sealed, sealedCopy []byte
		for range 30 {
			first, frames := random.IntN(60), make([][]byte, 1+random.IntN(4))
			expected = append(expected, make([][]byte, max(first+len(frames)-len(expected), 0))...)
			for index := range frames {
				if frames[index] = bytes.Repeat([]byte{byte(random.Int())}, random.IntN(200)); expected[first+index] == nil {
					expected[first+index] = frames[index]
				}
			}
			require.True(t, buffer.addFrames(uint32(first), frames))
			require.Equal(t, sealedCopy, sealed, "sealed audio has changed")
			if random.IntN(10) == 0 {
				sealed = buffer.acquireAudio()
				sealedCopy = bytes.Clone(sealed)
			}
		}
		adopted := frameBuffer{pool: pool}
		require.NoError(t, adopted.addAudio(buffer.acquireAudio()))
		actual, err := wire.ParseAudio(adopted.audio)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		missingCount := uint32(0)
		for _, run := range adopted.listMissing(0, adopted.frameCount, 100) {
			require.Equal(t, make([][]byte, run.End-run.First), expected[run.First:run.End])
			missingCount += run.End - run.First
		}
		require.EqualValues(t, len(expected), buffer.presentCount+missingCount)
	}
}

func TestBurstThatNobodyFetchesAllocatesNoAudio(t *testing.T) {
	pool, frames := &bufferPool{}, [][]byte{make([]byte, 60), make([]byte, 60), make([]byte, 60)}
	require.Zero(t, testing.AllocsPerRun(20, func() {
		buffer := frameBuffer{pool: pool}
		for batch := range uint32(200) {
			buffer.addFrames(3*batch, frames)
		}
		buffer.releaseAudio(buffer.acquireAudio())
		buffer.release()
	}))
}

func TestAcquiredAudioIsNotReused(t *testing.T) {
	buffer := frameBuffer{pool: &bufferPool{}}
	buffer.addFrames(0, [][]byte{{1}})
	outdated := buffer.acquireAudio()
	buffer.addFrames(1, [][]byte{{2}})
	acquired := buffer.acquireAudio()
	buffer.releaseAudio(outdated)
	buffer.release()
	buffer.addFrames(0, [][]byte{{3}, {4}})
	require.Equal(t, []byte{2, 1, 2, 2}, acquired)
}
