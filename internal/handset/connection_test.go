package handset

import (
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
)

type discardingSender struct{}

func (discardingSender) SendDatagram(netip.AddrPort, []byte) {}

func TestHandsetThatNeverGetsAnswerReportsOneDisconnectionWithinFiveSeconds(t *testing.T) {
	authority, err := identity.NewAuthority(cryptorand.Reader)
	require.NoError(t, err)
	credentials, err := authority.Issue(cryptorand.Reader, time.Now(), identity.Request{Name: "crew-7", Kind: identity.KindHandset})
	require.NoError(t, err)
	start := clock.Time(time.Hour)
	env := machine.Environment{
		Scheduler: clock.NewScheduler(start), Sender: discardingSender{}, Random: rand.New(rand.NewPCG(1, 1)),
		Entropy: cryptorand.Reader, WallClock: time.Now, Logger: slog.New(slog.DiscardHandler),
	}
	var events []Event
	h, err := New(env, Config{
		Credentials: credentials, Servers: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7400")},
		OnEvent: func(event Event) { events = append(events, event) },
	})
	require.NoError(t, err)
	for _, elapsed := range []time.Duration{5 * time.Second, time.Minute} {
		for h.NextDeadline() <= start.Add(elapsed) {
			h.Advance(max(h.NextDeadline(), env.Scheduler.Now()))
		}
		require.Equal(t, []Event{{Type: EventDisconnected}}, events)
	}
}
