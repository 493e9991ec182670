package browser

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	serverListInterval = 3 * time.Second
	// maxListedServers bounds the servers that a page is told about.
	maxListedServers = 12
)

// Server is a server that a page can attach to.
type Server struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// URL is "http://host:port" or "https://host:port", as a browser reaches the server.
	URL string `json:"url"`
	// Address is the server's UDP address.
	Address netip.AddrPort `json:"-"`
}

// refreshServers tells the pages of the servers in service, if those have changed.
func (g *Gateway) refreshServers() {
	var servers []Server
	if g.config.CallNode(func() { servers = g.config.Node.ListServers() }) != nil {
		return
	}
	if previous := g.servers.Swap(&servers); !slices.Equal(*previous, servers) {
		for _, s := range g.listSessions() {
			s.queueServers() // The next pong carries them, so a change of the ring causes no write to every page.
		}
	}
}

// sampleServers returns the local server and others in random order, which spreads the pages' standby
// connections over the overlay.
func (g *Gateway) sampleServers() []Server {
	servers := slices.Clone(*g.servers.Load())
	others := servers[min(1, len(servers)):]
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return servers[:min(len(servers), maxListedServers)]
}

func (s *session) queueServers() {
	s.page.queueMessage(gatewayMessage{"type": "servers", "servers": s.page.gateway.sampleServers()})
}
