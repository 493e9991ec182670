package sim

import (
	"fmt"
	"slices"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset"
	"ringtalk/internal/media/recording/archive"
)

// ListStorageServers returns the servers, removed ones excluded, whose disks have a burst complete and intact.
func (c *Cluster) ListStorageServers(group string, token uint64, frameCount int) []*Server {
	return selectElements(c.Servers, func(server *Server) bool {
		info, _, err := archive.New(server.Recordings).Read(wire.GroupID(group), token, c.WallClock().UnixMilli())
		return !server.IsRemoved && err == nil && info.IsComplete() && int(info.FrameCount) == frameCount
	})
}

// verifyRecordings requires that each burst which was confirmed as stored is, or soon is again, on
// two servers, in two sites if there are several.
func (s *scenario) verifyRecordings() error {
	permanent := selectElements(s.Servers, (*Server).isPermanent)
	hasOtherSite := func(servers []*Server) bool {
		return slices.ContainsFunc(servers, func(server *Server) bool { return server.Site() != servers[0].Site() })
	}
	for _, user := range s.Handsets {
		for _, stored := range user.storedBursts {
			var storageServers []*Server
			isRedundant := func() bool {
				storageServers = s.ListStorageServers(stored.Group, stored.Token, stored.FrameCount)
				return len(storageServers) >= min(len(permanent), 2) && (hasOtherSite(storageServers) || !hasOtherSite(permanent))
			}
			if !isRedundant() && !s.WaitUntil(isRedundant, progressTimeout) {
				return fmt.Errorf("P7: token %d of %s was confirmed as stored, but is only on %v",
					stored.Token, stored.Group, listNames(storageServers))
			}
		}
	}
	return nil
}

func (h *Handset) noteStoredBurst(event handset.Event) {
	if event.Type == handset.EventBurstStored {
		h.storedBursts = append(h.storedBursts, event)
	}
}
