package sip

import (
	"testing"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/gateway/sip/mcptt"
)

// countTonePackets returns the number of packets in the next run of audio other than silence.
func (c *caller) countTonePackets() (packetCount int) {
	c.t.Helper()
	receiveMatch(c.t, c.audio.datagrams, func(datagram []byte) bool {
		var packet rtp.Packet
		require.NoError(c.t, packet.Unmarshal(datagram))
		isSilence := string(packet.Payload) == "\xf8\xff\xfe"
		if !isSilence {
			packetCount++
		}
		return isSilence && packetCount > 0
	})
	return packetCount
}

func TestCallerHearsThatItsSpeechInAnOutageIsNeitherLiveNorStored(t *testing.T) {
	const notLivePacketCount, notStoredPacketCount = 15, 27
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	for _, server := range network.cluster.Servers() {
		server.Kill()
	}
	console.sendFrames(createFrames("console", 20))
	console.sendFloorMessage(mcptt.FloorRelease)
	require.Equal(t, notLivePacketCount, console.countTonePackets())
	require.Equal(t, notStoredPacketCount, console.countTonePackets())
}
