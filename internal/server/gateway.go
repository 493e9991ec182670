package server

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/gateway/browser"
	"ringtalk/internal/media/feed"
	"ringtalk/internal/server/node"
)

// gatewayMount drains the browser gateway when the server leaves the active state, and starts a
// new one if it returns. Its other fields than the atomic ones belong to the event loop.
type gatewayMount struct {
	server     *server
	config     browser.Config
	isDraining bool
	// pendingDrains counts the calls of Gateway.Drain in progress.
	pendingDrains atomic.Int32
}

func (s *server) mountGateway(adminHandler http.Handler) http.Handler {
	mount := &gatewayMount{
		server: s,
		config: browser.Config{
			Site: s.config.Site, CallNode: s.port.Call, Port: s.port, Node: gatewayNode{s.node}, Alarms: s.node.Alarms,
			Acceptor: s.sockets, Links: s.links, AdminHandler: adminHandler, Logger: s.logger,
		},
	}
	s.gateway.Store(browser.New(mount.config))
	mount.followState()
	s.node.Overlay.OnMemberChange(func(wire.ID) {
		mount.followState()
		s.gateway.Load().NotifyServerChange()
	})
	s.node.Drain.SetGatewayCheck(func() bool { return mount.pendingDrains.Load() == 0 })
	return mount
}

func (m *gatewayMount) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.server.gateway.Load().ServeHTTP(w, r)
}

func (m *gatewayMount) followState() {
	isActive := m.server.node.Overlay.Self().State == overlay.StateActive
	switch {
	case isActive && m.isDraining:
		m.server.gateway.Store(browser.New(m.config))
	case !isActive && !m.isDraining:
		m.pendingDrains.Add(1)
		go func(gateway *browser.Gateway) {
			defer m.pendingDrains.Add(-1)
			gateway.Drain(context.Background())
		}(m.server.gateway.Load())
	}
	m.isDraining = !isActive
}

// gatewayNode implements browser.Node.
type gatewayNode struct{ *node.Node }

func (n gatewayNode) FetchFloor(group string, done func(*wire.FloorDescription, error)) {
	n.Controller.FetchFloor(wire.GroupID(group), done)
}

func (n gatewayNode) GetFreeFloorAge(group string, token uint64) (time.Duration, bool) {
	return n.Forwarder.GetFreeFloorAge(wire.GroupID(group), token)
}

func (n gatewayNode) FetchDisplayNames(handsets []string, done func(map[string]string)) {
	n.Directory.FetchDisplayNames(handsets, done)
}

func (n gatewayNode) ReachesMajority(group string) bool {
	voters := n.Overlay.LocateRange(wire.GroupID(group).Range(n.Overlay.RangeCount())).ListVoters()
	return 2*len(slices.DeleteFunc(slices.Clone(voters), n.Overlay.IsAlive)) < len(voters)
}

func (n gatewayNode) AddLocalOutput(key uint64, deliver feed.Output) {
	n.Forwarder.AddLocalOutput(key, deliver)
}

func (n gatewayNode) RemoveLocalOutput(key uint64) { n.Forwarder.RemoveLocalOutput(key) }

func (n gatewayNode) HasLinkBacklog() bool { return n.Admission.HasLinkBacklog() }

func (n gatewayNode) GetLoad() (own, typical float64) {
	return n.Admission.Stats().Load, n.Admission.GetTypicalLoad()
}

func (n gatewayNode) GetCredentials() *identity.Credentials { return n.Endpoint.Credentials() }

func (n gatewayNode) IsAuthorized(peer identity.Identity) bool {
	return n.GetCredentials().TrustsIssuer(peer) && n.Directory.Authorize(peer) == nil
}

func (n gatewayNode) IsDispatcher(peer identity.Identity) bool {
	return n.IsAuthorized(peer) && n.Directory.GetRole(peer) >= identity.RoleDispatcher
}

func (n gatewayNode) DescribeSelf() browser.Server { return describeGateway(n.Overlay.Self()) }

func (n gatewayNode) ListServers() []browser.Server {
	others := slices.DeleteFunc(n.Overlay.Members(), func(member overlay.Member) bool {
		return member.ID == n.Overlay.SelfID() || member.State != overlay.StateActive || !n.Overlay.IsAlive(member.ID)
	})
	return append([]browser.Server{n.DescribeSelf()}, describeGateways(others)...)
}

func (n gatewayNode) GetPlacement(group, handset string) ([]browser.Server, bool) {
	gateways, isKnown := n.Forwarder.GetGateways(wire.GroupID(group), wire.HandsetID(handset))
	return describeGateways(gateways), isKnown
}

func (n gatewayNode) FetchPlacement(group, handset string, done func([]browser.Server)) {
	if servers, isKnown := n.GetPlacement(group, handset); isKnown {
		done(servers)
		return
	}
	n.Directory.FetchSingleGroup(group, false, func(page directoryservice.Page, fetchErr error) {
		if info, err := page.DecodeGroup(group); fetchErr != nil || err != nil {
			done(nil)
		} else {
			done(describeGateways(n.Forwarder.SelectGateways(wire.GroupID(group), wire.HandsetID(handset), info.MemberCount)))
		}
	})
}

func (n gatewayNode) FetchStandingGroups(handset string, done func([]string)) {
	n.Directory.FetchHandsetsByName([]string{handset}, false, func(records map[string]*wire.HandsetRecord, _ map[string]error) {
		done(listStandingGroups(records[handset]))
	})
}

// listStandingGroups orders the groups of record, which may be nil, like Membership.findTalkGroup of the page.
func listStandingGroups(record *wire.HandsetRecord) []string {
	getRank := func(membership *wire.Assignment) int {
		switch {
		case membership.Group == record.GetSelectionProfile().GetHomeGroup():
			return 0
		case membership.IsBroadcast:
			return 3
		case membership.ReceiveOnly:
			return 2
		}
		return 1
	}
	memberships := slices.DeleteFunc(directory.ListMemberships(record), func(membership *wire.Assignment) bool {
		return membership.IncidentOpenedAtMs != 0
	})
	slices.SortStableFunc(memberships, func(a, b *wire.Assignment) int { return getRank(a) - getRank(b) })
	return sliceutil.ConvertAll(memberships, (*wire.Assignment).GetGroup)
}

// describeGateways omits the members that a browser cannot reach.
func describeGateways(members []overlay.Member) (servers []browser.Server) {
	for _, member := range members {
		if member.URL != "" {
			servers = append(servers, describeGateway(member))
		}
	}
	return servers
}

func describeGateway(member overlay.Member) browser.Server {
	return browser.Server{Name: member.Name, Site: member.Site, URL: member.URL, Address: member.Address}
}

// buildEnvironment returns the environment of the node, whose load includes that of the gateway.
func (s *server) buildEnvironment() machine.Environment {
	env := s.port.Environment()
	sampleNodeLoad := env.SampleLoad
	env.SampleLoad = func() machine.Load { return s.gateway.Load().AddLoad(sampleNodeLoad()) }
	return env
}
