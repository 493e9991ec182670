package mumble

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func createByteSequence(length int) []byte {
	sequence := make([]byte, length)
	for index := range sequence {
		sequence[index] = byte(index)
	}
	return sequence
}

func createCipher(t *testing.T) *datagramCipher {
	created, err := newDatagramCipher(createByteSequence(16), createByteSequence(16))
	require.NoError(t, err)
	return created
}

func TestOCB2KnownAnswer(t *testing.T) {
	encrypter, text := createCipher(t), createByteSequence(40)
	tag := encrypter.transformText(text, encrypter.nonce, true)
	require.Equal(t, "9db0cdf880f73e3e10d4eb3217766688", hex.EncodeToString(tag[:]))
	require.Equal(t, tag, encrypter.transformText(text, encrypter.nonce, false))
	require.Equal(t, createByteSequence(40), text)
}

func TestDatagramsSurviveLossAndRejectReplay(t *testing.T) {
	encrypter, decrypter := createCipher(t), createCipher(t)
	for length := 1; length < 300; length++ {
		encrypter.sealDatagram([]byte("lost"))
		datagram := encrypter.sealDatagram(createByteSequence(length))
		plaintext, isAuthentic := decrypter.openDatagram(append([]byte(nil), datagram...))
		require.True(t, isAuthentic)
		require.Equal(t, createByteSequence(length), plaintext)
		_, isAuthentic = decrypter.openDatagram(datagram)
		require.False(t, isAuthentic)
	}
}

func FuzzParsers(f *testing.F) {
	for _, value := range []uint32{0, 127, 128, 1 << 14, 1<<32 - 1} {
		f.Add(value, []byte{packetOpus, 1, 2, 1, 9})
	}
	f.Fuzz(func(t *testing.T, value uint32, data []byte) {
		parseVoicePacket(data)
		parseByteFields(data)
		fromServer := append(appendVarint([]byte{packetOpus}, value), encodeVoicePacket(value, data)[1:]...)
		payload, isValid := parseVoicePacket(fromServer)
		require.True(t, isValid)
		require.Equal(t, string(data), string(payload))
	})
}
