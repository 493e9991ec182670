package floor

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func TestSpansExpectOnlyUnexpiredRecordingsAndNearlyAllOfThem(t *testing.T) {
	const longestRetention = 16_000
	for seed := range uint64(50) {
		random, state, bursts := rand.New(rand.NewPCG(seed, 0)), &wire.FloorState{}, map[uint64]*wire.BurstInfo{}
		var now int64
		retention := int64(longestRetention)
		for range 300 {
			if now, state.Token = now+random.Int64N(400), state.Token+1; random.IntN(40) == 0 {
				retention, state.Token = random.Int64N(3)*longestRetention/2, state.Token+random.Uint64N(3)
			}
			if state.Burst = (&wire.BurstInfo{Token: state.Token, StartedAtMs: now}); retention > 0 {
				state.Burst.ExpiresAtMs = now + retention
			}
			bursts[state.Token] = state.Burst
			TrackRecording(state, state.Burst)
			require.LessOrEqual(t, len(state.RecordedSpans), maxSpanCount)
			for token := range state.Token + 2 {
				remaining := bursts[token].GetExpiresAtMs() - now
				if isExpected := ExpectsRecording(state, token, now); isExpected && remaining <= 0 ||
					!isExpected && remaining > longestRetention/spansPerRetention {
					t.Fatalf("seed %d: token %d expires in %d ms, but ExpectsRecording is %t", seed, token, remaining, isExpected)
				}
			}
		}
	}
}
