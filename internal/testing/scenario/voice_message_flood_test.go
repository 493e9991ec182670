package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/handset"
	"ringtalk/internal/testing/sim"
)

// Each message makes every member ask the servers about it.
func TestFloodOfVoiceMessagesRefusesNoPress(t *testing.T) {
	const memberCount, senderCount = 200, 100
	f := &recordingFixture{fixture: startConfiguredCluster(t, sim.Config{
		ServerCount: 3, ServerPacketsPerSecond: 5000, Acceleration: sim.Acceleration{StubsCryptography: true},
	})}
	crew := f.AddHandsets(3, handset.RelayConfig{})
	crewGroup, err := f.CreateGroup("crew", false, crew)
	require.NoError(t, err)
	f.createGroup(false, f.AddHandsets(memberCount, handset.RelayConfig{}))
	senders := f.members[:senderCount]
	for _, sender := range senders {
		f.speakMessage(sender, handset.PriorityNormal, 50)
	}
	for round := range 30 {
		press := crew[round%len(crew)].PressButton(crewGroup, sim.PressConfig{Duration: 300 * time.Millisecond})
		f.RunFor(1200 * time.Millisecond)
		require.True(t, press.IsGranted(), "round %d: %s", round, press.Reason)
	}
	f.waitUntilSent(2*time.Minute, senders...)
}
