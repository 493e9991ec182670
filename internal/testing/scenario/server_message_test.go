package scenario

import (
	"testing"

	"ringtalk/internal/base/wire"

	"github.com/stretchr/testify/require"
)

// Servers trust each other's stamps, so only another group must be unaffected.
func FuzzStampedFrames(fuzzer *testing.F) {
	batch := &wire.FrameBatch{Group: wire.GroupID("south"), Token: 1, Frames: make([]wire.Frame, 3)}
	fuzzer.Add(batch.Append(make([]byte, 16)))
	fuzzer.Add([]byte{1})
	fuzzer.Fuzz(func(t *testing.T, message []byte) {
		f := startSmallGroup(t)
		_, err := f.CreateGroup("south", false, f.members)
		require.NoError(t, err)
		sender := f.Servers[0]
		for _, receiver := range f.Servers[1:] {
			sender.Call(func() { sender.Node.Overlay.GetSession(receiver.ID).Send(wire.KindStampedFrames, message) })
		}
		require.NoError(t, f.VerifyBurst(f.group))
	})
}
