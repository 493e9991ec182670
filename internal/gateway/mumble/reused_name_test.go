package mumble

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/testing/clustertest"
	"ringtalk/internal/testing/gatewaytest"
)

func TestQueuedSpeechDoesNotReachTheNextHolderOfItsName(t *testing.T) {
	t.Parallel()
	openIncident := func(f *fixture) {
		_, err := f.admin.OpenIncident(f.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, 0)
		require.NoError(f, err)
	}
	// Each function moves the app to a group, and returns the function that gives its name to another audience.
	for name, enterGroup := range map[string]func(*fixture, *testApp) (group string, reuseName func()){
		"group": func(f *fixture, _ *testApp) (string, func()) {
			return "north", func() {
				require.NoError(f, f.admin.DeleteGroup(f.Context(), "north"))
				require.NoError(f, f.cluster.PutGroup(f.Context(), "north", "ann", "crew"))
			}
		},
		"incident": func(f *fixture, app *testApp) (string, func()) {
			openIncident(f)
			app.reactToMove("storm")
			f.waitForPresence("storm", "crew", "listening")
			return "storm", func() {
				require.NoError(f, f.admin.CloseIncident(f.Context(), "storm"))
				openIncident(f)
			}
		},
		"call": func(f *fixture, app *testApp) (string, func()) {
			return f.callApp(app), func() {
				time.Sleep(2 * time.Second) // The servers tolerate a clock error of 1 s in the capture time.
				require.NoError(f, f.admin.DeleteHandset(f.Context(), "crew"))
				f.enrollHandset(directory.HandsetChange{Name: "crew", Role: "dispatcher"})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startCallFixture(t)
			app, frames := f.connectApp(), createFrames(1, 25)
			group, reuseName := enterGroup(f, app)
			clustertest.AcquireFloor(t, f.crew, group, f.events)
			app.transmit(frames)
			gatewaytest.WaitUntil(t, "the speech is saved", func() bool { return len(f.listSavedFrames(t, group)) == len(frames) })
			require.NoError(t, f.gateway.Process.Signal(os.Interrupt))
			require.NoError(t, f.gateway.Wait())
			f.crew.Release(group)
			reuseName()
			f.restartGateway()
			f.gateway.log.WaitForText(t, `"group":"`+group+`","frame_count":25`)
		})
	}
}

func TestSpeechThatADeadZoneDelaysDoesNotReachTheNextIncidentOfItsName(t *testing.T) {
	f := startFixture(t)
	link, spec := f.startLink(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}
	app := f.connectApp()
	_, err := f.admin.OpenIncident(t.Context(), spec, 0)
	require.NoError(t, err)
	app.reactToMove("storm")
	earlier := createFrames(0, 25)
	app.transmit(earlier) // It settles the first move.
	f.waitForRecording("storm", earlier)
	link.mutex.Lock()
	app.transmit(createFrames(1, 25))
	require.NoError(t, f.admin.CloseIncident(t.Context(), "storm"))
	spec.Groups = []string{"south"}
	_, err = f.admin.OpenIncident(t.Context(), spec, 0)
	require.NoError(t, err)
	require.NoError(t, f.cluster.PutGroup(t.Context(), "marker", "ann"))
	gatewaytest.WaitUntil(t, "the gateway has the latest profile", func() bool {
		return bytes.Contains(f.gateway.loadStateFile(".selection"), []byte("marker"))
	})
	link.mutex.Unlock()
	app.waitForText(delayedSpeechRefusal)
	require.NotContains(t, app.texts.String(), "Your delayed speech goes to")
}
