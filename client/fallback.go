package client

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/handset"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/network/reachability"
	"ringtalk/internal/network/tunnel"
)

// fallback drives a reachability.Selector between a handset and its port. It is the port's machine, and
// belongs to the loop's goroutine.
type fallback struct {
	*handset.Handset
	selector  *reachability.Selector
	locator   *serverLocator
	port      *eventloop.Port
	scheduler *clock.Scheduler
	logger    *slog.Logger
	// lifetime ends with the loop.
	lifetime  context.Context
	tunnels   map[*tunnel.Client]struct{}
	isStopped bool
	// servers has those that the handset has used, the latest last. urlTimer asks for their URLs.
	servers  []knownServer
	urlTimer *clock.Timer
}

const (
	// maxKnownServers exceeds the number of servers that a handset remembers.
	maxKnownServers = 64
	// urlRequestInterval keeps the requests for URLs out of a surge of connections.
	urlRequestInterval = 10 * time.Second
	maxURLRequestCount = 3
)

// knownServer keeps a server's URL for the time when no server can be asked.
type knownServer struct {
	address      netip.AddrPort
	url          string
	requestCount int
}

// newFallback returns the fallback and the environment for the handset, which attach must then get.
func newFallback(lifetime context.Context, config Config, port *eventloop.Port) (*fallback, machine.Environment) {
	f := &fallback{port: port, logger: config.Logger, lifetime: lifetime, tunnels: map[*tunnel.Client]struct{}{}}
	f.locator = newServerLocator(lifetime, config, func(address netip.AddrPort, found location) {
		f.post(func() { f.addLocation(address, found) })
	})
	env := port.Environment()
	f.scheduler, f.urlTimer = env.Scheduler, env.Scheduler.NewTimer(f.requestURLs)
	env.Sender = placeholderFilter{env.Sender}
	f.selector = reachability.New(env, reachability.Config{
		Locate: f.locateServer, OpenTunnel: f.openTunnel, OnPathChange: f.handlePathChange,
	})
	env.Sender = f.selector
	return f, env
}

func (f *fallback) attach(core *handset.Handset) {
	f.Handset = core
	core.OnServerURL(func(address netip.AddrPort, url string) {
		f.addLocation(address, location{url: url})
		f.locator.locateURL(address, url)
	})
	core.OnServerSession(f.addServer)
	core.OnWrongPeer(f.selector.HandleWrongPeer)
	f.port.Attach(f)
}

// HandleDatagram implements machine.Machine.
func (f *fallback) HandleDatagram(now clock.Time, source netip.AddrPort, datagram []byte) {
	f.scheduler.SetTime(now)
	if f.selector.HandleUDPDatagram(now, source, datagram) {
		f.Handset.HandleDatagram(now, source, datagram)
	}
}

func (f *fallback) handlePathChange() {
	f.SetUsesTunnel(f.selector.UsesTunnel())
	f.NotifyNetworkChange()
}

func (f *fallback) locateServer(address netip.AddrPort) {
	f.RequestServerURL(address)
	f.locator.locateAddress(address)
	if known := f.findServer(address); known != nil {
		url := cmp.Or(known.url, httpapi.GetDefaultURL(address.String()))
		f.scheduler.AfterFunc(0, func() { f.selector.AddLocation(address, nil, url) })
	}
}

func (f *fallback) findServer(address netip.AddrPort) *knownServer {
	if index := slices.IndexFunc(f.servers, func(known knownServer) bool { return known.address == address }); index >= 0 {
		return &f.servers[index]
	}
	return nil
}

func (f *fallback) addServer(address netip.AddrPort) {
	if known := f.findServer(address); known != nil {
		known.requestCount = 0
	} else {
		f.servers = append(f.servers[max(len(f.servers)-maxKnownServers+1, 0):], knownServer{address: address})
	}
	f.urlTimer.ResetIfEarlier(f.scheduler.Now().Add(urlRequestInterval))
}

func (f *fallback) addLocation(address netip.AddrPort, found location) {
	if found.url != "" {
		f.addServer(address)
		f.findServer(address).url = found.url
	}
	f.selector.AddLocation(address, found.alternatives, found.url)
}

func (f *fallback) requestURLs() {
	for index := range f.servers {
		if known := &f.servers[index]; known.url == "" && known.requestCount < maxURLRequestCount {
			known.requestCount++
			f.RequestServerURL(known.address)
			f.urlTimer.ResetAfter(urlRequestInterval)
		}
	}
}

func (f *fallback) openTunnel(address netip.AddrPort, url string) reachability.Tunnel {
	opened := tunnel.NewClient(f.lifetime)
	f.tunnels[opened] = struct{}{}
	go func() {
		err := opened.Run(url, func(datagram []byte) {
			f.post(func() {
				f.selector.HandleTunnelDatagram(address, opened)
				f.Handset.HandleDatagram(f.scheduler.Now(), address, datagram)
			})
		})
		f.logger.Debug("tunnel ended", "url", url, "error", err)
		f.post(func() {
			delete(f.tunnels, opened)
			f.selector.HandleTunnelEnd(address, opened)
			f.SetUsesTunnel(f.selector.UsesTunnel())
		})
	}()
	return opened
}

// post runs call on the loop, unless the handset has stopped. Any other goroutine may use it.
func (f *fallback) post(call func()) {
	_ = f.port.Post(func() {
		if !f.isStopped {
			call()
		}
	})
}

func (f *fallback) stop() {
	f.isStopped = true
	for open := range f.tunnels {
		open.Close()
	}
}

// UsesTunnel is like Handset.UsesTunnel.
func (h *InlineHandset) UsesTunnel() bool {
	return h.fallback != nil && h.fallback.selector.UsesTunnel()
}

// UsesTunnel reports whether UDP gets no answer, so that the handset reaches a server through its
// HTTPS port. Packet loss then delays the audio behind it, and the handset does not act as a relay.
func (h *Handset) UsesTunnel() (usesTunnel bool) {
	h.runOnLoop(func() { usesTunnel = h.inline.UsesTunnel() })
	return usesTunnel
}
