package floor

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func keepExpiry(_, expiresAtMillis int64) int64 { return expiresAtMillis }

// checkRandomGrants passes the remaining retention of every token after each grant to isCorrect.
func checkRandomGrants(t *testing.T, isVersion5 bool, isCorrect func(isExpected bool, remaining, spanMillis int64) bool) {
	const longestRetention = 16_000
	for seed := range uint64(50) {
		random, state, bursts := rand.New(rand.NewPCG(seed, 0)), &wire.FloorState{}, map[uint64]*wire.BurstInfo{}
		now, retention := int64(longestRetention), int64(longestRetention)
		for range 300 {
			if now, state.Token = now+random.Int64N(400), state.Token+1; random.IntN(40) == 0 {
				retention, state.Token = random.Int64N(3)*longestRetention/2, state.Token+random.Uint64N(3)
			}
			if state.Burst = (&wire.BurstInfo{Token: state.Token, StartedAtMs: now}); retention > 0 {
				state.Burst.ExpiresAtMs = now + retention
			}
			bursts[state.Token] = state.Burst
			var expired *wire.ExpiredSpans
			if isVersion5 {
				expired = ListExpiredSpans(state, now, keepExpiry)
			}
			TrackRecording(state, state.Burst, expired)
			require.LessOrEqual(t, len(state.RecordedSpans), 2*spansPerRetention)
			for token := range state.Token + 2 {
				remaining, isExpected := bursts[token].GetExpiresAtMs()-now, ExpectsRecording(state, token, now, keepExpiry)
				if !isCorrect(isExpected, remaining, longestRetention/spansPerRetention) {
					t.Fatalf("seed %d: token %d expires in %d ms, but ExpectsRecording is %t", seed, token, remaining, isExpected)
				}
			}
		}
	}
}

func TestSpansOfVersion4ExpectOnlyUnexpiredRecordingsAndNearlyAllOfThem(t *testing.T) {
	checkRandomGrants(t, false, func(isExpected bool, remaining, spanMillis int64) bool {
		return isExpected && remaining > 0 || !isExpected && remaining <= spanMillis
	})
}

func TestSpansExpectEveryUnexpiredRecordingAndNoneThatExpiredLongAgo(t *testing.T) {
	checkRandomGrants(t, true, func(isExpected bool, remaining, spanMillis int64) bool {
		return isExpected && remaining > -spanMillis || !isExpected && remaining <= 0
	})
}

// trackTwoRecordings returns a floor with one span, whose tokens 1 and 2 expire at 16,000 and 16,900 ms.
func trackTwoRecordings() *wire.FloorState {
	state := &wire.FloorState{}
	for index, startMillis := range []int64{0, 900} {
		burst := &wire.BurstInfo{Token: uint64(index + 1), StartedAtMs: startMillis, ExpiresAtMs: startMillis + 16_000}
		TrackRecording(state, burst, &wire.ExpiredSpans{})
	}
	return state
}

func TestRecordingIsExpectedUntilItsOwnExpiry(t *testing.T) {
	assert.True(t, ExpectsRecording(trackTwoRecordings(), 2, 16_899, keepExpiry))
	assert.False(t, ExpectsRecording(trackTwoRecordings(), 2, 16_900, keepExpiry))
}
