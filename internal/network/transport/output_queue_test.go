package transport

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/testing/simnet"
)

const pacedPacketRate = 500

// connectToLimitedServer returns count handsets, and the server's sessions with them. The server knows its link's limit.
func (f *fixture) connectToLimitedServer(count int) (handsets []*testNode, sessions []*Session) {
	for index := range count {
		f.handset = f.addNode(simnet.HostConfig{Name: fmt.Sprint("listener-", index)}, identity.KindHandset)
		f.connectHandset()
		handsets, sessions = append(handsets, f.handset), append(sessions, f.server.session)
	}
	f.RunFor(time.Second)
	f.server.host.PacketLimit.PacketsPerSecond = pacedPacketRate
	f.server.SetLinkInterval(time.Second / pacedPacketRate)
	return handsets, sessions
}

// Up to four times as many messages as the link carries datagrams, with copies, and a protected message in each round.
func TestOverloadedLinkLosesNoFirstTransmissionAndDelaysNoProtectedMessage(t *testing.T) {
	for seed := range uint64(8) {
		f := newFixture(t, seed)
		handsets, sessions := f.connectToLimitedServer(41)
		expected := make([][]string, len(handsets))
		for round := range 100 {
			protectedText := fmt.Sprint("protected-", round)
			f.server.host.Call(func() {
				for index, session := range sessions[1:] {
					if f.Random().IntN(4) > 0 {
						text := fmt.Sprint(round)
						session.Send(kindText, []byte(text))
						expected[index+1] = append(expected[index+1], text)
					}
					for range f.Random().IntN(3) {
						session.Flush()
						session.SendWithOptions(kindText, []byte("copy"), SendOptions{IsRedundant: true})
					}
				}
				sessions[0].SendWithOptions(kindText, []byte(protectedText), SendOptions{IsProtected: true})
			})
			f.RunFor(2 * maxLinkDelay)
			require.Contains(t, handsets[0].texts, protectedText)
		}
		f.RunFor(maxQueueWait + 2*maxLinkDelay)
		for index, handset := range handsets[1:] {
			require.Equal(t, expected[index+1], slices.DeleteFunc(handset.texts, func(text string) bool { return text == "copy" }))
		}
		require.Zero(t, f.server.output.ordinaryCount)
	}
}

func TestRedundantMessageTakesNoDatagramFromAFirstTransmission(t *testing.T) {
	f := newFixture(t, 1)
	handsets, sessions := f.connectToLimitedServer(30)
	f.server.host.Call(func() {
		for _, session := range sessions[:10] {
			session.Send(kindText, []byte("first"))
		}
		sessions[10].SendWithOptions(kindText, []byte("copy"), SendOptions{IsRedundant: true})
		for _, session := range sessions[11:] {
			session.Send(kindText, []byte("first"))
		}
	})
	f.waitUntil(func() bool { return len(handsets[10].texts) > 0 })
	require.Len(t, handsets[29].texts, 1)
}

func TestFalseLinkLimitDelaysOutputByAtMostTheMaximumWait(t *testing.T) {
	f := newFixture(t, 1)
	handsets, sessions := f.connectToLimitedServer(20)
	f.server.host.PacketLimit.PacketsPerSecond = 0
	f.server.SetLinkInterval(time.Second)
	callCount := 0
	paced := f.server.NewPacedOutput(func() { callCount++ })
	f.server.host.Call(func() {
		for _, session := range sessions {
			session.Send(kindText, nil)
			session.Flush()
		}
		for range 2 {
			require.False(t, paced.TrySend(1))
		}
	})
	f.RunFor(maxQueueWait + maxLinkDelay)
	require.Len(t, handsets[19].texts, 1)
	require.Equal(t, 1, callCount)
}
