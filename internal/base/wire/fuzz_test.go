package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseLinkProbe(f *testing.F) {
	probe := NewLinkProbe(GroupID("north"), 7)
	f.Add(probe[:])
	f.Fuzz(func(t *testing.T, message []byte) {
		if parsed, err := ParseLinkProbe(message); err == nil {
			var group ID
			copy(group[:], message)
			require.Equal(t, parsed, NewLinkProbe(group, parsed.Sequence()))
		}
	})
}

func FuzzParseAudio(f *testing.F) {
	f.Add(AppendAudioFrame(AppendAudioFrame(nil, nil), []byte("frame")))
	f.Fuzz(func(t *testing.T, audio []byte) {
		frames, _ := ParseAudio(audio)
		var encoded []byte
		for _, frame := range frames {
			encoded = AppendAudioFrame(encoded, frame)
		}
		reparsed, err := ParseAudio(encoded)
		require.NoError(t, err)
		require.Equal(t, frames, reparsed)
	})
}
