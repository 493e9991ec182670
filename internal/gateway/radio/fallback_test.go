package radio

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestTalksInTheFallbackGroupAndReturns(t *testing.T) {
	f := startFixture(t)
	f.startRadio(voiceConfig)
	servers := f.cluster.Servers()
	for _, server := range servers[1:] {
		require.NoError(t, server.Pause())
	}
	group := wire.FormatServerFallbackGroup(servers[0].Name)
	f.waitForText(f.log, `"talk group changed","group":"`+group)
	f.speakIntoRadio(f.speech)
	f.waitForVoicedFrames(1, 0, func() [][]int16 { return splitFrames([]byte(f.heard.String())) })
	for _, server := range servers[1:] {
		require.NoError(t, server.Resume())
	}
	f.waitForText(f.log, `"talk group changed","group":"north"`)
	f.waitForText(f.log, `"burst_stored","group":"`+group)
	f.speakIntoRadio(f.speech)
	f.waitForRecordedSpeech("north", 1)
}
