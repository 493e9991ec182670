package server

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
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

func (n gatewayNode) GetLoad() (own, typical float64) {
	return n.Admission.Stats().Load, n.Admission.GetTypicalLoad()
}

func (n gatewayNode) GetCredentials() *identity.Credentials { return n.Endpoint.Credentials() }

func (n gatewayNode) IsDispatcher(peer identity.Identity) bool {
	return n.GetCredentials().TrustsIssuer(peer) &&
		n.Directory.Authorize(peer) == nil && n.Directory.GetRole(peer) >= identity.RoleDispatcher
}

func (n gatewayNode) ListServers() []browser.Server {
	return append([]browser.Server{describeGateway(n.Overlay.Self())}, n.selectOtherGateways(n.Overlay.Members())...)
}

func (n gatewayNode) ListBetterGateways(group string) []browser.Server {
	return n.selectOtherGateways(n.Forwarder.ListBetterGateways(wire.GroupID(group)))
}

func (n gatewayNode) selectOtherGateways(members []overlay.Member) (servers []browser.Server) {
	for _, member := range members {
		isInService := member.State == overlay.StateActive && n.Overlay.IsAlive(member.ID)
		if member.ID != n.Overlay.SelfID() && member.URL != "" && isInService {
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
