package mumble

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/gatewaytest"
)

// pauseServers returns the function that resumes them.
func (f *fixture) pauseServers(servers []*localcluster.Server) (resume func()) {
	for _, server := range servers {
		require.NoError(f, server.Pause())
	}
	return func() {
		for _, server := range servers {
			require.NoError(f, server.Resume())
		}
	}
}

func (f *fixture) restrictNorth() {
	change := directory.GroupChange{Name: "north", Members: []directory.MemberSpec{{Name: "ann", ReceiveOnly: true}}}
	require.NoError(f, f.admin.ChangeGroup(f.Context(), change))
}

func (f *fixture) waitForSavedRestriction() {
	gatewaytest.WaitUntil(f, "the profile is saved", func() bool {
		return bytes.Contains(f.gateway.loadStateFile(".selection"), []byte(`"ReceiveOnly":true`))
	})
}

func TestEmergencyIsRaisedFollowedAndWithdrawnInEachState(t *testing.T) {
	// Each function enters the state, and returns the group of the emergency's speech. leave ends any fault.
	for name, enterState := range map[string]func(*fixture, *stallingLink, *testApp) (_ *testApp, group string, leave func()){
		"starting": func(f *fixture, _ *stallingLink, _ *testApp) (*testApp, string, func()) {
			f.restrictNorth()
			f.waitForSavedRestriction()
			require.NoError(f, f.gateway.Process.Signal(os.Interrupt))
			require.NoError(f, f.gateway.Wait())
			resume := f.pauseServers(f.cluster.Servers())
			f.restartGateway()
			app := f.startLogin("ann", f.password)
			app.waitForText("The gateway reaches no server.")
			return app, "south", resume
		},
		"starting with an outdated profile": func(f *fixture, _ *stallingLink, _ *testApp) (*testApp, string, func()) {
			require.NoError(f, f.gateway.Process.Signal(os.Interrupt))
			require.NoError(f, f.gateway.Wait())
			f.restrictNorth()
			resume := f.pauseServers(f.cluster.Servers())
			f.restartGateway()
			app := f.startLogin("ann", f.password)
			app.waitForText("The gateway reaches no server.")
			return app, "south", resume
		},
		"offline": func(f *fixture, _ *stallingLink, app *testApp) (*testApp, string, func()) {
			resume := f.pauseServers(f.cluster.Servers())
			app.waitForText("The gateway reaches no server.")
			return app, "north", resume
		},
		"in fallback": func(f *fixture, _ *stallingLink, app *testApp) (*testApp, string, func()) {
			resume, group := f.pauseServers(f.cluster.Servers()[1:]), wire.FormatServerFallbackGroup(f.cluster.Servers()[0].Name)
			app.waitForChannel(group)
			return app, group, func() {
				app.waitForText("is stored, and no console")
				resume()
			}
		},
		"in a private call": func(f *fixture, _ *stallingLink, app *testApp) (*testApp, string, func()) {
			f.callApp(app)
			return app, "north", func() {}
		},
		"receive-only": func(f *fixture, _ *stallingLink, app *testApp) (*testApp, string, func()) {
			f.restrictNorth()
			f.waitForSavedRestriction()
			return app, "south", func() {}
		},
		"on a slow link": func(_ *fixture, link *stallingLink, app *testApp) (*testApp, string, func()) {
			link.mutex.Lock()
			return app, "north", link.mutex.Unlock
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startCallFixture(t)
			link := f.startLink()
			app, group, leave := enterState(f, link, f.connectApp())
			app.sendText("mayday")
			frames := createFrames(1, 25)
			app.transmit(frames)
			leave()
			f.waitForRecording(group, frames)
			page, err := f.crew.ListRecordings(t.Context(), group, 0)
			require.NoError(t, err)
			require.Equal(t, client.PriorityEmergency, page.Recordings[0].Priority)
			raised := f.waitForAlarm()
			app.waitForText("is stored, and no console shows it yet.")
			gatewaytest.WaitUntil(t, "the alarm is acknowledged", func() bool {
				_, err := f.admin.AcknowledgeAlarm(t.Context(), admin.AlarmReference{Handset: "ann", ID: raised.ID, Sequence: raised.Sequence})
				return err == nil
			})
			app.waitForText("is acknowledged by")
			app.sendText("withdraw")
			app.waitForText("is withdrawn.")
		})
	}
}
