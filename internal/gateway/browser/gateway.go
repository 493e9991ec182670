// Package browser serves the browser handset and dispatcher console, and runs one client.Handset
// for each WebSocket that a page opens.
//
// A gateway stores nothing. The page holds its key, selection and alarms, listens through two
// gateways at once, and enforces the lease, the token fence and frame expiry on its own clock.
package browser

import (
	"context"
	"log/slog"
	"net/http"
	"net/netip"
	"path"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"

	"ringtalk/client"
	"ringtalk/internal/base/wire"
	"ringtalk/web"
)

const (
	// maxPages bounds the WebSockets of one gateway. Each has a UDP socket.
	maxPages = 1024
	// drainTimeout is how long Drain waits for pages to move.
	drainTimeout = 3 * time.Second

	contentSecurityPolicy = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; " +
		"connect-src 'self' http: https: ws: wss:; frame-ancestors 'none'"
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

// FloorFetcher reads a group's floor from its controller, and passes nil to done if that fails. It
// must be safe for concurrent use.
type FloorFetcher func(group string, done func(*wire.FloorDescription))

// Config describes a gateway. All fields are required.
type Config struct {
	Site string
	// ListServers returns the servers in service, the local one first. It must be safe for
	// concurrent use.
	ListServers func() []Server
	// AdminHandler is the local admin API, which authenticates each request itself.
	AdminHandler http.Handler
	FetchFloor   FloorFetcher
	Logger       *slog.Logger
}

// Gateway is the http.Handler for the page's files and "/browser/". It is safe for concurrent use.
type Gateway struct {
	config Config
	routes *http.ServeMux
	floors floorMonitor
	// downloads has a prepared *http.Request of the admin API for each download ID, one per page at most.
	downloads sync.Map
	// getLoop returns the event loop of all pages' handsets, and starts it for the first page.
	getLoop func() (*client.Loop, error)
	// pageSlots has one unit acquired for each open WebSocket.
	pageSlots *semaphore.Weighted
	drainOnce sync.Once
	draining  chan struct{}
	// lifetime ends when Drain returns, which closes the remaining WebSockets.
	lifetime context.Context
	stop     context.CancelFunc
}

// New returns a gateway that accepts pages until Drain is called.
func New(config Config) *Gateway {
	g := &Gateway{
		config:    config,
		routes:    http.NewServeMux(),
		floors:    floorMonitor{fetchFloor: config.FetchFloor, watches: map[string]*floorWatch{}},
		pageSlots: semaphore.NewWeighted(maxPages),
		draining:  make(chan struct{}),
	}
	g.lifetime, g.stop = context.WithCancel(context.Background())
	g.getLoop = sync.OnceValues(g.startLoop)
	g.routes.HandleFunc("GET /{$}", serveBundle)
	g.routes.HandleFunc("GET /assets/{name}", serveBundle)
	g.routes.HandleFunc("GET /service_worker.js", serveBundle)
	g.routes.HandleFunc("GET "+downloadPath+"{id}", g.serveDownload)
	g.routes.HandleFunc("GET /browser/socket", g.serveSocket)
	return g
}

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	g.routes.ServeHTTP(w, r)
}

// Drain refuses new pages and tells the attached ones to move. It returns when they have left, or
// disconnects them when ctx ends or after drainTimeout. It may be called repeatedly.
func (g *Gateway) Drain(ctx context.Context) {
	g.drainOnce.Do(func() {
		defer g.stop()
		close(g.draining)
		ctx, cancel := context.WithTimeout(ctx, drainTimeout)
		defer cancel()
		if err := g.pageSlots.Acquire(ctx, maxPages); err != nil {
			g.config.Logger.Warn("disconnecting browser pages that did not move to another server", "error", err)
		}
	})
}

// startLoop starts a loop that stops when the gateway has drained.
func (g *Gateway) startLoop() (*client.Loop, error) {
	loop, err := client.StartLoop(client.LoopConfig{})
	if err == nil {
		context.AfterFunc(g.lifetime, func() {
			// The delay lets the handsets of the disconnected pages leave their groups.
			time.Sleep(drainTimeout)
			if err := loop.Close(); err != nil {
				g.config.Logger.Warn("the event loop of the browser gateway failed", "error", err)
			}
		})
	}
	return loop, err
}

func serveBundle(w http.ResponseWriter, r *http.Request) {
	http.ServeFileFS(w, r, web.Bundle, path.Join("dist", r.URL.Path))
}

func (g *Gateway) serveSocket(w http.ResponseWriter, r *http.Request) {
	// TryAcquire also fails while Drain waits for all slots.
	if g.lifetime.Err() != nil || !g.pageSlots.TryAcquire(1) {
		http.Error(w, "this server is draining or has reached its limit of browser pages", http.StatusServiceUnavailable)
		return
	}
	defer g.pageSlots.Release(1)
	// Pages that any server of the overlay served connect here. Allowing every origin is safe
	// because authority comes only from the signature in the hello, never from a cookie.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{OriginPatterns: []string{"*"}})
	if err != nil {
		return
	}
	err = newPage(g, socket, r.RemoteAddr).serve(g.lifetime)
	g.config.Logger.Debug("browser page disconnected", "remote_address", r.RemoteAddr, "cause", err)
}
