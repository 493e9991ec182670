package client_test

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/clustertest"
)

const (
	scannedGroup = "scanned"
	pollInterval = 50 * time.Millisecond
)

// sendBurst holds the floor of group until it has sent frameCount frames, and returns them.
func (h *testHandset) sendBurst(t *testing.T, group string, frameCount int, onFrame func(index int)) (token uint64, frames [][]byte) {
	_, err := h.Press(group, client.PriorityNormal)
	require.NoError(t, err)
	token = h.waitForEvent(t, client.EventGranted).Token
	for index := range frameCount {
		frames = append(frames, fmt.Appendf(nil, "frame %d;", index))
		require.NoError(t, h.SendFrame(group, frames[index]))
		onFrame(index)
		time.Sleep(client.FrameDuration)
	}
	h.Release(group)
	return token, frames
}

func TestRecordings(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "talker", "listener"))
	require.NoError(t, cluster.PutGroup(t.Context(), scannedGroup, "scanned talker", "listener"))
	var liveFrameCount atomic.Int64
	replayed := make(chan client.ReplayFrame, 10_000)
	talker := connectHandset(t.Context(), t, cluster, "talker", client.Config{})
	scannedTalker := connectHandset(t.Context(), t, cluster, "scanned talker", client.Config{})
	listener := connectHandset(t.Context(), t, cluster, "listener", client.Config{
		Selection:     client.Selection{Selected: testGroup, Scanned: []string{scannedGroup}},
		OnFrame:       func(client.Frame) { liveFrameCount.Add(1) },
		OnReplayFrame: func(frame client.ReplayFrame) { replayed <- frame },
	})
	require.NoError(t, scannedTalker.Join(scannedGroup))
	for _, joining := range []*testHandset{talker, scannedTalker, listener, listener} {
		joining.waitForEvent(t, client.EventJoined)
	}

	// The selected group masks the whole burst of the scanned one.
	var token uint64
	var frames [][]byte
	isMasked, isSent := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isSent)
		<-isMasked
		token, frames = scannedTalker.sendBurst(t, scannedGroup, 50, func(int) {})
	}()
	talker.sendBurst(t, testGroup, 150, func(index int) {
		if index == 30 {
			close(isMasked)
		}
	})
	<-isSent
	assert.Equal(t, 50, scannedTalker.waitForEvent(t, client.EventBurstStored).FrameCount)
	missed := listener.waitForEvent(t, client.EventBurstMissed)
	for missed.Group != scannedGroup {
		missed = listener.waitForEvent(t, client.EventBurstMissed)
	}
	assert.Equal(t, client.ReasonOtherGroup, missed.Reason)
	assert.Equal(t, "scanned talker", missed.Recording.Talker)

	page, err := listener.ListRecordings(t.Context(), scannedGroup, 0)
	require.NoError(t, err)
	assert.Equal(t, client.RecordingPage{Recordings: []client.RecordingInfo{*missed.Recording}}, page)
	fetched, err := listener.FetchRecording(t.Context(), scannedGroup, token)
	require.NoError(t, err)
	require.Equal(t, frames, fetched.Frames)
	_, err = talker.FetchRecording(t.Context(), scannedGroup, token)
	assert.ErrorIs(t, err, client.ErrNotEntitled)
	_, err = listener.FetchRecording(t.Context(), scannedGroup, token+1)
	assert.ErrorIs(t, err, client.ErrNoRecording)

	t.Run("a replay waits for a press", func(t *testing.T) {
		_, err := listener.Press(testGroup, client.PriorityNormal)
		require.NoError(t, err)
		require.NoError(t, listener.Replay(fetched))
		listener.waitForEvent(t, client.EventLeaseRenewed)
		require.Empty(t, replayed)
		liveCountBefore := liveFrameCount.Load()
		listener.Release(testGroup)
		listener.waitForEvent(t, client.EventReplayEnded)
		for _, expected := range frames {
			require.Equal(t, expected, (<-replayed).Payload)
		}
		assert.Equal(t, liveCountBefore, liveFrameCount.Load())
	})
	t.Run("API", func(t *testing.T) { testRecordingAPI(t, cluster, token, frames) })
}

func testRecordingAPI(t *testing.T, cluster *localcluster.Cluster, token uint64, frames [][]byte) {
	server := cluster.Servers()[0]
	require.Eventually(t, func() bool {
		delivery, err := server.Admin.FetchDelivery(t.Context(), scannedGroup, token, "listener")
		return err == nil && delivery.Outcome == receipt.OutcomeReplayed
	}, eventTimeout, pollInterval)
	talkerDelivery, err := server.Admin.FetchDelivery(t.Context(), scannedGroup, token, "scanned talker")
	require.NoError(t, err)
	assert.Equal(t, receipt.OutcomeTalker, talkerDelivery.Outcome)
	assert.False(t, talkerDelivery.IsMembershipUnknown, "the group's range has a majority")

	get := func(role identity.Role, path string) (int, []byte) {
		credentials, err := cluster.IssueHandset(role.String(), role)
		require.NoError(t, err)
		parsed, err := identity.ParseCredentials(credentials.Marshal())
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+httpapi.IssueToken(parsed, time.Now().Add(time.Minute)))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, body
	}
	audioPath := fmt.Sprintf("/v1/groups/%s/recordings/%d/audio", scannedGroup, token)
	_, audio := get(identity.RoleDispatcher, audioPath)
	assert.Equal(t, slices.Concat(frames...), audio)
	_, body := get(identity.RoleDispatcher, "/v1/recordings/export?talker=scanned+talker")
	exported, err := zip.NewReader(bytes.NewReader(body), int64(len(body)))
	require.NoError(t, err)
	assert.Len(t, exported.File, 4)
	for _, path := range []string{audioPath, "/v1/recordings", "/v1/recordings/export"} {
		status, _ := get(identity.RoleCrew, path)
		assert.Equal(t, http.StatusForbidden, status, path)
	}
	for path, expected := range map[string]int{
		"/v1/recordings?grop=north": http.StatusBadRequest, "/v1/recordings/export?from=noon": http.StatusBadRequest,
		"/v1/groups/crew/recordings/x": http.StatusBadRequest, "/v1/groups/crew/recordings/99/audio": http.StatusNotFound,
	} {
		status, _ := get(identity.RoleDispatcher, path)
		assert.Equal(t, expected, status, path)
	}
	require.Eventually(t, func() bool {
		entries, err := server.Admin.ListAudit(t.Context(), audit.Filter{Actor: "dispatcher", Target: scannedGroup})
		var actions []string
		for _, entry := range entries {
			actions = append(actions, entry.Action)
		}
		// The export asks a second time who heard the burst if it precedes the handsets' reports.
		expected := []string{"recording.delivery", "recording.delivery", "recording.fetch", "recording.fetch"}
		return err == nil && (slices.Equal(actions, expected) || slices.Equal(actions, expected[1:]))
	}, eventTimeout, pollInterval)
}
