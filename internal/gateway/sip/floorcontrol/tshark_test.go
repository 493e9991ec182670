package floorcontrol

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
)

// decodeWithTshark returns Wireshark's dissection of each message.
func decodeWithTshark(t *testing.T, messages []mcptt.Message) []string {
	for _, program := range []string{"tshark", "text2pcap"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed (Debian package tshark)", program)
		}
	}
	var hexDump strings.Builder
	for _, message := range messages {
		datagram, err := message.Marshal()
		require.NoError(t, err)
		fmt.Fprintf(&hexDump, "000000 % x\n", datagram)
	}
	capturePath := filepath.Join(t.TempDir(), "floor.pcap")
	converter := exec.Command("text2pcap", "-u", "20001,4002", "-", capturePath)
	converter.Stdin = strings.NewReader(hexDump.String())
	require.NoError(t, converter.Run())
	output, err := exec.Command("tshark", "-n", "-r", capturePath, "-d", "udp.port==4002,rtcp", "-O", "rtcp").Output()
	require.NoError(t, err)
	return regexp.MustCompile(`(?m)^Frame \d+:`).Split(string(output), -1)[1:]
}

func TestTsharkDecodesEveryMessageWithoutWarnings(t *testing.T) {
	f := newFixture(consoleSession)
	f.HandleEvent(otherBurst)
	f.receiveMessage(mcptt.FloorRequest)
	f.reportPress(client.EventQueued, "")
	f.reportPress(client.EventGranted, "")
	f.HandleMessage(mcptt.Message{Type: mcptt.FloorRelease, RequiresAcknowledgement: true})
	f.reportPress(client.EventFloorEnded, client.ReasonReleased)
	f.messages.NotifyGranted(client.PriorityEmergency, 30*time.Second)
	expected := []string{
		"Floor Taken.*Identity: crew-7.*Sequence Number: 1.*Normal call",
		"Floor Queue Position Info.*Queue Position Info: 2",
		"Floor Granted.*Duration: 60",
		"Floor Ack.*controlling.*Floor Release",
		"Floor Idle.*Sequence Number: 2",
		"Floor Granted.*Duration: 30.*Priority: 255.*Emergency call",
	}
	for reason, cause := range map[client.Reason]string{
		floorproxy.ReasonFloorTaken: "Another MCPTT client", client.ReasonReceiveOnly: "Receive only",
		client.ReasonQueueFull: "Queue full",
		client.ReasonNoQuorum:  "No resources", client.ReasonNotMember: "Other reason",
	} {
		f.messages.NotifyRefused(reason)
		expected = append(expected, fmt.Sprintf("Floor Deny.*%s.*Phrase: %s", cause, reason))
	}
	for reason, cause := range map[client.Reason]string{
		client.ReasonMaxBurst: "too long", client.ReasonRevoked: "No permission", client.ReasonPreempted: "pre-empted",
		client.ReasonLeaseExpired: "No resources", floorproxy.ReasonMediaTimeout: "Other reason",
	} {
		f.messages.NotifyRevoked(reason)
		expected = append(expected, fmt.Sprintf("Floor Revoke.*%s.*Phrase: %s", cause, reason))
	}
	dissections := decodeWithTshark(t, f.sent)
	require.Len(t, dissections, len(expected))
	for index, dissection := range dissections {
		require.Regexp(t, "(?si)"+expected[index], dissection)
		require.NotRegexp(t, "(?i)expert info|malformed|unknown", dissection)
	}
}
