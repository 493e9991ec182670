package browser_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/browser"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/clustertest"
)

const payloadSize = 200

// startCall returns a cluster with the group "north", and the credentials of its members "talker" and "listener".
func startCall(t testing.TB) (cluster *localcluster.Cluster, talker, listener *client.Credentials) {
	cluster = clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), "north", "talker", "listener"))
	talker = issueHandset(t, cluster, "talker", identity.RoleCrew)
	return cluster, talker, issueHandset(t, cluster, "listener", identity.RoleCrew)
}

func issueHandset(t testing.TB, cluster *localcluster.Cluster, name string, role identity.Role) *client.Credentials {
	credentials, err := cluster.IssueHandset(name, role)
	require.NoError(t, err)
	return credentials
}

func (p testPage) press(request int, priority client.Priority) {
	p.sendText(fmt.Sprintf(`{"type":"press","group":"north","request":%d,"priority":%d}`, request, priority))
}

func (p testPage) release() { p.sendText(`{"type":"release","group":"north"}`) }

// sendFrames sends the frames from firstSequence up to endSequence in real time.
func (p testPage) sendFrames(token uint64, firstSequence, endSequence uint32) {
	for sequence := firstSequence; sequence < endSequence; sequence++ {
		frame := browser.Frame{
			Group: "north", Token: token, Sequence: sequence,
			TimeMillis: time.Duration(client.Now()).Milliseconds(), Payload: make([]byte, payloadSize),
		}
		require.NoError(p.t, p.socket.Write(p.ctx, websocket.MessageBinary, frame.Append(nil)))
		time.Sleep(client.FrameDuration)
	}
}

// synchronize returns when the gateway has handled all earlier messages, with the frames that it sent until then.
func (p testPage) synchronize() []uint32 {
	p.sendText(`{"type":"ping","sentAt":1}`)
	_, sequences := p.readFramesUntil(`"sentAt":1`)
	return sequences
}

func (p testPage) setMode(mode string) { p.sendText(fmt.Sprintf(`{"type":"mode","mode":%q}`, mode)) }

func (p testPage) readStoredFrameCount() int {
	var message struct{ Event browser.EventFields }
	require.NoError(p.t, json.Unmarshal([]byte(p.readUntil(`"burst_stored"`)), &message))
	return message.Event.FrameCount
}

func TestStandbyAnnouncesBurstAndSendsFramesOnlyWhileListening(t *testing.T) {
	cluster, talkerCredentials, listenerCredentials := startCall(t)
	talker := attachPage(t, cluster.ListURLs()[0], talkerCredentials)
	standby := attachPageInMode(t, browser.ModeStandby, cluster.ListURLs()[1], listenerCredentials)
	talker.press(1, client.PriorityNormal)
	talker.readUntil(`"granted"`)
	talker.sendFrames(1, 0, 50)
	_, sequences := standby.readFramesUntil(`"announcement"`)
	require.Empty(t, append(sequences, standby.synchronize()...))

	standby.setMode(browser.ModeListening)
	talker.sendFrames(1, 50, 60)
	talker.release()
	_, sequences = standby.readFramesUntil(`"burst_ended"`)
	require.IsIncreasing(t, sequences)
	require.Less(t, sequences[0], uint32(50), "the frames from before the request that can still play")
	require.Greater(t, sequences[0], uint32(25), "no expired frame")
}

func TestPageThatArrivesDuringABurstIsNotToldThatTheFloorIsFree(t *testing.T) {
	cluster, talkerCredentials, listenerCredentials := startCall(t)
	talker := attachPage(t, cluster.ListURLs()[0], talkerCredentials)
	standby := attachPageInMode(t, browser.ModeStandby, cluster.ListURLs()[0], listenerCredentials)
	const watchMessage = `{"type":"watch","groups":["north"]}`
	talker.sendText(watchMessage)
	talker.readUntil(`"isAvailable":true`)
	talker.press(1, client.PriorityNormal)
	talker.readUntil(`"granted"`)
	talker.sendFrames(1, 0, 25)

	standby.setMode(browser.ModePrimary)
	standby.sendText(watchMessage)
	require.Contains(t, standby.readUntil(`"isAvailable":true`), `"holder"`)
}

func TestStandbyForwardsFramesWithoutAGrant(t *testing.T) {
	cluster, talkerCredentials, listenerCredentials := startCall(t)
	primary := attachPageInMode(t, browser.ModeStandby, cluster.ListURLs()[0], talkerCredentials)
	standby := attachPageInMode(t, browser.ModeStandby, cluster.ListURLs()[1], talkerCredentials)
	listener := attachPage(t, cluster.ListURLs()[2], listenerCredentials)
	primary.press(1, client.PriorityNormal)
	primary.readUntil(`"granted"`)
	primary.sendFrames(1, 0, 10)
	primary.readUntil(`"type":"frames_confirmed","group":"north","token":"1","frameCount":10`)
	listener.sendFrames(1, 10, 15) // It does not hold the floor.
	standby.sendFrames(1, 15, 50)
	standby.readUntil(`"frameCount":50`)
	sequences := listener.synchronize()
	require.Greater(t, slices.Max(sequences), uint32(15))
	require.NotContains(t, sequences, uint32(12))
}

func TestOnlyThePageCanReportABurstAsHeard(t *testing.T) {
	cluster, talkerCredentials, listenerCredentials := startCall(t)
	talker := attachPage(t, cluster.ListURLs()[0], talkerCredentials)
	listener := attachPageInMode(t, browser.ModeStandby, cluster.ListURLs()[1], listenerCredentials)
	listener.setMode(browser.ModePrimary)
	listener.synchronize()
	for token := 1; token <= 2; token++ {
		talker.press(token, client.PriorityNormal)
		talker.readUntil(`"granted"`)
		talker.sendFrames(uint64(token), 0, 10)
		talker.release()
		require.Equal(t, 10, talker.readStoredFrameCount())
	}
	listener.sendText(`{"type":"played","group":"north","token":"2","frameCount":10}`)
	listener.readUntil(`"type":"burst_missed","group":"north","token":"1"`)
	require.NoError(t, listener.socket.CloseNow()) // The gateway then sends all of its reports.

	operator, err := cluster.NewAdminClient()
	require.NoError(t, err)
	fetchOutcome := func(token uint64) receipt.Outcome {
		delivery, _ := operator.FetchDelivery(t.Context(), "north", token, "listener")
		return delivery.Outcome
	}
	require.Eventually(t, func() bool { return fetchOutcome(2) == receipt.OutcomeLive }, testTimeout, time.Second/10)
	require.Equal(t, receipt.OutcomeUnknown, fetchOutcome(1))
}

func TestPreemptedPageLosesNoFrameInTransit(t *testing.T) {
	cluster, talkerCredentials, otherCredentials := startCall(t)
	talker := attachPage(t, cluster.ListURLs()[0], talkerCredentials)
	other := attachPage(t, cluster.ListURLs()[1], otherCredentials)
	talker.press(1, client.PriorityNormal)
	talker.sendText(`{"type":"press","group":"south","request":2,"priority":1}`)
	talker.sendFrames(1, 0, 10) // The first ones precede the grant, as after a move of both presses.
	talker.readUntil(`"granted"`)
	other.press(1, client.PriorityEmergency)
	talker.readUntil(`"preempted"`)
	talker.sendFrames(1, 10, 12)
	talker.release()
	require.Equal(t, 12, talker.readStoredFrameCount())
	checkResponse(t, cluster.ListURLs()[0]+"/metrics", http.StatusOK, `ringtalk_websockets{kind="page"} 1`)
}

func TestPageThatDeclinesAPreemptedGrantGetsTheNextTurn(t *testing.T) {
	cluster, talkerCredentials, otherCredentials := startCall(t)
	talker := attachPage(t, cluster.ListURLs()[0], talkerCredentials)
	other := attachPage(t, cluster.ListURLs()[1], otherCredentials)
	talker.press(1, client.PriorityNormal)
	talker.readUntil(`"granted"`)
	other.press(1, client.PriorityEmergency)
	talker.readUntil(`"preempted"`)
	talker.sendText(`{"type":"press","group":"north","request":1,"priority":1,"declinedToken":"1"}`)
	other.readUntil(`"granted"`)
	other.release()
	require.Contains(t, talker.readUntil(`"granted"`), `"token":"3"`)
}
