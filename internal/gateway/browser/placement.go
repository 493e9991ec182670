package browser

import (
	"context"
	"slices"
	"sync"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/identity"
)

// A gateway takes the stream of each group of its pages, so a page costs least at the servers that carry its group
// anyway. Those are its placement. The page stores it and dials it first, and a page without one sends "locate" before
// its hello, which costs no handshake but that of TLS. journal/page-placement.md has the figures.

const (
	// locateTimeout bounds the wait for the directory. The page then stays where it is.
	locateTimeout = time.Second
	// placementInterval is how often the placement of an unchanged group is computed again.
	placementInterval = 30 * time.Second
	// maxPlacementsPerCall bounds the time for which updatePlacements occupies the server's loop.
	maxPlacementsPerCall = 32
)

// selectPlacementGroup returns the group in which the user works, or "". An incident does not count, because it is
// short and spread over many servers.
func selectPlacementGroup(selection client.Selection) string {
	group := selection.Selected
	for _, incident := range slices.Backward(selection.Incidents) {
		if incident.Group == group {
			group = incident.Previous
		}
	}
	if group == "" && len(selection.Scanned) > 0 {
		return selection.Scanned[0]
	}
	return group
}

// answerLocate sends the placement, which is empty for a console and for credentials that this overlay does not accept.
func (p *page) answerLocate(ctx context.Context, request pageMessage) error {
	credentials, err := p.completeDelegation(request.Delegation)
	if err != nil {
		return err
	}
	node, certificate := p.gateway.config.Node, credentials.Certificate
	var verifier *identity.Credentials
	var isAuthorized bool
	var self Server
	err = p.gateway.config.CallNode(func() {
		verifier, isAuthorized = node.GetCredentials(), node.IsAuthorized(certificate.Identity)
		self = node.DescribeSelf()
	})
	if err != nil {
		return err
	}
	answer := placementMessage{Type: "placement", Servers: []Server{}}
	if isAuthorized && verifier.VerifyPeer(certificate, time.Now()) == nil && credentials.Role == identity.RoleCrew {
		answer.Sender = &self
		answer.Servers = append(answer.Servers, p.gateway.fetchPlacement(ctx, credentials.Name, request.Selection)...)
	}
	p.sendMessage(answer)
	return nil
}

// fetchPlacement uses the group that the page is going to select if handset is no member of that of selection.
func (g *Gateway) fetchPlacement(ctx context.Context, handset string, selection client.Selection) []Server {
	node, results := g.config.Node, make(chan []Server, 1)
	_ = g.config.CallNode(func() { // The timeout covers a stopped loop.
		node.FetchStandingGroups(handset, func(groups []string) {
			if len(groups) == 0 {
				results <- nil
				return
			}
			group := groups[max(slices.Index(groups, selectPlacementGroup(selection)), 0)]
			node.FetchPlacement(group, handset, func(servers []Server) { results <- servers })
		})
	})
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	select {
	case servers := <-results:
		return servers
	case <-ctx.Done():
		return nil
	}
}

type placementMessage struct {
	Type    string   `json:"type"`
	Servers []Server `json:"servers"`
	// Sender is the gateway's own server. Only the answer to "locate" has it.
	Sender *Server `json:"sender,omitempty"`
}

// placementState is what a session has told its page.
type placementState struct {
	// mutex guards group and dueAt.
	mutex sync.Mutex
	group string
	dueAt time.Time
	// sent belongs to Gateway.updatePlacements. It is nil before the first message.
	sent []Server
}

// noteSelection takes the page's selection, which may be unchanged.
func (s *placementState) noteSelection(selection client.Selection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if group := selectPlacementGroup(selection); group != s.group {
		s.group, s.dueAt = group, time.Time{}
	}
}

// takeDueGroup returns the page's group if its placement is due and isJoined accepts it, and otherwise "".
func (s *placementState) takeDueGroup(now time.Time, isJoined func(group string) bool) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Before(s.dueAt) || !isJoined(s.group) {
		return ""
	}
	s.dueAt = now.Add(placementInterval)
	return s.group
}

func (s *session) isStandby() bool {
	s.user.mutex.Lock()
	defer s.user.mutex.Unlock()
	return s.user.isStandby
}

func (s *floorSubscription) isJoined(group string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.joinedGroups, group)
}

// updatePlacements tells the pages whose audio this gateway carries of a changed placement.
func (g *Gateway) updatePlacements() {
	type update struct {
		session *session
		group   string
		servers []Server
		isKnown bool
	}
	var updates []*update
	now := time.Now()
	for _, s := range g.listSessions() {
		if s.page.isConsole || s.isStandby() {
			continue
		}
		if group := s.placement.takeDueGroup(now, s.floors.isJoined); group != "" {
			updates = append(updates, &update{session: s, group: group})
		}
	}
	for chunk := range slices.Chunk(updates, maxPlacementsPerCall) {
		err := g.config.CallNode(func() {
			for _, due := range chunk {
				due.servers, due.isKnown = g.config.Node.GetPlacement(due.group, due.session.admin.credentials.Load().Name)
			}
		})
		for _, due := range chunk {
			state := &due.session.placement
			if err == nil && due.isKnown && (state.sent == nil || !slices.Equal(state.sent, due.servers)) {
				state.sent = append([]Server{}, due.servers...)
				due.session.page.queueMessage(placementMessage{Type: "placement", Servers: state.sent}) // The next write carries it.
			}
		}
	}
}

// refusesPlacedPages reports whether a page that has other servers to try should use one of those. Stalls
// hardly affect a standby.
func (g *Gateway) refusesPlacedPages(isStandby bool) bool {
	return g.load.isShedding.Load() || g.load.stalls.isStalling.Load() && !isStandby
}
