package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// scriptedAnswer is the result of one lookup, which takes delay.
type scriptedAnswer struct {
	address string
	err     error
	delay   time.Duration
}

var (
	errServerFailure = &net.DNSError{IsTemporary: true}
	errTimeout       = &net.DNSError{IsTemporary: true, IsTimeout: true}
	errNotFound      = &net.DNSError{IsNotFound: true}
)

func TestLookup(t *testing.T) {
	const first, second = "192.0.2.1", "192.0.2.2"
	for name, test := range map[string]struct {
		answers []scriptedAnswer
		// expected has the result of each call: an address, or "" for an error.
		expected []string
	}{
		"slow first answer": {[]scriptedAnswer{{address: first, delay: 30 * time.Second}}, []string{first}},
		"temporary failure": {[]scriptedAnswer{{err: errServerFailure}, {address: first}}, []string{first}},
		"changed address":   {[]scriptedAnswer{{address: first}, {address: second}}, []string{first, second}},
		"slow change, then a timeout": {
			[]scriptedAnswer{{address: first}, {address: second, delay: 5 * time.Second}, {err: errTimeout}},
			[]string{first, first, second},
		},
		"deleted name": {
			[]scriptedAnswer{{address: first}, {err: errNotFound}, {err: errTimeout}}, []string{first, "", ""},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var lookupCount atomic.Int32
				names := &cache{lookupHost: func(string) ([]netip.Addr, error) {
					answer := test.answers[lookupCount.Add(1)-1]
					if time.Sleep(answer.delay); answer.err != nil {
						return nil, answer.err
					}
					return []netip.Addr{netip.MustParseAddr("::ffff:" + answer.address)}, nil
				}}
				for _, expected := range test.expected {
					if addresses, err := names.lookup(t.Context(), "n1.test"); expected == "" {
						require.Error(t, err)
					} else {
						require.Equal(t, []netip.Addr{netip.MustParseAddr(expected)}, addresses)
					}
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

func TestRaceSkipsFailedAndSlowCandidatesAndDiscardsLateResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		discarded, start := make(chan string, 1), time.Now()
		attempt := func(_ context.Context, candidate string) (string, error) {
			switch candidate {
			case "failing":
				return "", errors.New("refused")
			case "slow":
				time.Sleep(time.Minute)
			}
			return candidate, nil
		}
		discard := func(result string) { discarded <- result }
		result, err := Race(t.Context(), []string{"failing", "slow", "working", "unused"}, attempt, discard)
		require.NoError(t, err)
		require.Equal(t, "working", result)
		require.Equal(t, attemptDelay, time.Since(start))
		require.Equal(t, "slow", <-discarded)
		_, err = Race(t.Context(), []string{"failing", "failing"}, attempt, discard)
		require.ErrorContains(t, err, "refused")
	})
}
