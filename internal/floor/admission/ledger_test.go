package admission

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// modelBurst is a reserved burst whose frames arrive in some of the samples from startDelay to endIndex.
type modelBurst struct{ sampleIndex, startDelay, endIndex, silentCount int }

// Whatever delays its frames, each reserved burst counts exactly once from its reservation to its end.
func TestLedgerCountsTheReservedBurstsOfRandomSequences(t *testing.T) {
	for seed := range uint64(50) {
		random, bursts := rand.New(rand.NewPCG(seed, 0)), map[int]*modelBurst{}
		var actual ledger
		for range 300 {
			var streams []Stream
			for index := range 8 {
				group, burst := buildGroupID(index), bursts[index]
				if burst == nil && random.IntN(3) == 0 {
					startDelay := random.IntN(maxSilentSampleCount)
					burst = &modelBurst{startDelay: startDelay, endIndex: startDelay + 1 + random.IntN(20)}
					bursts[index] = burst
					actual.reserve(group, burstRate)
				}
				if burst == nil {
					continue
				}
				switch burst.sampleIndex++; {
				case burst.sampleIndex <= burst.startDelay:
					if random.IntN(2) == 0 { // The end of the group's previous burst is repeated.
						streams = append(streams, Stream{Group: group, HasEnded: true})
					}
				case burst.sampleIndex > burst.endIndex:
					streams = append(streams, Stream{Group: group, HasEnded: true})
					delete(bursts, index)
				case burst.sampleIndex == burst.startDelay+1:
					streams = append(streams, Stream{Group: group})
				case burst.silentCount < maxSilentSampleCount && random.IntN(3) == 0:
					burst.silentCount++
				default:
					burst.silentCount = 0
					streams = append(streams, Stream{Group: group, ListenerCount: listenersPerGroup, IsMeasured: true})
				}
			}
			actual.addSample(streams, false)
			require.Equal(t, len(bursts)*burstRate, actual.rate, "seed %d", seed)
		}
	}
}

func TestUnusedReservationExpires(t *testing.T) {
	var bursts ledger
	bursts.reserve(buildGroupID(0), burstRate)
	for range maxSilentSampleCount + 1 {
		require.Equal(t, burstRate, bursts.rate)
		bursts.addSample(nil, false)
	}
	require.Zero(t, bursts.rate)
	require.Empty(t, bursts.entries)
}

func TestStreamWithoutReservationCountsOnceItIsSustained(t *testing.T) {
	var bursts ledger
	streams := []Stream{{Group: buildGroupID(0), ListenerCount: listenersPerGroup, IsMeasured: true}}
	for _, sampled := range [][]Stream{streams, streams, nil, streams, streams} {
		bursts.addSample(sampled, false)
		require.Zero(t, bursts.rate)
	}
	bursts.addSample(streams, false)
	require.Equal(t, burstRate, bursts.rate)
}

func TestStreamWithoutReservationCountsAtOnceDuringALinkBacklog(t *testing.T) {
	var bursts ledger
	bursts.addSample([]Stream{{Group: buildGroupID(0), ListenerCount: listenersPerGroup}}, true)
	require.Equal(t, burstRate, bursts.rate)
}
