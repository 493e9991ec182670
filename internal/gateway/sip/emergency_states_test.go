package sip

import (
	"slices"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/pion/opus"
	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/audio"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/server/admin"
)

// waitForNote waits for frequency in Hz to last for segmentCount segments of a tone, which another may precede at once.
func (c *caller) waitForNote(frequency, segmentCount int) {
	c.t.Helper()
	const packetsPerSegment, blurredCount = 3, 2
	codec, packetCount := audio.NewCodec(opus.BandwidthNarrowband), 0
	receiveMatch(c.t, c.audio.datagrams, func(datagram []byte) bool {
		var packet rtp.Packet
		require.NoError(c.t, packet.Unmarshal(datagram))
		samples, periodCount := codec.DecodePacket(packet.Payload), 0
		for index := 1; index < len(samples); index++ {
			if samples[index-1] < 0 && samples[index] >= 0 {
				periodCount++
			}
		}
		expected := frequency / int(time.Second/client.FrameDuration)
		if packetCount++; periodCount < expected-1 || periodCount > expected+1 {
			packetCount = 0
		}
		return packetCount >= segmentCount*packetsPerSegment-blurredCount
	})
}

func (c *caller) waitForStoredTone() { c.t.Helper(); c.waitForNote(700, 3) }

func (c *caller) waitForAcknowledgedTone() { c.t.Helper(); c.waitForNote(1400, 4) }

func (n *network) setPaused(t *testing.T, servers []*localcluster.Server, isPaused bool) {
	for _, server := range servers {
		if isPaused {
			require.NoError(t, server.Pause())
		} else {
			require.NoError(t, server.Resume())
		}
	}
}

func TestEmergencyIsRaisedFollowedAndWithdrawnInEachState(t *testing.T) {
	// Each function raises the alarm, and returns with all servers running. group is that of the alarm, and talkGroup that
	// of the caller's further speech.
	for name, raiseAlarm := range map[string]func(*testing.T, *network) (console *caller, group, talkGroup string){
		"starting": func(t *testing.T, n *network) (*caller, string, string) {
			n.setPaused(t, n.cluster.Servers(), true)
			console := connectCaller(t, n.gateway, "*9north")
			console.waitForTone()
			n.setPaused(t, n.cluster.Servers(), false)
			return console, testGroup, testGroup
		},
		"offline": func(t *testing.T, n *network) (*caller, string, string) {
			console := connectCaller(t, n.gateway, testGroup)
			n.setPaused(t, n.cluster.Servers(), true)
			console.requestEmergency()
			console.waitForFloorMessage(mcptt.FloorDeny)
			n.setPaused(t, n.cluster.Servers(), false)
			return console, testGroup, testGroup
		},
		"in fallback": func(t *testing.T, n *network) (*caller, string, string) {
			console := connectCaller(t, n.gateway, testGroup)
			group := n.pauseOtherSites(t)
			require.Equal(t, countPackets(floorproxy.ToneFallback), console.countTonePackets())
			console.requestEmergency()
			console.waitForFloorMessage(mcptt.FloorGranted)
			console.sendFloorMessage(mcptt.FloorRelease)
			console.waitForStoredTone()
			n.setPaused(t, n.cluster.Servers()[1:], false)
			return console, group, ""
		},
		"redial after fallback": func(t *testing.T, n *network) (*caller, string, string) {
			console := connectCaller(t, n.gateway, testGroup)
			group := n.pauseOtherSites(t)
			require.Equal(t, countPackets(floorproxy.ToneFallback), console.countTonePackets())
			console.sendRequest(sip.INFO, "Signal=9")
			console.sendRequest(sip.BYE, "")
			n.setPaused(t, n.cluster.Servers()[1:], false)
			return connectCaller(t, n.gateway, testGroup), group, ""
		},
		"in an incident": func(t *testing.T, n *network) (*caller, string, string) {
			console := connectCaller(t, n.gateway, testGroup)
			n.openIncident(t)
			console.sendRequest(sip.BYE, "")
			return connectCaller(t, n.gateway, "*9north"), testGroup, testGroup
		},
		"redial in an incident": func(t *testing.T, n *network) (*caller, string, string) {
			console := connectCaller(t, n.gateway, testGroup)
			n.openIncident(t)
			console.sendRequest(sip.INFO, "Signal=9")
			n.waitForAlarm(t, testIncident, false)
			console.sendRequest(sip.BYE, "")
			return connectCaller(t, n.gateway, testGroup), testIncident, testIncident
		},
		"redial without a BYE": func(t *testing.T, n *network) (*caller, string, string) {
			n.addReceiveOnlyGroup(t)
			connectCaller(t, n.gateway, "*9allcall")
			n.waitForAlarm(t, testGroup, false)
			console := connectCaller(t, n.gateway, "*9allcall")
			require.Eventually(t, func() bool { return n.waitForAlarm(t, testGroup, false).Sequence == 3 }, testTimeout, client.FrameDuration)
			return console, testGroup, testGroup
		},
		"receive-only": func(t *testing.T, n *network) (*caller, string, string) {
			n.addReceiveOnlyGroup(t)
			return connectCaller(t, n.gateway, "*9allcall"), testGroup, testGroup
		},
	} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t, followIncidents)
			console, group, talkGroup := raiseAlarm(t, network)
			raised := network.waitForAlarm(t, group, false)
			if !wire.GroupID(group).IsFallbackGroup() {
				console.waitForStoredTone()
				console.requestFloorUntilGranted()
				frames := createFrames("emergency", 10)
				console.sendFrames(frames)
				console.sendFloorMessage(mcptt.FloorRelease)
				requireStoredInGroup(t, network, talkGroup, frames[:5])
			}
			reference := admin.AlarmReference{Handset: testUser, ID: raised.ID, Sequence: raised.Sequence}
			require.Eventually(t, func() bool {
				_, err := network.cluster.Servers()[0].Admin.AcknowledgeAlarm(t.Context(), reference)
				return err == nil
			}, testTimeout, client.FrameDuration)
			console.waitForAcknowledgedTone()
			require.Equal(t, sip.StatusOK, console.sendRequest(sip.INFO, "Signal=0").StatusCode)
			network.waitForAlarm(t, group, true)
		})
	}
}

// requestFloorUntilGranted repeats a request that is denied, as it is during the elections after an outage.
func (c *caller) requestFloorUntilGranted() {
	c.t.Helper()
	c.sendFloorMessage(mcptt.FloorRequest)
	receiveMatch(c.t, c.control.datagrams, func(datagram []byte) bool {
		messages, err := mcptt.ParseMessages(datagram)
		if require.NoError(c.t, err); messages[0].Type == mcptt.FloorDeny {
			c.sendFloorMessage(mcptt.FloorRequest)
		}
		return messages[0].Type == mcptt.FloorGranted
	})
}

func TestEmergencySpeechThatAReceiveOnlyGroupRefusesIsSentInAnother(t *testing.T) {
	network := startNetworkWithAllCall(t)
	frames := createFrames("emergency", 20)
	connectCaller(t, network.gateway, "*9south") // Its alarm keeps the handset connected.
	account := network.gateway.handsets[testUser]
	require.NoError(t, account.useHandset(func(handset *client.Handset) error {
		alarms := handset.OwnAlarms()
		burst := floorproxy.Burst{Frames: slices.Clone(frames), Priority: client.PriorityEmergency, AlarmID: alarms[0].ID}
		account.queuedSpeech["allcall"] = []floorproxy.Burst{burst}
		return nil
	}))
	requireStored(t, network, frames)
}
