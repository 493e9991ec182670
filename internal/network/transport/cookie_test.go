package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
