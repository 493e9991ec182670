package mumble

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/gatewaytest"
)

// enrollHandset creates the record that a private call and a renewal need.
func (f *fixture) enrollHandset(change directory.HandsetChange) *client.Credentials {
	change.IssueCode = true
	added, err := f.admin.ChangeHandset(f.Context(), change)
	require.NoError(f, err)
	enrolled, err := client.Enroll(f.Context(), client.EnrollmentConfig{URLs: f.cluster.ListURLs()}, added.EnrollmentCode)
	require.NoError(f, err)
	return enrolled
}

// startCallFixture makes crew a dispatcher, and both handsets able to call.
func startCallFixture(t *testing.T) *fixture {
	t.Parallel()
	f := createFixture(t, localcluster.Config{})
	f.connectCrewAs(f.enrollHandset(directory.HandsetChange{Name: "crew", Role: "dispatcher"}))
	require.NoError(t, f.enrollHandset(directory.HandsetChange{Name: "ann"}).Save(f.getPath("accounts/ann.credentials")))
	f.password = f.resetPassword("ann")
	f.startGateway()
	return f
}

// callApp returns the group of a call from crew, once that is the app's channel.
func (f *fixture) callApp(app *testApp) string {
	var call client.StartedCall
	gatewaytest.WaitUntil(f, "the call has reached the app", func() bool {
		call, _ = f.crew.StartCall(f.Context(), "ann")
		return call.IsPeerReached
	})
	f.requireHeard(app, call.Group)
	app.waitForChannel(call.Group)
	return call.Group
}

func TestAnswersAndStartsAPrivateCall(t *testing.T) {
	f := startCallFixture(t)
	app := f.connectApp()
	app.sendText("call")
	app.waitForText("The call has failed")

	var call client.StartedCall
	gatewaytest.WaitUntil(t, "the call has reached the app", func() bool {
		call, _ = f.crew.StartCall(t.Context(), "ann")
		return call.IsPeerReached
	})
	f.requireHeard(app, call.Group)
	app.waitForText("You talk privately with crew.")
	answer := createFrames(1, 20)
	app.transmit(answer)
	f.waitForRecording(call.Group, answer)
	app.requestChannel("north")
	app.waitForChannel("north")
	assert.Empty(t, gatewaytest.FetchPackets(t.Context(), f.crew, "north", "ann"))

	profile := &directory.Profile{HomeGroup: "south", Dispatcher: "crew"}
	_, err := f.admin.ChangeHandset(t.Context(), directory.HandsetChange{Name: "ann", Profile: profile})
	require.NoError(t, err)
	app.waitForChannel("south")
	app.sendText("call")
	app.waitForChannel(call.Group)
}
