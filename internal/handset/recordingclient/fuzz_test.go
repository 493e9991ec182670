package recordingclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

func FuzzRestoreUploads(f *testing.F) {
	saved, err := proto.Marshal(&wire.SavedUploads{Uploads: []*wire.SavedUpload{{
		Group: []byte("north"), Token: 1, Frames: [][]byte{[]byte("frame")}, IsFinal: true,
	}}})
	require.NoError(f, err)
	f.Add(saved)
	f.Fuzz(func(t *testing.T, state []byte) {
		restored := newFixture(t, Config{OnUploadEnded: func(UploadOutcome) {}})
		if err := restored.RestoreUploads(state); err != nil {
			require.ErrorContains(t, err, "saved bursts")
		}
		restored.advanceTime(time.Minute)
	})
}
