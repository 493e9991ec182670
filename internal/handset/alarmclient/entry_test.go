package alarmclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/netem"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/testing/simnet"
)

func TestReportsLeaveAFailedServerWithALongRoundTrip(t *testing.T) {
	f, isReported := newFixture(t), false
	otherHost := f.AddHost(simnet.HostConfig{Name: "west"})
	_, other := f.bootEndpoint(otherHost, identity.KindServer)
	other.Handle(wire.KindAlarmReport, transport.FromHandsets, func(*transport.Session, []byte) { isReported = true })
	f.serverHost.SetLink(netem.Profile{Delay: time.Second})
	var slow *transport.Session
	f.handsetHost.Call(func() {
		slow = f.pool.Acquire(wire.ServerID("east"), f.serverHost.Address())
		f.pool.Acquire(wire.ServerID("west"), otherHost.Address())
	})
	f.RunFor(8 * time.Second)
	require.Greater(t, slow.RoundTripTime(), time.Second)
	f.serverHost.SetDisconnected(true)
	// A pick without a request leaves the other server unanswered too.
	f.handsetHost.Call(func() { require.NotSame(t, slow, f.pool.PickEntry(0)) })
	f.RunFor(time.Second)
	f.handsetHost.Call(func() {
		sender, err := NewSender(f.env, f.endpoint, f.pool, f.exchanges, SenderConfig{Handset: testHandsetName, OnChange: func(alarm.Info) {}})
		require.NoError(t, err)
		sender.RaiseAlarm("north")
	})
	require.True(t, f.RunUntil(func() bool { return isReported }, 1500*time.Millisecond))
}

func TestReportReachesAServerWhoseTurnsOtherRequestsTake(t *testing.T) {
	f, isReported := newFixture(t), false
	runningHost := f.AddHost(simnet.HostConfig{Name: "west"})
	_, server := f.bootEndpoint(runningHost, identity.KindServer)
	server.Handle(wire.KindAlarmReport, transport.FromHandsets, func(*transport.Session, []byte) { isReported = true })
	runningHost.SetLink(netem.Profile{Delay: 10 * time.Millisecond})
	var running *transport.Session
	f.handsetHost.Call(func() {
		f.pool.Acquire(wire.ServerID("east"), f.serverHost.Address())
		running = f.pool.Acquire(wire.ServerID("west"), runningHost.Address())
	})
	f.RunFor(time.Second)
	f.serverHost.SetDisconnected(true)
	// These picks represent requests that the running server cannot answer, as without a majority.
	runOtherRequests := func(duration time.Duration) {
		for range duration / time.Millisecond {
			f.RunFor(time.Millisecond)
			f.handsetHost.Call(func() {
				if f.pool.PickEntry(1) != running {
					f.pool.PickEntry(1)
				}
			})
		}
	}
	runOtherRequests(time.Second)
	f.handsetHost.Call(func() {
		sender, err := NewSender(f.env, f.endpoint, f.pool, f.exchanges, SenderConfig{Handset: testHandsetName, OnChange: func(alarm.Info) {}})
		require.NoError(t, err)
		sender.RaiseAlarm("north")
	})
	runOtherRequests(1500 * time.Millisecond)
	require.True(t, isReported)
}
