package client_test

import (
	"crypto/rand"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/testing/clustertest"
)

// hookedStore calls onAccess before each Load and Save, which fail with its error.
type hookedStore struct {
	memory   client.MemoryAlarmStore
	onAccess func() error
}

func (s *hookedStore) Load() ([]byte, error) { return nil, s.onAccess() }

func (s *hookedStore) Save(state []byte) error {
	if err := s.onAccess(); err != nil {
		return err
	}
	return s.memory.Save(state)
}

func (s *hookedStore) hasState() bool {
	state, _ := s.memory.Load()
	return state != nil
}

// createOfflineConfig returns the configuration of a handset whose only server never answers.
func createOfflineConfig(t *testing.T) client.Config {
	authority, err := identity.NewAuthority(rand.Reader)
	require.NoError(t, err)
	credentials, err := authority.Issue(rand.Reader, time.Now(), identity.Request{Name: "bo", Kind: identity.KindHandset})
	require.NoError(t, err)
	return client.Config{
		Credentials: (*client.Credentials)(credentials), Servers: []string{clustertest.ReserveAddress(t)},
		AlarmStore: &client.MemoryAlarmStore{},
	}
}

func TestFailedSaveIsRepeated(t *testing.T) {
	for _, closes := range []bool{true, false} {
		var isWritable atomic.Bool
		store := &hookedStore{onAccess: func() error {
			if !isWritable.Load() {
				return errors.New("disk full")
			}
			return nil
		}}
		config := createOfflineConfig(t)
		config.AlarmStore = store
		handset, err := client.Connect(config)
		require.NoError(t, err)
		t.Cleanup(handset.Close)
		_, err = handset.RaiseAlarm(testGroup)
		require.NoError(t, err)
		isWritable.Store(true)
		if closes {
			handset.Close()
			require.True(t, store.hasState())
		}
		require.Eventually(t, store.hasState, eventTimeout, 10*time.Millisecond)
	}
}

func TestStoresAreNotCalledOnSharedLoop(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "talker"))
	loop, err := client.StartLoop(client.LoopConfig{})
	require.NoError(t, err)
	defer loop.Close()
	store := &hookedStore{onAccess: func() error {
		done := make(chan struct{})
		assert.NoError(t, loop.Post(func() { close(done) }))
		select {
		case <-done:
		case <-time.After(eventTimeout / 3):
			t.Error("the loop is blocked during a call of the store")
		}
		return nil
	}}
	talker := &testHandset{events: make(chan client.Event, 1000)}
	credentials, err := cluster.IssueHandset("talker", identity.RoleCrew)
	require.NoError(t, err)
	talker.Handset, err = loop.Connect(client.Config{
		Credentials: credentials, Servers: cluster.ListAddressStrings(), Selection: client.Selection{Selected: testGroup},
		AlarmStore: &client.MemoryAlarmStore{}, BurstStore: store, OnEvent: func(event client.Event) { talker.events <- event },
	})
	require.NoError(t, err)
	go func() { _ = talker.Run(t.Context()) }()
	talker.waitForEvent(t, client.EventJoined)
	_, err = talker.Press(testGroup, client.PriorityNormal)
	require.NoError(t, err)
	talker.waitForEvent(t, client.EventGranted)
	for _, server := range cluster.Servers() {
		server.Kill()
	}
	require.NoError(t, talker.SendFrame(testGroup, []byte("speech")))
	talker.Close()
	assert.True(t, store.hasState())
}

func TestInlineHandsetWaitsForItsStoreOutsideTheLoop(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{ServerCount: 1})
	require.NoError(t, cluster.PutGroup(t.Context(), testGroup, "talker"))
	credentials, err := cluster.IssueHandset("talker", identity.RoleCrew)
	require.NoError(t, err)
	loop, err := client.StartLoop(client.LoopConfig{})
	require.NoError(t, err)
	defer loop.Close()
	var isSlow atomic.Bool
	store := &hookedStore{onAccess: func() error {
		if isSlow.Load() {
			time.Sleep(2 * time.Second) // This exceeds the timeout of Close.
			done := make(chan struct{})
			assert.NoError(t, loop.Post(func() { close(done) }))
			select {
			case <-done:
			case <-time.After(eventTimeout / 3):
				t.Error("the loop is blocked during a call of the store")
			}
		}
		return nil
	}}
	events := &testHandset{events: make(chan client.Event, 1000)}
	var talker *client.InlineHandset
	require.NoError(t, loop.Call(func() (err error) {
		talker, err = loop.AddHandset(client.Config{
			Credentials: credentials, Servers: cluster.ListAddressStrings(), AlarmStore: &client.MemoryAlarmStore{},
			BurstStore: store, OnEvent: func(event client.Event) { events.events <- event },
		}, client.Link{})
		return err
	}))
	invoke := func(operation func()) { require.NoError(t, loop.Post(func() { talker.Invoke(operation) })) }
	invoke(func() { assert.NoError(t, talker.Join(testGroup)) })
	events.waitForEvent(t, client.EventJoined)
	invoke(func() { _, _ = talker.Press(testGroup, client.PriorityNormal) })
	events.waitForEvent(t, client.EventGranted)
	cluster.Servers()[0].Kill()
	isSlow.Store(true)
	hasState := make(chan bool, 1)
	invoke(func() {
		assert.NoError(t, talker.SendFrame(testGroup, []byte("speech")))
		talker.Close(func() {
			talker.Abort()
			hasState <- store.hasState()
		})
	})
	require.True(t, receiveValue(t, hasState))
}

func TestRestartAfterAbortLoadsTheLastWrite(t *testing.T) {
	loop, err := client.StartLoop(client.LoopConfig{})
	require.NoError(t, err)
	defer loop.Close()
	config := createOfflineConfig(t)
	config.AlarmStore = &slowStore{}
	require.NoError(t, loop.Call(func() error {
		first, err := loop.AddHandset(config, client.Link{})
		if err != nil {
			return err
		}
		first.Invoke(func() { _, err = first.RaiseAlarm(testGroup) })
		assert.NoError(t, err)
		first.Abort()
		second, err := loop.AddHandset(config, client.Link{})
		if err == nil {
			assert.Len(t, second.OwnAlarms(), 1)
		}
		return err
	}))
}

type slowStore struct{ client.MemoryAlarmStore }

func (s *slowStore) Save(state []byte) error {
	time.Sleep(100 * time.Millisecond)
	return s.MemoryAlarmStore.Save(state)
}
