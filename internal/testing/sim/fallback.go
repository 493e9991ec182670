package sim

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/handset"
	"ringtalk/internal/server/node"
	"ringtalk/internal/testing/history"
	"ringtalk/internal/testing/workload"
)

// GetFallbackGroup returns the fallback group that suits the present servers of the site with the given index.
func (c *Cluster) GetFallbackGroup(site int) *Group {
	if servers := c.ListSiteServers(site); len(servers) == 1 {
		return &Group{Name: wire.FormatServerFallbackGroup(servers[0].Name())}
	}
	return &Group{Name: wire.FormatFallbackGroup(workload.FormatSiteName(site))}
}

func (c *Cluster) initializePinnedRange(
	server *Server, founders []overlay.Member, states map[string][]*wire.RangeModuleState,
) error {
	if !c.config.HasFallbackGroups {
		return nil
	}
	site, rangeCount := server.Site(), c.config.RangeCount
	group, voters := overlay.PlaceFallbackGroup(founders, site, rangeCount)
	if states[site] == nil {
		states[site] = requireValue(node.EncodePinnedState(group, c.entropy))
	}
	err := replica.InitializePinnedRange(server.Disk, server.ID, rangeCount, group, voters, c.WallClock(), states[site]...)
	if err != nil {
		return fmt.Errorf("initialize the pinned range of %s: %w", server.Name(), err)
	}
	return nil
}

// ListSiteServers returns the servers of the site with the given index, except removed ones.
func (c *Cluster) ListSiteServers(site int) []*Server {
	return selectElements(c.Servers, func(server *Server) bool {
		return server.Site() == workload.FormatSiteName(site) && !server.IsRemoved
	})
}

// ListSiteHandsets returns the handsets of the site with the given index.
func (c *Cluster) ListSiteHandsets(site int) []*Handset {
	return selectElements(c.Handsets, func(user *Handset) bool { return user.Site() == workload.FormatSiteName(site) })
}

// CutOffSite separates the servers and handsets of a site from all others. Unlike with InjectPartition the handsets
// count as connected, so the checker requires them to enter the fallback group, and holds that to every limit.
func (c *Cluster) CutOffSite(site int) *Fault {
	insiders, startTime := c.ListSiteHandsets(site), c.getHistoryTime()
	fault := c.separateNodes(c.ListSiteServers(site), insiders)
	fault.reverts = append(fault.reverts, func() {
		// The checker has no notion of a group that works for only some of its members.
		loss := history.Record{Type: history.TypeQuorumLoss, Time: startTime, EndTime: c.getHistoryTime()}
		for _, insider := range insiders {
			for _, joined := range insider.memberships {
				if joined.group != c.GetFallbackGroup(site).Name && !slices.Contains(loss.Groups, joined.group) {
					loss.Groups = append(loss.Groups, joined.group)
				}
			}
			if !insider.isRevoked && c.config.HasFallbackGroups {
				c.sink.Add(&history.Record{
					Type: history.TypeSiteCut, Time: startTime, EndTime: loss.EndTime, Handset: insider.Name(),
				})
			}
		}
		if len(loss.Groups) > 0 {
			c.sink.Add(&loss)
		}
	})
	return fault
}

// followFallback joins the fallback group when it is first offered, and stays in it.
func (h *Handset) followFallback(event handset.Event) {
	if event.Type != handset.EventFallbackChanged {
		return
	}
	fallback := h.Core.Fallback()
	h.user.RecordFallback(h.getHistoryTime(), fallback.IsActive)
	if fallback.Group != "" && h.findMembership(fallback.Group) == nil {
		h.user.RecordJoin(h.getHistoryTime(), fallback.Group, false)
		h.memberships = append(h.memberships, &membership{group: fallback.Group})
		requireSuccess(h.Core.Join(fallback.Group))
	}
}

// RevokeHandset revokes the certificate of user through server, and passes the outcome to done.
func (c *Cluster) RevokeHandset(server *Server, user *Handset, done func(directory.Outcome)) {
	user.isRevoked = true
	c.BeginRestriction(history.ActionRemove, user.Name(), "")
	changes := []directory.HandsetChange{{Name: user.Name()}, {Mode: directory.ModeRevoke, Name: user.Name()}}
	server.Call(func() {
		server.Node.Directory.ChangeHandsets("simulator", changes, func(outcomes []directory.Outcome) {
			done(outcomes[1])
		})
	})
}

// ReplaceCredentials gives a stopped server new keys for its next start, as replace-server does.
func (s *Server) ReplaceCredentials(validFrom time.Time) {
	request := identity.Request{Name: s.Name(), Kind: identity.KindServer}
	s.credentials = requireValue(s.cluster.authority.Issue(s.cluster.entropy, validFrom, request))
}
