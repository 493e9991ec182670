package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/simnet"
	"ringtalk/internal/testing/workload"
)

// The server keeps the frames that overtake a handshake's confirmation. Their wait is no delay of the link.
func TestFramesThatWaitedForALostConfirmationDoNotPlayLate(t *testing.T) {
	const handshakeConfirmationType = 3
	maxDelays := measureSeeds(t, 24, func(t *testing.T, seed uint64) float64 {
		f, _, talker := startTalkerWithSiteDelay(t, 0)
		f.startTalking(talker)
		f.RunFor(time.Second + time.Duration(seed)*10*time.Millisecond)
		isDropped := map[*simnet.Host]bool{}
		f.Filter = func(packet simnet.Packet) bool {
			if packet.Source != talker.Host || packet.Datagram[0] != handshakeConfirmationType || isDropped[packet.Destination] {
				return true
			}
			isDropped[packet.Destination] = true
			return false
		}
		f.InjectServerFault(workload.ActionKill, f.Servers...).EndAfter(time.Duration(seed) * 50 * time.Millisecond)
		f.RunFor(3 * time.Second)
		require.NotEmpty(t, isDropped)
		return f.checkHistory().FrameDelay.Max
	})
	assert.LessOrEqual(t, slices.Max(maxDelays), 400.0)
}
