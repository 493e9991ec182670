package recordingclient

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestDamagedStateKeepsExactlyItsIntactBursts(t *testing.T) {
	var state []byte
	f := newFixture(t, Config{Save: func(saved []byte) { state = saved }})
	for token := uint64(1); token <= 3; token++ {
		f.newUpload("north", token, nil, 0, [][]byte{fmt.Append(nil, "frame", token)}).start()
	}
	f.advanceTime(5 * time.Second)
	f.RepeatSave()
	for name, damaged := range map[string][]byte{
		"truncated": state[:len(state)-1], "altered": bytes.Replace(state, []byte("frame3"), []byte("frame7"), 1),
	} {
		restored := newFixture(t, Config{})
		require.ErrorContains(t, restored.RestoreUploads(damaged), "saved bursts", name)
		require.Len(t, restored.uploads, 2, name)
		require.Equal(t, []byte("frame2"), restored.uploads[1].getFrame(0), name)
	}
	require.NoError(t, newFixture(t, Config{}).RestoreUploads(state))
}

func TestRestoredBurstIncludesTheBacklogOfItsHold(t *testing.T) {
	var state []byte
	f := newFixture(t, Config{Save: func(saved []byte) { state = saved }})
	var frames [][]byte
	for index := range 100 {
		frames = append(frames, fmt.Append(nil, "frame", index))
	}
	group := wire.GroupID("north")
	f.StartHold("north", 1, nil, 0)
	f.SetBacklog(group, frames[:5])
	require.Nil(t, state, "jitter causes no write")
	f.SetBacklog(group, frames[:50])
	require.NotNil(t, state)
	f.SetBacklog(group, frames)
	for _, frame := range frames[:10] {
		f.AddFrame(group, frame)
	}
	f.advanceTime(2 * saveInterval)

	restored := newFixture(t, Config{})
	require.NoError(t, restored.RestoreUploads(state))
	require.Equal(t, frames, restored.uploads[0].encode().Frames)
}

func TestUploadLimitRefusesTheNewBurstAndKeepsTheOld(t *testing.T) {
	var outcomes []UploadOutcome
	f := newFixture(t, Config{OnUploadEnded: func(outcome UploadOutcome) { outcomes = append(outcomes, outcome) }})
	for token := uint64(1); token <= maxUploadCount+1; token++ {
		f.Upload("north", token, nil, 0, [][]byte{{1}})
	}
	require.Equal(t, []UploadOutcome{{Group: "north", Token: maxUploadCount + 1, FrameCount: 1, Reason: ReasonOffline}}, outcomes)
	require.Len(t, f.uploads, maxUploadCount)
}
