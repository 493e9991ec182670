package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/testing/knownissue"
	"ringtalk/internal/testing/simnet"
)

// After a cookie, the dialer assumes that its initiation is queued, and repeats it only after about 2 s.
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
	isEstablished := f.RunUntil(session.IsEstablished, time.Second)
	knownissue.ExpectFailure(t, "seeds-9", func(t knownissue.T) { assert.True(t, isEstablished) })
}
