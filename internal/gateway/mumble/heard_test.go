package mumble

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/gateway/mumble/protocol"
	"ringtalk/internal/testing/gatewaytest"
)

// startOrder leaves crew's hold open.
func (f *fixture) startOrder(frames [][]byte) (token uint64) {
	_, err := f.crew.PressOrder("north")
	require.NoError(f, err)
	token = f.waitForEvent(client.EventGranted).Token
	gatewaytest.PlayInRealTime(frames, func(frame []byte) { _ = f.crew.SendFrame("north", frame) })
	return token
}

func (f *fixture) giveOrder(frames [][]byte) (token uint64) {
	token = f.startOrder(frames)
	f.crew.Release("north")
	f.waitForEvent(client.EventBurstStored)
	return token
}

// waitForOutcome returns ann's first outcome of an order other than unknown.
func (f *fixture) waitForOutcome(token uint64) (outcome string) {
	f.Helper()
	gatewaytest.WaitUntil(f, "ann's outcome is known", func() bool {
		delivery, _ := f.admin.FetchDelivery(f.Context(), "north", token, "ann")
		outcome = string(delivery.Outcome)
		return outcome != "" && outcome != "unknown"
	})
	return outcome
}

func createLargeFrames(count int) (frames [][]byte) {
	for _, frame := range createFrames(1, count) {
		frames = append(frames, slices.Concat(frame, make([]byte, 390)))
	}
	return frames
}

// The order fits the gateway's socket, but not the app's.
func TestAudioThatTheAppHasNotReceivedIsNotHeard(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the length of the send queue")
	}
	f := startFixture(t)
	f.receiveBufferSize = 2048
	app := f.connectApp()
	app.readMutex.Lock()
	token := f.giveOrder(createLargeFrames(45))
	time.Sleep(3 * time.Second) // The receipt of an order that is heard takes less.
	status, err := f.crew.FetchOrderStatus(t.Context(), "north", token)
	require.NoError(t, err)
	assert.Zero(t, status.HeardCount)
	app.stream.NetConn().Close()
	app.readMutex.Unlock()
	assert.NotEqual(t, "live", f.waitForOutcome(token))

	app = f.connectApp()
	app.waitForText("Missed bursts: 1.")
	app.readMutex.Lock()
	app.sendText("replay")
	time.Sleep(4 * time.Second) // The replay's timer ends meanwhile.
	assert.NotEqual(t, "replayed", f.waitForOutcome(token))
	app.readMutex.Unlock()
	gatewaytest.WaitUntil(t, "the delivered replay counts", func() bool {
		if f.waitForOutcome(token) != "replayed" {
			time.Sleep(3 * time.Second)
			app.sendText("replay") // A stall may have aborted the previous one.
		}
		return f.waitForOutcome(token) == "replayed"
	})
}

func TestAcknowledgesTheLastOrderThatWasPlayedAlsoAfterAReconnection(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	played := f.giveOrder(createFrames(1, 50))
	app.sendMessage(&protocol.UserState{IsDeafened: new(true)})
	f.waitForPresence("north", "ann", "sound_off")
	unheard := f.giveOrder(createFrames(2, 20))
	app.stream.Close()
	f.waitForPresence("north", "ann", "offline")
	app = f.connectApp()
	app.sendText("acknowledge")
	app.waitForText("You have acknowledged the order in north.")
	for _, token := range []uint64{played, unheard} {
		gatewaytest.WaitUntil(t, "only the played order is acknowledged", func() bool {
			status, err := f.crew.FetchOrderStatus(t.Context(), "north", token)
			return err == nil && (status.AcknowledgedCount == 1) == (token == played)
		})
	}
}

func TestBurstsAtAndAfterALogoutAreMissed(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	f.startOrder(createFrames(1, 25))
	app.stream.Close()
	f.waitForPresence("north", "ann", "offline")
	f.crew.Release("north")
	f.waitForEvent(client.EventBurstStored)
	token := f.giveOrder(createFrames(2, 10))
	assert.NotEqual(t, "live", f.waitForOutcome(token))
	f.connectApp().waitForText("Missed bursts: 2.")
}

func TestSilentAppIsNotListening(t *testing.T) {
	f := startFixture(t)
	link := f.startLink()
	app := f.connectApp()
	link.mutex.Lock()
	f.waitForPresence("north", "ann", "offline")
	incident, err := f.admin.OpenIncident(t.Context(), directory.IncidentSpec{Name: "storm", Groups: []string{"north"}}, time.Second)
	require.NoError(t, err)
	assert.Contains(t, incident.NotReached, "ann")
	link.mutex.Unlock()
	app.waitForChannel("storm")
	f.waitForPresence("storm", "ann", "listening")
}

func TestInterruptedReplayStaysListed(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	app.sendMessage(&protocol.UserState{IsDeafened: new(true)})
	f.waitForPresence("north", "ann", "sound_off")
	f.talkAsCrew("north", createFrames(1, 250))
	f.talkAsCrew("north", createFrames(2, 10))
	app.waitForText("Missed bursts: 2.")
	app.sendMessage(&protocol.UserState{IsDeafened: new(false)})
	for count := 1; count <= 2; count++ {
		app.sendText("replay")
		gatewaytest.WaitUntil(t, "one burst remains", func() bool {
			return strings.Count(app.texts.String(), "Further missed bursts: 1.") == count
		})
	}
}

func TestAcknowledgementOutlastsALogoutInAnOutage(t *testing.T) {
	f := startFixture(t)
	app := f.connectApp()
	token := f.giveOrder(createFrames(1, 50))
	f.waitForOutcome(token)
	for _, server := range f.cluster.Servers() {
		server.Kill()
	}
	app.sendText("acknowledge")
	app.sendText("replay")
	app.waitForText("The previous command is still waiting")
	app.stream.Close()
	time.Sleep(3 * maintenanceInterval) // An idle handset closes meanwhile.
	for _, server := range f.cluster.Servers() {
		require.NoError(t, server.Start())
	}
	gatewaytest.WaitUntil(t, "the order is acknowledged", func() bool {
		delivery, _ := f.admin.FetchDelivery(t.Context(), "north", token, "ann")
		return !delivery.AcknowledgedAt.IsZero()
	})
}
