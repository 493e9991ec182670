// Package browser serves the browser handset and dispatcher console. It makes its server a fan-out server for the
// groups of its pages: the forwarder takes each stream once, and hands each batch to the event loops that write to the
// WebSockets. A client.Handset per WebSocket has the page's subscriptions, press and receipts.
//
// A gateway stores nothing. The page holds its key, selection and alarms, has a second gateway as
// a standby, and enforces the lease, the token fence and frame expiry on its own clock.
package browser

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/alarm/distributor"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/media/feed"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/pagelink"
	"ringtalk/internal/network/wsconn"
	"ringtalk/web"
)

const (
	// drainTimeout is how long Drain waits for pages to move.
	drainTimeout      = 3 * time.Second
	drainPollInterval = 20 * time.Millisecond

	contentSecurityPolicy = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; " +
		"connect-src 'self' http: https: ws: wss:; media-src blob:; frame-ancestors 'none'"
)

// Node is the gateway's own server. Its methods must be called through Config.CallNode.
type Node interface {
	// ListServers returns the servers in service, the local one first.
	ListServers() []Server
	// DescribeSelf returns the local server.
	DescribeSelf() Server
	// GetPlacement returns the servers for the page of handset, if this server carries group and is not cut off.
	GetPlacement(group, handset string) (servers []Server, isKnown bool)
	// FetchPlacement is GetPlacement for any standing group. It passes nil after an error.
	FetchPlacement(group, handset string, done func([]Server))
	// FetchStandingGroups reads those of handset, first the one that a new page selects. It passes nil after an error.
	FetchStandingGroups(handset string, done func([]string))
	// FetchFloor reads a group's floor from its controller.
	FetchFloor(group string, done func(*wire.FloorDescription, error))
	// GetFreeFloorAge is that of the server's forwarder.
	GetFreeFloorAge(group string, token uint64) (age time.Duration, isReported bool)
	// FetchDisplayNames reads the display names of those handsets that have one, and whose range answers.
	FetchDisplayNames(handsets []string, done func(map[string]string))
	// ReachesMajority reports whether this server regards a majority of the group's voters as alive.
	ReachesMajority(group string) bool
	// AddLocalOutput and RemoveLocalOutput are those of the server's forwarder.
	AddLocalOutput(key uint64, deliver feed.Output)
	RemoveLocalOutput(key uint64)
	// GetLoad returns the share of the server's capacity that admission regards as used, and the median of the others'.
	GetLoad() (own, typical float64)
	// HasLinkBacklog reports whether output waits for the server's link.
	HasLinkBacklog() bool
	// GetCredentials returns the server's own, which say whose certificates the overlay trusts.
	GetCredentials() *identity.Credentials
	// IsAuthorized reports whether peer has a trusted issuer and is not revoked.
	IsAuthorized(peer identity.Identity) bool
	// IsDispatcher reports whether peer is authorized and has the role of a dispatcher or operator.
	IsDispatcher(peer identity.Identity) bool
}

// Config describes a gateway. All fields are required.
type Config struct {
	Site string
	// CallNode runs operation on the server's event loop, to which Node and Alarms belong, and waits for it.
	CallNode func(operation func()) error
	// Port is that of the server's event loop.
	Port     *eventloop.Port
	Node     Node
	Alarms   *distributor.Service
	Acceptor *wsconn.Acceptor
	Links    *pagelink.Server
	// AdminHandler is the local admin API, which authenticates each request itself.
	AdminHandler http.Handler
	Logger       *slog.Logger
}

// Gateway is the http.Handler for the page's files and "/browser/". It is safe for concurrent use.
type Gateway struct {
	config Config
	routes *http.ServeMux
	loops  loopPool
	floors floorMonitor
	alarms alarmBoard
	gates  connectionGates
	// downloads has a prepared *http.Request of the admin API for each download ID, one per page at most.
	downloads  sync.Map
	servers    atomic.Pointer[[]Server]
	load       loadMeter
	host       hostMeter
	isDraining atomic.Bool

	sessionMutex sync.Mutex
	// sessions has those whose credentials a server has accepted.
	sessions map[*session]struct{}

	startOnce, drainOnce sync.Once
	// lifetime ends when Drain returns, which closes the remaining WebSockets.
	lifetime context.Context
	stop     context.CancelFunc
}

// New returns a gateway that accepts pages until Drain is called.
func New(config Config) *Gateway {
	g := &Gateway{config: config, routes: http.NewServeMux(), sessions: map[*session]struct{}{}}
	g.floors = floorMonitor{config: &g.config, watches: map[string]*floorWatch{}, signals: map[string]bool{}}
	g.alarms = alarmBoard{
		config: &g.config, wakeUps: make(chan struct{}, 1),
		consoles: map[*session]*console{}, actions: map[alarmAction]actionOrigin{},
	}
	g.loops.config, g.host.procDirectory = &g.config, "/proc"
	g.gates = newConnectionGates(config.Port.GetContentionDelay, g.Utilization)
	g.servers.Store(new([]Server))
	g.lifetime, g.stop = context.WithCancel(context.Background())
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
		g.isDraining.Store(true)
		for _, s := range g.listSessions() {
			s.reportDrain()
		}
		ctx, cancel := context.WithTimeout(ctx, drainTimeout)
		defer cancel()
		for ctx.Err() == nil && len(g.listSessions()) > 0 {
			time.Sleep(drainPollInterval)
		}
		if err := ctx.Err(); err != nil {
			g.config.Logger.Warn("disconnecting browser pages that did not move to another server", "error", err)
		}
	})
}

// startTasks starts the periodic work, which a server that has never had a page is spared.
func (g *Gateway) startTasks() {
	g.refreshServers()
	go g.repeatTask(serverListInterval, g.refreshServers)
	go g.repeatTask(rotationCheckInterval, g.sendRenewalNotices)
	go g.repeatTask(loadSampleInterval, g.sampleLoad)
	go g.repeatTask(serverListInterval, g.updatePlacements)
	go g.repeatTask(userCheckInterval, g.checkUsers)
	go g.repeatTask(floorTickInterval, g.floors.pollFloors)
	context.AfterFunc(g.lifetime, func() {
		// The delay lets the handsets of the disconnected pages leave their groups.
		time.Sleep(drainTimeout)
		if err := g.loops.close(); err != nil {
			g.config.Logger.Warn("an event loop of the browser gateway failed", "error", err)
		}
	})
}

func (g *Gateway) repeatTask(interval time.Duration, task func()) {
	g.config.Port.Loop().RepeatTask(g.lifetime, interval, task)
}

func (g *Gateway) addSession(s *session) {
	g.sessionMutex.Lock()
	defer g.sessionMutex.Unlock()
	g.sessions[s] = struct{}{}
	if g.load.isCongested.Load() {
		s.reportCongestion(true)
	}
}

func (g *Gateway) removeSession(s *session) {
	g.sessionMutex.Lock()
	defer g.sessionMutex.Unlock()
	delete(g.sessions, s)
}

// listSessions returns the authenticated sessions in random order.
func (g *Gateway) listSessions() []*session {
	g.sessionMutex.Lock()
	defer g.sessionMutex.Unlock()
	return slices.Collect(maps.Keys(g.sessions))
}

func serveBundle(w http.ResponseWriter, r *http.Request) {
	http.ServeFileFS(w, r, web.Bundle, path.Join("dist", r.URL.Path))
}

// serveSocket accepts a page with an alarm or a press up to the limit of sockets, whatever the load. A "placed"
// page has only chosen this server for its group, and dials again if it must.
func (g *Gateway) serveSocket(w http.ResponseWriter, r *http.Request) {
	acceptor, query := g.config.Acceptor, r.URL.Query()
	isSpare, isMoving, isPlaced := query.Has("spare"), query.Has("moving"), query.Has("placed")
	switch {
	case g.isDraining.Load():
		acceptor.Refuse(w, wsconn.KindPage, wsconn.ReasonDraining)
	case isSpare && g.Utilization() >= fullUtilization, isMoving && g.getExcessLoad() >= 0, isPlaced && g.refusesPlacedPages(isSpare && !isMoving):
		acceptor.Refuse(w, wsconn.KindPage, wsconn.ReasonLoad)
	case (isSpare || isPlaced) && acceptor.IsNearLimit():
		acceptor.Refuse(w, wsconn.KindPage, wsconn.ReasonLimit)
	case !g.gates.waitForAdmission(r) || g.isDraining.Load(): // A drain can begin during the wait.
		acceptor.Refuse(w, wsconn.KindPage, wsconn.ReasonLoad)
	default:
		if socket, err := acceptor.Accept(w, r, wsconn.KindPage); err == nil {
			g.startOnce.Do(g.startTasks)
			// Returning frees the request, and the stack that the TLS handshake has grown.
			link := g.config.Links.NewLink(socket)
			go (&page{gateway: g, socket: link, remoteAddress: r.RemoteAddr}).serve()
		}
	}
}
