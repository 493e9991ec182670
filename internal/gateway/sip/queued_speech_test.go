package sip

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/mcptt"
	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/clustertest"
)

// queueSpeechInOutage pauses every server, and returns a former holder whose frames wait for its emergency hold.
func queueSpeechInOutage(t *testing.T, network *network, frames [][]byte) *caller {
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	console.sendFrames(createFrames("normal", 5))
	network.native.waitForEvent(t, client.EventBurstStarted)
	for _, server := range network.cluster.Servers() {
		require.NoError(t, server.Pause())
	}
	console.sendFloorMessage(mcptt.FloorRequest, mcptt.NewUint16Field(mcptt.FieldIndicator, mcptt.IndicatorEmergency))
	console.sendFrames(frames)
	console.waitForFloorMessage(mcptt.FloorDeny) // It follows 10 s without a grant.
	return console
}

func TestQueuedSpeechIsStoredBeyondTheMaximumBurst(t *testing.T) {
	network := startNetwork(t)
	change := directory.GroupChange{Name: testGroup, MaxBurstMillis: 3000, Members: directory.NewMembers(testUser, nativeUser)}
	require.NoError(t, network.cluster.Servers()[0].Admin.PutGroups(t.Context(), []directory.GroupChange{change}))
	frames := createFrames("emergency", 350)
	console := queueSpeechInOutage(t, network, frames)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	requireStoredAfterOutage(t, network, frames)
}

func TestSpeechAfterAHoldersEmergencyOutlastsItsCallInAnOutage(t *testing.T) {
	network := startNetwork(t)
	frames := createFrames("emergency", 100)
	console := queueSpeechInOutage(t, network, frames)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	nextCaller := connectCaller(t, network.gateway, emergencyPrefix+testGroup)
	require.Equal(t, sip.StatusOK, nextCaller.sendRequest(sip.BYE, "").StatusCode)
	requireStoredAfterOutage(t, network, frames)
}

func TestQueuedSpeechOutlastsARestartOfTheGatewayInAnOutage(t *testing.T) {
	network := startNetwork(t)
	frames := createFrames("emergency", 100)
	console := queueSpeechInOutage(t, network, frames)
	file := network.gateway.handsets[testUser].getSpeechPath()
	readSavedAudio := func() (audio []byte) {
		saved, _ := file.Load()
		speech, _ := speechfile.DecodeSpeech(saved)
		for _, burst := range speech[testGroup] {
			audio = append(audio, bytes.Join(burst.Frames, nil)...)
		}
		return audio
	}
	require.Eventually(t, func() bool { return bytes.HasSuffix(readSavedAudio(), frames[len(frames)-1]) },
		testTimeout, client.FrameDuration, "a crash would lose the speech")
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	network.stopGateway()
	network.gateway.endListeners(errShutdown) // As after shutdownGrantTimeout.
	waitUntilDisconnected(t, network.gateway)

	restarted, err := Listen(network.gateway.config, network.gateway.logger)
	require.NoError(t, err)
	runGateway(t, restarted)
	refusals := make(chan client.Event, 100)
	observeRefusals(t, restarted.handsets[testUser], refusals)
	receiveValue(t, refusals)
	requireStoredAfterOutage(t, network, frames)
	require.Eventually(t, func() bool { return len(readSavedAudio()) == 0 }, testTimeout, client.FrameDuration,
		"the next start would send the speech again")
}

// observeRefusals waits for the listener of testGroup, and sends a copy of its EventRefused events to refusals.
func observeRefusals(t *testing.T, account *sharedHandset, refusals chan<- client.Event) {
	require.Eventually(t, func() bool {
		account.mutex.Lock()
		defer account.mutex.Unlock()
		if account.connection == nil || account.connection.listeners[restoredKeyPrefix+testGroup] == nil {
			return false
		}
		original := account.connection.listeners[restoredKeyPrefix+testGroup]
		observer := *original
		observer.onEvent = func(event client.Event) {
			if original.onEvent(event); event.Type == client.EventRefused {
				refusals <- event
			}
		}
		account.connection.listeners[restoredKeyPrefix+testGroup] = &observer
		return true
	}, testTimeout, time.Millisecond)
}

// requireStoredAfterOutage resumes every server, and waits until the group's recordings contain frames.
func requireStoredAfterOutage(t *testing.T, network *network, frames [][]byte) {
	for _, server := range network.cluster.Servers() {
		require.NoError(t, server.Resume())
	}
	requireStored(t, network, frames)
}

func requireStored(t *testing.T, network *network, frames [][]byte) {
	requireStoredInGroup(t, network, testGroup, frames)
}

func requireStoredInGroup(t *testing.T, network *network, group string, frames [][]byte) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		page, _ := network.native.ListRecordings(t.Context(), group, 0)
		var stored [][]byte
		for _, burst := range page.Recordings {
			recording, _ := network.native.FetchRecording(t.Context(), group, burst.Token)
			stored = append(stored, recording.Frames...)
		}
		assert.Subset(collect, stored, frames)
	}, 3*testTimeout, 10*client.FrameDuration)
}

func TestQueuedSpeechOfAWithdrawnAlarmPreemptsNoHolder(t *testing.T) {
	network := startNetwork(t)
	frames := createFrames("emergency", 100)
	console := queueSpeechInOutage(t, network, frames)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.INFO, "Signal=0").StatusCode)
	require.Equal(t, sip.StatusOK, console.sendRequest(sip.BYE, "").StatusCode)
	network.stopGateway()
	network.gateway.endListeners(errShutdown)
	waitUntilDisconnected(t, network.gateway)
	for _, server := range network.cluster.Servers() {
		server.Kill() // This discards the emergency requests in its socket.
		require.NoError(t, server.Start())
	}
	isAnswer := func(event client.Event) bool {
		return event.Type == client.EventGranted || event.Type == client.EventRefused
	}
	for answer := (client.Event{}); answer.Type != client.EventGranted; answer = receiveMatch(t, network.native.events, isAnswer) {
		_, err := network.native.Press(testGroup, client.PriorityNormal)
		require.NoError(t, err)
	}

	restarted, err := Listen(network.gateway.config, network.gateway.logger)
	require.NoError(t, err)
	runGateway(t, restarted)
	for range 150 {
		require.NoError(t, network.native.SendFrame(testGroup, frames[0]), "the hold has ended")
		time.Sleep(client.FrameDuration)
	}
	network.native.Release(testGroup)
	require.Equal(t, client.ReasonReleased, network.native.waitForEvent(t, client.EventFloorEnded).Reason)
	requireStoredAfterOutage(t, network, frames)
}

func TestSpeechThatIsRestoredDuringACallIsSentInThatCall(t *testing.T) {
	network := startNetwork(t)
	console := connectCaller(t, network.gateway, testGroup)
	console.acquireFloor()
	frames, account := createFrames("emergency", 20), network.gateway.handsets[testUser]
	account.mutex.Lock()
	account.queuedSpeech[testGroup] =
		[]floorproxy.Burst{{Frames: frames, Priority: client.PriorityNormal}} // As loadSpeech.
	account.mutex.Unlock()
	console.sendFrames(createFrames("normal", 75))
	console.sendFloorMessage(mcptt.FloorRelease)
	requireStoredAfterOutage(t, network, frames)
}

func TestBusyAccountDelaysNoSavedStateOfAnother(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, testUser, nativeUser))
	network := &network{cluster: cluster, native: connectNativeHandset(t, cluster)}
	config := Config{Listen: netip.MustParseAddrPort("127.0.0.1:0"), Servers: cluster.ListAddressStrings()}
	names := []string{testUser}
	for index := range 30 {
		names = append(names, fmt.Sprint("busy-", index))
	}
	for _, name := range names {
		credentials, err := cluster.IssueHandset(name, identity.RoleCrew)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "credentials")
		require.NoError(t, credentials.Save(path))
		config.Accounts = append(config.Accounts, Account{CredentialsFile: path, Password: testPassword})
	}
	gateway, err := Listen(config, slog.Default())
	require.NoError(t, err)
	frames := createFrames("emergency", 20)
	content, err := json.Marshal(map[string]any{"version": 1, "groups": map[string][][]byte{testGroup: frames}})
	require.NoError(t, err)
	require.NoError(t, gateway.handsets[testUser].getSpeechPath().Save(content))
	for name, account := range gateway.handsets {
		if name != testUser {
			account.mutex.Lock()
			defer account.mutex.Unlock()
		}
	}
	runGateway(t, gateway)
	requireStoredAfterOutage(t, network, frames)
}

// createGatewayWithSpeech returns a network whose gateway does not run yet, and has a speech file but no alarm file.
func createGatewayWithSpeech(t *testing.T, groups map[string][][]byte, isAcknowledged bool, logger *slog.Logger) *network {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, testUser, nativeUser))
	credentials, err := cluster.IssueHandset(testUser, identity.RoleCrew)
	require.NoError(t, err)
	gateway := createGateway(t, credentials, cluster.ListAddressStrings(), logger)
	content, err := json.Marshal(map[string]any{"version": 1, "groups": groups, "isAcknowledged": isAcknowledged})
	require.NoError(t, err)
	require.NoError(t, gateway.handsets[testUser].getSpeechPath().Save(content))
	return &network{cluster: cluster, gateway: gateway, native: connectNativeHandset(t, cluster)}
}

// A handset restores no alarm that was acknowledged over an hour ago.
func TestRestoredSpeechRaisesAnAlarmOnlyIfItsOwnIsLost(t *testing.T) {
	for isAcknowledged, expected := range map[bool]client.Priority{true: client.PriorityNormal, false: client.PriorityEmergency} {
		t.Run(fmt.Sprint("isAcknowledged=", isAcknowledged), func(t *testing.T) {
			frames := createFrames("emergency", 20)
			network := createGatewayWithSpeech(t, map[string][][]byte{testGroup: frames}, isAcknowledged, slog.Default())
			runGateway(t, network.gateway)
			require.Equal(t, expected, network.native.waitForEvent(t, client.EventBurstStarted).Priority)
			requireStored(t, network, frames)
			if isAcknowledged {
				alarms, err := network.cluster.Servers()[0].Admin.ListAlarms(t.Context(), true)
				require.NoError(t, err)
				require.Empty(t, alarms)
			} else {
				network.waitForAlarm(t, testGroup, false)
			}
		})
	}
}

func TestSpeechFileRecordsTheAcknowledgement(t *testing.T) {
	network := createGatewayWithSpeech(t, map[string][][]byte{testGroup: createFrames("emergency", 20)}, false, slog.Default())
	account := network.gateway.handsets[testUser]
	isSavedAsAcknowledged := func() bool {
		account.syncSpeechFile()
		content, _ := account.getSpeechPath().Load()
		return bytes.Contains(content, []byte(`"isAcknowledged":true`))
	}
	require.False(t, isSavedAsAcknowledged())
	raised := network.waitForAlarm(t, testGroup, false)
	reference := admin.AlarmReference{Handset: testUser, ID: raised.ID, Sequence: raised.Sequence}
	_, err := network.cluster.Servers()[0].Admin.AcknowledgeAlarm(t.Context(), reference)
	require.NoError(t, err)
	require.Eventually(t, isSavedAsAcknowledged, testTimeout, client.FrameDuration)
	runGateway(t, network.gateway) // Its shutdown closes the handset and the socket.
}

// matchingLog calls signalMatch for each record that contains expected.
type matchingLog struct {
	expected    string
	signalMatch func()
}

func (l matchingLog) Write(record []byte) (int, error) {
	if bytes.Contains(record, []byte(l.expected)) {
		l.signalMatch()
	}
	return len(record), nil
}

func TestQueuedSpeechThatItsGroupRefusesIsLogged(t *testing.T) {
	logged, signalMatch := context.WithCancel(t.Context())
	defer signalMatch()
	logger := slog.New(slog.NewTextHandler(matchingLog{"group=closed frame_count=20", signalMatch}, nil))
	network := createGatewayWithSpeech(t, map[string][][]byte{"closed": createFrames("emergency", 20)}, false, logger)
	runGateway(t, network.gateway)
	receiveValue(t, logged.Done())
}

// The gateway of dcdc0b6 wrote the file, in queueSpeechInOutage.
func TestSpeechFileOfVersion1IsSentWholeAsAnEmergency(t *testing.T) {
	content, err := os.ReadFile("testdata/dcdc0b6.speech")
	require.NoError(t, err)
	var saved struct{ Groups map[string][][]byte }
	require.NoError(t, json.Unmarshal(content, &saved))
	require.Subset(t, saved.Groups[testGroup], createFrames("emergency", 100)[2:])
	network := createGatewayWithSpeech(t, nil, false, slog.Default())
	require.NoError(t, network.gateway.handsets[testUser].getSpeechPath().Save(content))
	runGateway(t, network.gateway)
	started := network.native.waitForEvent(t, client.EventBurstStarted)
	require.Equal(t, client.PriorityEmergency, started.Priority)
	require.Equal(t, saved.Groups[testGroup], fetchCompleteRecording(t, network, started.Token))
}

func TestRestoredBurstsKeepTheirOwnPriorities(t *testing.T) {
	network := createGatewayWithSpeech(t, nil, false, slog.Default())
	withdrawn := floorproxy.Burst{Frames: createFrames("withdrawn", 20), Priority: client.PriorityNormal}
	emergency := floorproxy.Burst{Frames: createFrames("emergency", 20), Priority: client.PriorityEmergency,
		AlarmID: "lost"}
	content := speechfile.EncodeSpeech(map[string][]floorproxy.Burst{testGroup: {withdrawn, emergency}}, nil)
	require.NoError(t, network.gateway.handsets[testUser].getSpeechPath().Save(content))
	runGateway(t, network.gateway)
	for _, expected := range []floorproxy.Burst{emergency, withdrawn} {
		started := network.native.waitForEvent(t, client.EventBurstStarted)
		require.Equal(t, expected.Priority, started.Priority)
		require.Equal(t, expected.Frames, fetchCompleteRecording(t, network, started.Token))
	}
	network.requireAlarm(t, testGroup, 1)
}

func TestRestOfAnInterruptedBurstIsSavedWithoutTheSaveInterval(t *testing.T) {
	network := createGatewayWithSpeech(t, nil, false, slog.Default())
	gateway, account := network.gateway, network.gateway.handsets[testUser]
	go func() { _ = gateway.agent.Serve(gateway.handleRequest) }()
	gateway.activeCalls.Go(func() { account.saveChangesFor(gateway.callContext, time.Hour) })
	t.Cleanup(func() {
		gateway.endCalls(errShutdown)
		gateway.endListeners(errShutdown)
		gateway.activeCalls.Wait()
		require.NoError(t, gateway.agent.Close())
		account.stop()
	})
	console := connectCaller(t, gateway, testGroup)
	console.acquireFloor()
	frames := createFrames("console", 400)
	deliverBacklog(gateway, frames)
	console.requestEmergency()
	require.Eventually(t, func() bool {
		content, _ := account.getSpeechPath().Load()
		saved, _ := speechfile.DecodeSpeech(content)
		return len(saved[testGroup]) > 0 && bytes.HasSuffix(bytes.Join(saved[testGroup][0].Frames, nil), frames[399])
	}, testTimeout, client.FrameDuration)
}

func TestSpeechWithoutAGroupIsDiscardedAndLogged(t *testing.T) {
	logged, signalMatch := context.WithCancel(t.Context())
	defer signalMatch()
	logger := slog.New(slog.NewTextHandler(matchingLog{"frame_count=20 reason=no_such_group", signalMatch}, nil))
	network := createGatewayWithSpeech(t, map[string][][]byte{"": createFrames("voice", 20)}, true, logger)
	runGateway(t, network.gateway)
	receiveValue(t, logged.Done())
	waitUntilDisconnected(t, network.gateway)
}

func TestSpeechOfACallIsListedAfterItsHandsetHasFailed(t *testing.T) {
	gateway := startIsolatedGateway(t)
	connectCaller(t, gateway, "*9north")
	account, bursts := gateway.handsets[testUser], []floorproxy.Burst{{Frames: createFrames("queued", 5), Priority: client.PriorityNormal}}
	attached := account.listBridges()[0]
	attached.updateState(func() { attached.proxy.AddBursts(bursts) })
	account.mutex.Lock()
	connection := account.connection
	account.connection = nil // As runHandset, before the calls have ended.
	account.mutex.Unlock()
	listed := account.listQueuedSpeech((*floorproxy.Proxy).ListBursts)
	account.mutex.Lock()
	account.connection = connection
	account.mutex.Unlock()
	gateway.endListeners(errShutdown)
	require.Equal(t, bursts, listed[testGroup])
}
