package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/testing/simnet"
)

func TestLostInitiationAfterACookieDelaysAHandshakeByUnderOneSecond(t *testing.T) {
	f := newFixture(t, 1)
	f.queueHandshakes()
	// The filter drops the first initiation of session that has a cookie.
	session, isDropped := f.dialServer(), false
	f.Filter = func(packet simnet.Packet) bool {
		if isDropped || !session.IsHandshakeQueued() || !bytes.Equal(packet.Datagram, session.dialer.packet) {
			return true
		}
		isDropped = true
		return false
	}
	require.True(t, f.RunUntil(func() bool { return isDropped }, time.Second))
	f.server.SetHandshakeRate(MaxHandshakeRate)
	assert.True(t, f.RunUntil(session.IsEstablished, time.Second))
}

func TestLostResponsesAfterACookieDelayASearchBriefly(t *testing.T) {
	f := newFixture(t, 1)
	f.server.SetHandshakeRate(10)
	for range 100 + admissionBurst {
		f.handset.Dial(f.server.host.Address(), f.server.Credentials().ID)
	}
	f.RunFor(time.Second)
	f.handset = f.addNode(simnet.HostConfig{Name: "searching"}, identity.KindHandset)
	// The filter drops the first two responses to session.
	session, droppedCount := f.dialServer(), 0
	f.Filter = func(packet simnet.Packet) bool {
		if packet.Destination != f.handset.host || packetType(packet.Datagram[0]) != packetResponse {
			return true
		}
		droppedCount++
		return droppedCount > 2
	}
	require.True(t, f.RunUntil(func() bool { return droppedCount > 0 }, 200*time.Millisecond), "a search overtakes named dials")
	require.True(t, session.IsHandshakeQueued())
	assert.True(t, f.RunUntil(session.IsEstablished, 1300*time.Millisecond))
}
