package mumble

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

// listSavedFrames returns the frames of group that a crash would leave in the speech file.
func (f *fixture) listSavedFrames(t *testing.T, group string) (frames [][]byte) {
	saved, err := speechfile.DecodeSpeech(f.gateway.loadStateFile(".speech"))
	require.NoError(t, err)
	for _, burst := range saved[group] {
		frames = append(frames, burst.Frames...)
	}
	return frames
}

func TestEmergencySpeechWaitsForAnAccountsFirstProfile(t *testing.T) {
	t.Parallel()
	f := createFixture(t, localcluster.Config{})
	f.password = f.addAccount("ann")
	f.connectCrew()
	for _, server := range f.cluster.Servers() {
		require.NoError(t, server.Pause())
	}
	f.startGateway()
	app := f.startLogin("ann", f.password)
	app.waitForText("The gateway reaches no server.")
	app.sendText("sos")
	frames := createFrames(1, 20)
	app.transmit(frames)
	gatewaytest.WaitUntil(t, "the speech is saved", func() bool { return len(f.listSavedFrames(t, "")) == len(frames) })
	for _, server := range f.cluster.Servers() {
		require.NoError(t, server.Resume())
	}
	f.waitForRecording("north", frames)
	require.NotContains(t, app.texts.String(), "Nobody hears you")
}

func TestQueuedTransmissionIsSavedBetweenThePeriodicSaves(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	var sent [][]byte
	for hasAppendedFrames := false; !hasAppendedFrames; {
		require.Less(t, len(sent), 450, "no frames were appended to the file")
		frames := createFrames(byte(len(sent)/5), 5)
		app.holdKey(frames)
		sent, hasAppendedFrames = append(sent, frames...), bytes.Contains(f.gateway.loadStateFile(".speech"), []byte("burstIndex"))
	}
	saved := f.listSavedFrames(t, "north")
	require.Equal(t, sent[:len(saved)], saved)
	gatewaytest.WaitUntil(t, "the transmission is saved", func() bool { return len(f.listSavedFrames(t, "north")) == len(sent) })
	f.crew.Release("north")
}

func TestSpeechFileKeepsGrantedSpeechWhileTheBurstFileIsUnwritable(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	clustertest.AcquireFloor(t, f.crew, "north", f.events)
	app.transmit(createFrames(1, 400))
	isSaved := func() bool { return len(f.listSavedFrames(t, "north")) > 0 }
	gatewaytest.WaitUntil(t, "the speech is saved", isSaved)
	paths, err := filepath.Glob(filepath.Join(f.gateway.stateDirectory, "*-mumble.speech"))
	require.NoError(t, err)
	for _, slot := range []string{"", ".new", ".new2", ".new3", ".new4", ".new5", ".new6", ".new7"} {
		require.NoError(t, os.MkdirAll(strings.TrimSuffix(paths[0], "-mumble.speech")+".bursts"+slot+"/blocker", 0o700))
	}
	f.crew.Release("north")
	f.waitForEvent(client.EventBurstStarted)
	minSavedCount := 400
	gatewaytest.WaitUntil(t, "the speech has left the file", func() bool {
		savedCount := len(f.listSavedFrames(t, "north"))
		if savedCount > 0 {
			minSavedCount = savedCount
		}
		return savedCount == 0
	})
	require.Empty(t, f.gateway.loadStateFile(".bursts"))
	require.Less(t, minSavedCount, 400, "the file has followed the backlog of the hold")
}
