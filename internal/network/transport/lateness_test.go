package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/testing/simnet"
)

func TestReportedLatenessSlowsOnlyHandshakesForWhichNoUserWaits(t *testing.T) {
	f := newFixture(t, 1)
	f.Filter = func(simnet.Packet) bool { return false }
	f.handset.ReportLateness(time.Second)
	f.dialServer()
	f.RunFor(time.Second)
	assert.EqualValues(t, 1, f.handset.Stats().DatagramsSent)
	f.handset.host.Call(f.handset.ExpediteHandshakes)
	f.RunFor(time.Second)
	assert.Greater(t, f.handset.Stats().DatagramsSent, uint64(4))
	f.RunFor(latenessMemory)
	assert.Zero(t, f.handset.GetRetryDelay())
}

func TestStarvedServerKeepsTellingADialerThatItIsQueued(t *testing.T) {
	f := newFixture(t, 1)
	sessions := f.queueHandshakes()
	f.server.SetHandshakeRate(1)
	for range 30 {
		f.server.ReportLateness(time.Second)
		f.RunFor(time.Second)
		require.True(t, sessions[len(sessions)-1].IsHandshakeQueued())
	}
}

func TestHandshakeBetweenServersUsesNoSheddableQueue(t *testing.T) {
	f := newFixture(t, 1)
	f.handset = f.addNode(simnet.HostConfig{Name: "peer"}, identity.KindServer)
	f.Filter = func(packet simnet.Packet) bool {
		assert.False(t, machine.SelectQueue(packet.Datagram).IsSheddable(), "type %d", packet.Datagram[0])
		return true
	}
	f.connectHandset()
}

func TestUnansweredDialsShareTheirLateRetransmissions(t *testing.T) {
	f := newFixture(t, 1)
	f.Filter = func(simnet.Packet) bool { return false }
	var sessions []*Session
	for range 8 {
		sessions = append(sessions, f.dialServer())
	}
	f.RunFor(time.Second)
	promptCount := f.handset.Stats().DatagramsSent
	f.RunFor(20 * time.Second)
	assert.InDelta(t, 20, f.handset.Stats().DatagramsSent-promptCount, 2)
	f.Filter = nil
	f.RunFor(9 * time.Second)
	for _, session := range sessions {
		assert.True(t, session.IsEstablished())
	}
}
