package protocol

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsEachFormOfInteger(t *testing.T) {
	for expected, encoded := range map[uint32][]byte{
		0x7f: {0x7f}, 0x3fff: {0xbf, 0xff}, 0x1f0102: {0xdf, 1, 2}, 0xf010203: {0xef, 1, 2, 3}, 0xff010203: {0xf0, 0xff, 1, 2, 3},
	} {
		for _, input := range [][]byte{encoded, appendInteger(nil, expected)} {
			actual, rest := readInteger(append(input, 9))
			require.Equal(t, expected, actual)
			require.Equal(t, []byte{9}, rest)
			_, rest = readInteger(input[:len(input)-1])
			require.Nil(t, rest)
		}
	}
}

func FuzzReadMessage(f *testing.F) {
	f.Add(AppendVoice(nil, Voice{Sequence: 20000, Opus: []byte{0xf8, 1}, IsLast: true}))
	f.Add(AppendVoice(nil, Voice{Target: 31, Opus: []byte{}}))
	f.Add(AppendMessage(nil, &Authenticate{Username: new("ann")}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		message, _ := ReadMessage(bytes.NewReader(stream))
		datagram, _ := message.(Datagram)
		if voice, err := datagram.ParseVoice(false); err == nil {
			parsed, err := Datagram(AppendVoice(nil, voice)[headerSize:]).ParseVoice(false)
			require.NoError(t, err)
			require.Equal(t, voice, parsed)
		}
	})
}
