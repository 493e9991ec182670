package recordingclient

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
