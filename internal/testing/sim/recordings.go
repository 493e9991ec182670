package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/testing/history"
)

// ListStorageServers returns the servers, removed ones excluded, whose disks have a burst complete and intact.
func (c *Cluster) ListStorageServers(group string, token uint64, frameCount int) []*Server {
	return selectElements(c.Servers, func(server *Server) bool {
		record, _, err := archive.New(server.Recordings).Read(wire.GroupID(group), token, c.WallClock().UnixMilli())
		info := record.GetInfo()
		return !server.IsRemoved && err == nil && info.IsComplete() && int(info.FrameCount) == frameCount
	})
}

// maxFetchCount bounds the servers through which verifyRecordings fetches one burst.
const maxFetchCount = 12

type burstID struct {
	group string
	token uint64
}

// verifyRecordings checks each burst that was confirmed as stored (P7).
func (s *scenario) verifyRecordings() error {
	var bursts []handset.Event
	for _, user := range s.Handsets {
		bursts = append(bursts, user.storedBursts...)
	}
	for _, stored := range bursts {
		if err := s.verifyCopies(stored); err != nil {
			return err
		}
	}
	if s.kind == kindOverload { // The hundreds of concurrent requests below would be another overload.
		s.LimitServers(math.MaxInt16)
	}
	var firstErr error
	pendingCount, servers := 0, selectElements(s.Servers, (*Server).isPermanent)
	for index, stored := range bursts {
		for offset := range min(len(servers), maxFetchCount) {
			server := servers[(index*maxFetchCount+offset)%len(servers)]
			finish := func(err error) {
				if pendingCount--; err != nil && firstErr == nil {
					firstErr = fmt.Errorf("P7: token %d of %s, through %s: %w",
						stored.Token, stored.Group, server.Name(), err)
				}
			}
			pendingCount++
			server.Call(func() { s.verifyFetch(server, stored, finish) })
			if offset == index%len(servers)%maxFetchCount {
				pendingCount++
				server.Call(func() { s.verifyDeliveries(server, stored, finish) })
			}
		}
	}
	if !s.WaitUntil(func() bool { return pendingCount == 0 }, progressTimeout) {
		return fmt.Errorf("P7: %d requests for stored bursts got no answer", pendingCount)
	}
	return cmp.Or(firstErr, s.verifyRepairsEnd(servers))
}

// verifyRepairsEnd requires that the stores finish comparing and copying once the faults have ended.
func (s *scenario) verifyRepairsEnd(servers []*Server) error {
	isBusy := func(server *Server) bool {
		stats := server.Node.Recordings.Stats()
		return stats.PendingRepairCount > 0 || stats.PendingRepairBytes > 0 || server.Node.Recordings.Store.CheckCatchUp() != nil
	}
	if !s.WaitUntil(func() bool { return !slices.ContainsFunc(servers, isBusy) }, 2*progressTimeout) {
		return fmt.Errorf("P7: the repair of recordings does not end on %v", listNames(selectElements(servers, isBusy)))
	}
	return nil
}

// verifyCopies requires that a burst is, or soon is again, on two servers, in two sites if there are several.
func (s *scenario) verifyCopies(stored handset.Event) error {
	permanent := selectElements(s.Servers, (*Server).isPermanent)
	hasOtherSite := func(servers []*Server) bool {
		return slices.ContainsFunc(servers, func(server *Server) bool { return server.Site() != servers[0].Site() })
	}
	var stores []*Server
	isRedundant := func() bool {
		stores = s.ListStorageServers(stored.Group, stored.Token, stored.FrameCount)
		return len(stores) >= min(len(permanent), 2) && (hasOtherSite(stores) || !hasOtherSite(permanent))
	}
	if !isRedundant() && !s.WaitUntil(isRedundant, progressTimeout) {
		return fmt.Errorf("P7: token %d of %s was confirmed as stored, but is only on %v",
			stored.Token, stored.Group, listNames(stores))
	}
	return nil
}

// verifyFetch requires that server returns every frame of a burst.
func (s *scenario) verifyFetch(server *Server, stored handset.Event, done func(error)) {
	server.Node.Recordings.Queries.Fetch(stored.Group, stored.Token, func(fetched query.Recording, err error) {
		now := history.ConvertDuration(server.TrueTime())
		isIntact := history.VerifyBurst(fetched.Frames, stored.Group, stored.Token, now)
		if err == nil && (!fetched.IsComplete || len(fetched.Frames) != stored.FrameCount || !isIntact) {
			err = fmt.Errorf("the recording is %+v, expected %d intact frames", fetched.Entry, stored.FrameCount)
		}
		done(err)
	})
}

// verifyDeliveries requires that no answer of server about a burst contradicts what a handset played.
func (s *scenario) verifyDeliveries(server *Server, stored handset.Event, done func(error)) {
	server.Node.Recordings.Receipts.FetchDeliveries(stored.Group, stored.Token,
		func(deliveries []receipt.Delivery, err error) {
			playedCounts := map[string]int{}
			for _, user := range slices.Concat(s.Handsets, s.consoles) {
				playedCounts[user.Name()] += user.playedCounts[burstID{stored.Group, stored.Token}]
			}
			for _, delivery := range deliveries {
				s.coverage["heard_"+string(delivery.Outcome)]++
				if playedCount := playedCounts[delivery.Handset]; !isConsistent(delivery, playedCount) {
					err = fmt.Errorf("%s played %d frames, but the answer is %s: %s",
						delivery.Handset, playedCount, delivery.Outcome, delivery.Explanation)
				}
			}
			done(err)
		})
}

// isConsistent reports whether delivery is true of a handset that played playedCount frames, in all of its runs.
func isConsistent(delivery receipt.Delivery, playedCount int) bool {
	switch delivery.Outcome {
	case receipt.OutcomeUnknown, receipt.OutcomeTalker:
		return true
	case receipt.OutcomeLive:
		return playedCount >= delivery.FrameCount
	default:
		return playedCount == delivery.PlayedFrameCount
	}
}

func (h *Handset) noteStoredBurst(event handset.Event) {
	if event.Type == handset.EventBurstStored {
		h.storedBursts = append(h.storedBursts, event)
	}
}

func (h *Handset) notePlayedFrame(frame handset.Frame) {
	if h.playedCounts == nil {
		h.playedCounts = map[burstID]int{}
	}
	h.playedCounts[burstID{frame.Group, frame.Token}]++
}
