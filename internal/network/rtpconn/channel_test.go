package rtpconn

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"
)

// newTestChannel returns a channel, and the library's contexts of its peer.
func newTestChannel(t *testing.T) (channel *Channel, receiver, sender *srtp.Context) {
	keys := srtp.SessionKeys{
		LocalMasterKey: []byte("local master key"), LocalMasterSalt: []byte("a local salt"),
		RemoteMasterKey: []byte("other master key"), RemoteMasterSalt: []byte("another salt"),
	}
	channel, err := newChannel(keys)
	require.NoError(t, err)
	receiver, err = srtp.CreateContext(keys.LocalMasterKey, keys.LocalMasterSalt, srtp.ProtectionProfileAeadAes128Gcm)
	require.NoError(t, err)
	sender, err = srtp.CreateContext(keys.RemoteMasterKey, keys.RemoteMasterSalt, srtp.ProtectionProfileAeadAes128Gcm)
	require.NoError(t, err)
	return channel, receiver, sender
}

func sealWithLibrary(t *testing.T, sender *srtp.Context, source uint32, sequence uint16, payload []byte) []byte {
	plain, err := rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: sequence, SSRC: source}, Payload: payload}.Marshal()
	require.NoError(t, err)
	sealed, err := sender.EncryptRTP(nil, plain, nil)
	require.NoError(t, err)
	return sealed
}

func TestChannelInteroperatesWithTheLibraryAcrossRollovers(t *testing.T) {
	channel, receiver, sender := newTestChannel(t)
	for index := range 140_000 {
		payload := bytes.Repeat([]byte{byte(index)}, 1+index%20)
		opened, err := receiver.DecryptRTP(nil, channel.Seal(nil, payload), nil)
		if err != nil || !bytes.Equal(opened[rtpHeaderSize:], payload) {
			require.Failf(t, "the library has opened another payload", "index %d, error %v", index, err)
		}
		if index%7 == 0 {
			require.Equal(t, payload, channel.Open(sealWithLibrary(t, sender, 0xfedcba98, uint16(60_000+index), payload)))
		}
	}
}

func TestChannelOpensEachRecentPacketOfOneSourceOnce(t *testing.T) {
	const source = 5
	channel, _, sender := newTestChannel(t)
	payload := []byte("payload")
	var packets [][]byte
	for offset := range uint16(100) {
		packets = append(packets, sealWithLibrary(t, sender, source, 65_500+offset, payload))
	}
	open := func(index int) []byte { return channel.Open(slices.Clone(packets[index])) }
	for _, index := range []int{1, 0, 99, 100 - replayWindowSize, 50} {
		for offset := range packets[index] {
			altered := slices.Clone(packets[index])
			altered[offset] ^= 1
			require.Nil(t, channel.Open(altered))
			require.Nil(t, channel.Open(altered[:offset]))
		}
		require.Equal(t, payload, open(index))
		require.Nil(t, open(index))
	}
	require.Nil(t, open(99-replayWindowSize))
	require.Nil(t, channel.Open(sealWithLibrary(t, sender, source+1, 64, payload)))
}
