package mumble

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
	"ringtalk/internal/testing/knownissue"
)

func TestEmergencySpeechWaitsForAnAccountsFirstProfile(t *testing.T) {
	t.Parallel()
	f := createFixture(t, localcluster.Config{})
	f.password = f.addAccount("ann")
	for _, server := range f.cluster.Servers() {
		require.NoError(t, server.Pause())
		defer func() { require.NoError(t, server.Resume()) }()
	}
	f.startGateway()
	app := f.startLogin("ann", f.password)
	app.waitForText("The gateway reaches no server.")
	app.sendText("sos")
	app.transmit(createFrames(1, 20))
	app.sendText("acknowledge") // Its answer follows any refusal of the speech.
	app.waitForText("You have heard no order.")
	knownissue.ExpectFailure(t, "mumble-first-profile", func(t knownissue.T) {
		assert.NotContains(t, app.texts.String(), "Nobody hears you")
	})
}

// The burst arrives at 1.5 times its rate, as a gateway sends buffered speech, so 3 s of it wait at its end.
func TestAppGetsNoFrameAfterTheNextGrant(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	startedAt := time.Now()
	for index, frame := range createFrames('c', 450) {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * client.FrameDuration * 2 / 3)))
		_ = f.crew.SendFrame("north", frame) // Only the frames that the app gets are compared.
	}
	f.crew.Release("north")
	f.waitForEvent(client.EventFloorEnded)
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	framesAtGrant, _ := app.listFrames("crew")
	f.crew.Release("north")
	var frames [][]byte
	gatewaytest.WaitUntil(t, "the app has the end of the burst", func() (hasEnded bool) {
		frames, hasEnded = app.listFrames("crew")
		return hasEnded
	})
	knownissue.ExpectFailure(t, "inv-mumble-p1", func(t knownissue.T) { assert.Zero(t, len(frames)-len(framesAtGrant)) })
}

func TestSpeechFileKeepsGrantedSpeechWhileTheBurstFileIsUnwritable(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	app.transmit(createFrames(1, 400))
	isSaved := func() bool {
		saved, _ := speechfile.DecodeSpeech(f.gateway.loadStateFile(".speech"))
		return len(saved["north"]) > 0
	}
	gatewaytest.WaitUntil(t, "the speech is saved", isSaved)
	paths, err := filepath.Glob(filepath.Join(f.gateway.stateDirectory, "*-mumble.speech"))
	require.NoError(t, err)
	for _, slot := range []string{"", ".new", ".new2", ".new3", ".new4", ".new5", ".new6", ".new7"} {
		require.NoError(t, os.MkdirAll(strings.TrimSuffix(paths[0], "-mumble.speech")+".bursts"+slot+"/blocker", 0o700))
	}
	f.crew.Release("north")
	f.waitForEvent(client.EventBurstStarted)
	gatewaytest.WaitUntil(t, "the speech has left the file", func() bool { return !isSaved() })
	require.Empty(t, f.gateway.loadStateFile(".bursts"))
	hasEnded := false
	for len(f.events) > 0 {
		hasEnded = (<-f.events).Type == client.EventBurstEnded || hasEnded
	}
	knownissue.ExpectFailure(t, "inv-speech-save", func(t knownissue.T) {
		assert.True(t, hasEnded, "no file has the speech that is still being sent")
	})
}
