package client_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

const (
	testGroup    = "crew"
	eventTimeout = 30 * time.Second
)

// testHandset is a running handset whose events are also sent to a channel.
type testHandset struct {
	*client.Handset
	events chan client.Event
	runErr chan error
}

func connectHandset(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, name string, config client.Config) *testHandset {
	t.Helper()
	handset := &testHandset{events: make(chan client.Event, 10_000), runErr: make(chan error, 1)}
	var err error
	config.Credentials, err = cluster.IssueHandset(name, identity.RoleCrew)
	require.NoError(t, err)
	config.Servers = cluster.ListAddressStrings()
	if config.OnEvent == nil {
		config.OnEvent = func(event client.Event) { handset.events <- event }
	}
	handset.Handset, err = client.Connect(config)
	require.NoError(t, err)
	t.Cleanup(handset.Close)
	go func() { handset.runErr <- handset.Run(ctx) }()
	require.NoError(t, handset.Join(testGroup))
	return handset
}

func receiveValue[Value any](t *testing.T, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(eventTimeout):
		require.FailNow(t, "timeout")
	}
	return value
}

func (h *testHandset) waitForEvent(t *testing.T, eventType client.EventType) client.Event {
	t.Helper()
	for {
		if event := receiveValue(t, h.events); event.Type == eventType {
			return event
		}
	}
}

func TestHandset(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "talker", "listener"))
	for _, test := range []struct {
		name string
		run  func(*testing.T, *localcluster.Cluster)
	}{
		{"callbacks may call methods", testMethodsFromCallbacks},
		{"errors", testErrors},
		{"cancellation ends the hold", testCancellation},
		{"slow consumer", testSlowConsumer},
		{"concurrent use", testConcurrentUse},
		{"invalid configuration", testInvalidConfig},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, cluster) })
	}
}

func testMethodsFromCallbacks(t *testing.T, cluster *localcluster.Cluster) {
	frames, listeners := make(chan client.Frame, 1), make(chan *testHandset, 1)
	var firstFrame sync.Once
	listener := connectHandset(t.Context(), t, cluster, "listener", client.Config{OnFrame: func(frame client.Frame) {
		firstFrame.Do(func() {
			self := <-listeners
			assert.Positive(t, self.Stats().FramesPlayed)
			self.Close()
			frames <- frame
		})
	}})
	listeners <- listener
	listener.waitForEvent(t, client.EventJoined)

	talker := connectHandset(t.Context(), t, cluster, "talker", client.Config{})
	grant := clustertest.AcquireFloor(t, talker.Handset, testGroup, talker.events)
	require.Eventually(t, func() bool {
		return assert.NoError(t, talker.SendFrame(testGroup, []byte("audio"))) && len(frames) > 0
	}, eventTimeout, client.FrameDuration)

	frame := <-frames
	require.Equal(t, grant.Token, frame.Token)
	require.Equal(t, "audio", string(frame.Payload))
	require.Equal(t, "talker", listener.waitForEvent(t, client.EventBurstStarted).Talker)
	require.NoError(t, receiveValue(t, listener.runErr))
}

func testErrors(t *testing.T, cluster *localcluster.Cluster) {
	handset := connectHandset(t.Context(), t, cluster, "talker", client.Config{})
	pressButton := func(group string, priority client.Priority) error {
		_, err := handset.Press(group, priority)
		return err
	}
	require.ErrorIs(t, pressButton("other", client.PriorityNormal), client.ErrNotJoined)
	require.ErrorIs(t, pressButton(testGroup, 0), client.ErrInvalidPriority)
	require.ErrorIs(t, handset.SendFrame(testGroup, nil), client.ErrNotHolder)
	clustertest.AcquireFloor(t, handset.Handset, testGroup, handset.events)
	require.ErrorIs(t, pressButton(testGroup, client.PriorityNormal), client.ErrAlreadyPressed)
	require.ErrorIs(t, handset.SendFrame(testGroup, make([]byte, 401)), client.ErrFrameTooLarge)
	handset.Close()
	require.ErrorIs(t, handset.Join(testGroup), client.ErrClosed)
}

func testCancellation(t *testing.T, cluster *localcluster.Cluster) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	handset := connectHandset(ctx, t, cluster, "talker", client.Config{})
	clustertest.AcquireFloor(t, handset.Handset, testGroup, handset.events)
	cancel()
	require.NoError(t, receiveValue(t, handset.runErr))
	require.Equal(t, client.ReasonOffline, handset.waitForEvent(t, client.EventFloorEnded).Reason)
}

func testSlowConsumer(t *testing.T, cluster *localcluster.Cluster) {
	unblocked := make(chan struct{})
	handset := connectHandset(t.Context(), t, cluster, "outsider", client.Config{OnEvent: func(client.Event) { <-unblocked }})
	// Each press of a handset that is not a member is refused, which queues an event.
	require.Eventually(t, func() bool {
		_, err := handset.Press(testGroup, client.PriorityNormal)
		return errors.Is(err, client.ErrClosed)
	}, 2*eventTimeout, time.Millisecond)
	close(unblocked)
	require.ErrorIs(t, receiveValue(t, handset.runErr), client.ErrSlowConsumer)
}

func testConcurrentUse(t *testing.T, cluster *localcluster.Cluster) {
	handset := connectHandset(t.Context(), t, cluster, "talker", client.Config{})
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			for range 20 {
				_, err := handset.Press(testGroup, client.PriorityNormal)
				assert.Contains(t, []error{nil, client.ErrAlreadyPressed, client.ErrClosed}, err)
				handset.Release(testGroup)
				handset.Stats()
			}
			handset.Close()
		})
	}
	users.Wait()
	require.NoError(t, receiveValue(t, handset.runErr))
}

func testInvalidConfig(t *testing.T, cluster *localcluster.Cluster) {
	credentials, err := cluster.IssueHandset("talker", identity.RoleCrew)
	require.NoError(t, err)
	servers := cluster.ListAddressStrings()
	host, port, err := net.SplitHostPort(servers[0])
	require.NoError(t, err)
	for _, config := range []client.Config{
		{Servers: servers},
		{Credentials: credentials},
		{Credentials: credentials, Servers: []string{host}},
		{Credentials: credentials, Servers: []string{":" + port}},
		{Credentials: credentials, Servers: servers, FramesPerDatagram: 100},
	} {
		_, err := client.Connect(config)
		require.ErrorIs(t, err, client.ErrInvalidConfig)
	}
}
