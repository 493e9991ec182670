package server

import (
	"context"
	"net/http"
	"sync/atomic"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/gateway/browser"
)

// gatewayMount drains the browser gateway when the server leaves the active state, and starts a
// new one if it returns. Its other fields than the atomic ones belong to the event loop.
type gatewayMount struct {
	server     *server
	config     browser.Config
	current    atomic.Pointer[browser.Gateway]
	isDraining bool
	// pendingDrains counts the calls of Gateway.Drain in progress.
	pendingDrains atomic.Int32
}

func (s *server) mountGateway(adminHandler http.Handler) http.Handler {
	mount := &gatewayMount{
		server: s,
		config: browser.Config{
			Site: s.config.Site, ListServers: s.listGatewayServers, AdminHandler: adminHandler,
			FetchFloor: s.fetchGatewayFloor, Logger: s.logger,
		},
	}
	mount.current.Store(browser.New(mount.config))
	mount.followState()
	s.node.Overlay.OnMemberChange(func(wire.ID) { mount.followState() })
	s.node.Operations.SetGatewayCheck(func() bool { return mount.pendingDrains.Load() == 0 })
	return mount
}

func (m *gatewayMount) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.current.Load().ServeHTTP(w, r)
}

func (m *gatewayMount) followState() {
	isActive := m.server.node.Overlay.Self().State == overlay.StateActive
	switch {
	case isActive && m.isDraining:
		m.current.Store(browser.New(m.config))
	case !isActive && !m.isDraining:
		m.pendingDrains.Add(1)
		go func(gateway *browser.Gateway) {
			defer m.pendingDrains.Add(-1)
			gateway.Drain(context.Background())
		}(m.current.Load())
	}
	m.isDraining = !isActive
}

// fetchGatewayFloor is a browser.FloorFetcher.
func (s *server) fetchGatewayFloor(group string, done func(*wire.FloorDescription)) {
	err := s.port.Post(func() {
		s.node.Controller.FetchFloor(wire.GroupID(group), func(description *wire.FloorDescription, err error) {
			if err != nil {
				description = nil
			}
			done(description)
		})
	})
	if err != nil {
		done(nil)
	}
}

// listGatewayServers returns this server, followed by the other servers in service.
func (s *server) listGatewayServers() (servers []browser.Server) {
	convert := func(member overlay.Member) browser.Server {
		return browser.Server{Name: member.Name, Site: member.Site, URL: member.URL, Address: member.Address}
	}
	err := s.port.Call(func() {
		ring := s.node.Overlay
		servers = append(servers, convert(ring.Self()))
		for _, member := range ring.Members() {
			if member.ID != ring.SelfID() && member.URL != "" && member.State == overlay.StateActive && ring.IsAlive(member.ID) {
				servers = append(servers, convert(member))
			}
		}
	})
	if err != nil {
		return []browser.Server{{Site: s.config.Site, URL: s.config.HTTP.URL}}
	}
	return servers
}
