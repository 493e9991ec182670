package overlay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringtalk/internal/base/wire"
)

func (r *testRing) announceCapacities(capacities ...uint32) {
	for index, capacity := range capacities {
		server := r.servers[index]
		server.host.Call(func() { server.AnnounceCapacity(capacity) })
	}
	r.network.RunFor(time.Second)
}

func (r *testRing) listWeights(viewer *testServer) (weights []float64) {
	for _, server := range r.servers {
		member, _ := viewer.GetMember(server.SelfID())
		weights = append(weights, viewer.GetWeight(member.Capacity))
	}
	return weights
}

func TestAllServersDeriveTheSameWeightsFromRandomCapacities(t *testing.T) {
	ring, random := startRing(t, newTestNetwork(), 9, 16), rand.New(rand.NewPCG(1, 2))
	var notified []wire.ID
	ring.servers[0].OnWeightChange(func(id wire.ID) { notified = append(notified, id) })
	for range 30 {
		previous, capacities := ring.listWeights(ring.servers[0]), make([]uint32, len(ring.servers))
		for index := range capacities {
			capacities[index] = 1000 << random.IntN(7)
		}
		notified = nil
		ring.announceCapacities(capacities...)
		median := slices.Sorted(slices.Values(capacities))[len(capacities)/2]
		var expected []float64
		for index, capacity := range capacities {
			expected = append(expected, map[uint32]float64{0: 1, 1: 1, 2: 1, 4: 1.0 / 3}[median/capacity])
			if expected[index] != previous[index] {
				require.Contains(t, notified, ring.servers[index].SelfID())
			}
		}
		for _, server := range ring.servers {
			require.InDeltaSlice(t, expected, ring.listWeights(server), 1e-9)
		}
	}
}

func TestSuccessorsAddUpToTheirCountAndOtherKeysStay(t *testing.T) {
	const keyCount = 6000
	ring := startRing(t, newTestNetwork(), 5, 16)
	ring.announceCapacities(40_000, 40_000, 40_000, 10_000, 2000)
	viewer, acceptedCounts := ring.servers[0], map[uint32]float64{}
	for index := range keyCount {
		key := wire.GroupID(fmt.Sprint("group-", index))
		require.Len(t, viewer.ListWeightedSuccessors(key, "", 5), 5, "a server without weight is still the last choice")
		expected := slices.DeleteFunc(viewer.ListSuccessors(key, "", 5), func(member Member) bool {
			return member.Capacity == 2000
		})[:2]
		if expected[0].Capacity == 40_000 {
			expected = expected[:1]
		}
		require.Equal(t, expected, viewer.ListWeightedSuccessors(key, "", 1))
		for _, member := range viewer.Members() {
			if viewer.AcceptsKey(&member, key) {
				acceptedCounts[member.Capacity] += 1.0 / keyCount
			}
		}
	}
	assert.InDeltaMapValues(t, map[uint32]float64{40_000: 3, 10_000: 1.0 / 3}, acceptedCounts, 0.03)
}
