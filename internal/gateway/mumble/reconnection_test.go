package mumble

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/testing/gatewaytest"
)

func (f *fixture) reconnectApp(previous *testApp) *testApp {
	previous.stream.Close()
	app := f.startLogin("ann", f.password)
	app.waitForText("logged in")
	return app
}

// interruptions has what can separate two sessions of the app, whose connection has ended.
var interruptions = map[string]func(*fixture){
	"reconnection": func(*fixture) {},
	"closed handset": func(*fixture) {
		time.Sleep(3 * maintenanceInterval) // Nothing shows that the idle handset has been closed.
	},
	"restart": func(f *fixture) {
		require.NoError(f, f.gateway.Process.Signal(os.Interrupt))
		require.NoError(f, f.gateway.Wait())
		f.restartGateway()
	},
}

func TestPrivateCallOutlastsItsSession(t *testing.T) {
	t.Parallel()
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			f := startCallFixture(t)
			app := f.connectApp()
			call, frames := f.callApp(app), createFrames(1, 25)
			app.stream.Close()
			interrupt(f)
			app = f.reconnectApp(app)
			app.transmit(frames)
			f.waitForRecording(call, frames)
			app.waitForText("You talk privately with crew.")
			require.Empty(t, gatewaytest.FetchPackets(t.Context(), f.crew, "north", "ann"))
		})
	}
}

func TestEmergencyOutlastsItsSessionDuringANewIncident(t *testing.T) {
	t.Parallel()
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			app, frames := f.connectApp(), createFrames(1, 25)
			app.sendText("alarm")
			f.waitForAlarm()
			_, err := f.admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, 0)
			require.NoError(t, err)
			f.waitForPresence("storm", "ann", "listening")
			app.stream.Close()
			interrupt(f)
			app = f.reconnectApp(app)
			app.transmit(frames)
			f.waitForRecording("north", frames)
			require.Equal(t, client.PriorityEmergency, f.waitForEvent(client.EventBurstStarted).Priority)
		})
	}
}

func TestLoginAnnouncesAnotherChannelThanThatOfThePreviousSession(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	_, err := f.admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, 0)
	require.NoError(t, err)
	app.waitForChannel("storm")
	app.stream.Close()
	f.waitForPresence("storm", "ann", "offline")
	require.NoError(t, f.admin.CloseIncident(t.Context(), "storm"))
	interruptions["closed handset"](f) // The login then waits for a new profile.
	app = f.reconnectApp(app)
	app.waitForText("You talk in north.")
	app.waitForTone(floorproxy.ToneGroupChanged)
	require.False(t, slices.Contains(app.listChannels(), "storm"))
}
