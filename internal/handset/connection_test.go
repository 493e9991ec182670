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

const startTime = clock.Time(time.Hour)

// newUnansweredHandset returns a handset that appends its events to events.
func newUnansweredHandset(t *testing.T, events *[]Event) *Handset {
	authority, err := identity.NewAuthority(cryptorand.Reader)
	require.NoError(t, err)
	credentials, err := authority.Issue(cryptorand.Reader, time.Now(), identity.Request{Name: "crew-7", Kind: identity.KindHandset})
	require.NoError(t, err)
	env := machine.Environment{
		Scheduler: clock.NewScheduler(startTime), Sender: discardingSender{}, Random: rand.New(rand.NewPCG(1, 1)),
		Entropy: cryptorand.Reader, WallClock: time.Now, Logger: slog.New(slog.DiscardHandler),
	}
	h, err := New(env, Config{
		Credentials: credentials, Servers: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7400")},
		OnEvent: func(event Event) { *events = append(*events, event) },
	})
	require.NoError(t, err)
	return h
}

func TestHandsetThatNeverGetsAnswerReportsOneDisconnectionWithinFiveSeconds(t *testing.T) {
	var events []Event
	h := newUnansweredHandset(t, &events)
	for _, elapsed := range []time.Duration{5 * time.Second, time.Minute} {
		for h.NextDeadline() <= startTime.Add(elapsed) {
			h.Advance(max(h.NextDeadline(), h.env.Scheduler.Now()))
		}
		require.Equal(t, []Event{{Type: EventDisconnected}}, events)
	}
}

func TestStallBeforeTheDeliveryOfAnEventCountsAgainstItsLease(t *testing.T) {
	var events []Event
	h := newUnansweredHandset(t, &events)
	h.emitEvent(Event{Type: EventGranted, Lease: 3 * time.Second})
	h.Advance(startTime.Add(time.Second))
	require.Equal(t, []Event{{Type: EventGranted, Lease: 2 * time.Second}}, events)
}
