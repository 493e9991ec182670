package generator

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// talkerAnnouncementDelay lets a selected talker send frames before its fault. Other hosts learn
// from those frames that the selection is made.
const talkerAnnouncementDelay = 150 * time.Millisecond

// selectTargets draws this host's share of a fault's online handsets. Among relays it prefers
// those that have forwarded frames.
func (g *Generator) selectTargets(fault *handsetFault) []*simulatedHandset {
	if fault.Action == workload.ActionStallLink {
		return g.selectStalledMembers(fault)
	}
	var preferred, others []*simulatedHandset
	g.callShards(func(s *shard) {
		for _, handset := range s.handsets {
			switch {
			case handset.state != stateOnline:
			case fault.Target == workload.TargetHandset, handset.traffic.relayedBytes > 0:
				preferred = append(preferred, handset)
			case handset.plan.CanRelay:
				others = append(others, handset)
			}
		}
	})
	random := g.config.Plan.NewFaultRandom(fault.index)
	hostRank := (g.config.HostIndex + random.IntN(g.config.HostCount)) % g.config.HostCount
	share := (fault.Count + hostRank) / g.config.HostCount
	for _, candidates := range [][]*simulatedHandset{preferred, others} {
		random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	}
	candidates := slices.Concat(preferred, others)
	return candidates[:min(share, len(candidates))]
}

func (g *Generator) selectStalledMembers(fault *handsetFault) (targets []*simulatedHandset) {
	for _, index := range g.config.Plan.SelectStalledMembers(fault.index) {
		if local := g.handsets[index]; local != nil {
			targets = append(targets, local)
		}
	}
	return targets
}

// observeFrame reports a frame to the faults that target a talker of group. talker is nil if the frame was played.
func (g *Generator) observeFrame(talker *simulatedHandset, group string, token uint64, captureTime history.Time) {
	for _, fault := range g.faults {
		if fault.talkers != nil && fault.talkers.group == group {
			fault.talkers.observeFrame(talker, token, captureTime)
		}
	}
}

// talkerSelector selects the first talkers of a group that capture a frame after a start time.
// Every host counts the same tokens, from its own talkers and from what its listeners play, so
// each talker is selected by its own host without any message between hosts.
type talkerSelector struct {
	group    string
	selected chan *simulatedHandset
	// startTime is a history.Time. It is in the far future unless the selector is armed.
	startTime atomic.Int64

	mutex          sync.Mutex
	remainingCount int
	lastToken      uint64
}

func newTalkerSelector(group string, count int) *talkerSelector {
	selector := &talkerSelector{group: group, remainingCount: count, selected: make(chan *simulatedHandset, count)}
	selector.arm(math.MaxInt64)
	return selector
}

func (s *talkerSelector) arm(startTime history.Time) { s.startTime.Store(int64(startTime)) }

// observeFrame counts the token of a frame. talker is nil unless it captured the frame on this host.
func (s *talkerSelector) observeFrame(talker *simulatedHandset, token uint64, captureTime history.Time) {
	if int64(captureTime) < s.startTime.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if token <= s.lastToken || s.remainingCount == 0 {
		return
	}
	s.lastToken = token
	if s.remainingCount--; s.remainingCount == 0 {
		s.arm(math.MaxInt64)
	}
	if talker != nil {
		s.selected <- talker
	}
}
