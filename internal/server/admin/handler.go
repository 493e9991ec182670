// Package admin is the authenticated HTTP API of a server, and its Go client.
// docs/administration.md is the reference.
package admin

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/node"
)

// Limits on the requests in progress and on the size of a body in bytes. Handsets enroll and renew
// under limits of their own, so that they cannot lock out a dispatcher.
const (
	maxAdminRequests   = 128
	maxAdminBodySize   = 32 << 20
	maxHandsetRequests = 256
	maxHandsetBodySize = 4 << 10
	// bodyTimeout bounds the time in which a client must send each bodyChunkSize bytes of its body.
	bodyTimeout   = 20 * time.Second
	bodyChunkSize = 32 << 10
)

// Config connects a Handler to its server.
type Config struct {
	Directory *directoryservice.Service
	Node      *node.Node
	// SetIsolation runs on the event loop. It is nil unless the server permits fault injection.
	SetIsolation func(Isolation)
	// Post runs a function on the event loop that owns Directory.
	Post func(func()) error
	// Credentials are the server's. They say which certificates to trust.
	Credentials *identity.Credentials
	Logger      *slog.Logger
}

// Handler serves the paths under /v1/.
type Handler struct {
	config                   Config
	mux                      *http.ServeMux
	adminLimit, handsetLimit requestLimit
	listings                 *semaphore.Weighted
	// changePatterns has the patterns of routeChange.
	changePatterns map[string]bool
	// viewWaiters await the current round of confirmView. Only the event loop uses it.
	viewWaiters []func(error)
}

type requestLimit struct {
	slots       chan struct{}
	maxBodySize int64
}

// serveFunc returns the value to encode as the JSON response, or an error.
type serveFunc func(*request) (any, error)

// NewHandler returns a Handler with the routes of the directory.
func NewHandler(config Config) *Handler {
	h := &Handler{
		config:         config,
		listings:       semaphore.NewWeighted(maxListings),
		mux:            http.NewServeMux(),
		changePatterns: map[string]bool{},
		adminLimit:     requestLimit{make(chan struct{}, maxAdminRequests), maxAdminBodySize},
		handsetLimit:   requestLimit{make(chan struct{}, maxHandsetRequests), maxHandsetBodySize},
	}
	h.addGroupRoutes()
	h.addHandsetRoutes()
	h.addProfileRoutes()
	h.addMutualAidRoutes()
	h.addIncidentRoutes()
	h.addSearchRoutes()
	h.addEnrollmentRoutes()
	h.addAuditRoutes()
	h.addServerRoutes()
	h.addRangeRoutes()
	h.addFallbackRoutes()
	h.addLossRoutes()
	h.addUploadRoutes()
	h.addFloorRoutes()
	h.addRecordingRoutes()
	h.addRetentionRoutes()
	h.addAlarmRoutes()
	h.addCallRoutes()
	return h
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	h.mux.ServeHTTP(writer, httpRequest)
}

// route adds an endpoint for callers with at least requiredRole.
func (h *Handler) route(pattern string, requiredRole identity.Role, serve serveFunc) {
	limit := h.adminLimit
	if requiredRole == identity.RoleCrew {
		limit = h.handsetLimit
	}
	h.routeWithLimit(pattern, requiredRole, limit, serve)
}

func (h *Handler) routeWithLimit(pattern string, requiredRole identity.Role, limit requestLimit, serve serveFunc) {
	serve = h.requireMembership(serve)
	h.addEndpoint(pattern, func(r *request) (any, error) {
		token, err := h.authenticate(r)
		if err == nil {
			// A refused caller must not occupy a slot.
			err = h.checkRole(r, requiredRole)
		}
		if err != nil {
			return nil, err
		}
		return limit.admit(r, func(r *request) (any, error) {
			if err := h.authorize(r, token, requiredRole); err != nil {
				return nil, err
			}
			return serve(r)
		})
	})
}

// routeWrite is route for a request that writes to ranges, and so needs a majority anyway.
func (h *Handler) routeWrite(pattern string, requiredRole identity.Role, serve serveFunc) {
	h.route(pattern, requiredRole, h.confirmRole(requiredRole, serve))
}

func (h *Handler) addEndpoint(pattern string, serve serveFunc) {
	h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, httpRequest *http.Request) {
		r := &request{Request: httpRequest, original: httpRequest, handler: h, writer: writer, arrivedAt: eventloop.Now()}
		r.restartTimeout()
		defer func() { r.cancelContext() }()
		response, err := serve(r)
		err = h.markPartialView(r, response, err)
		r.markConnectionIdle()
		status := http.StatusOK
		if file, isFile := response.(attachment); isFile && err == nil {
			h.logRequest(r, status, file.send(writer))
			return
		}
		if err != nil {
			failure := convertError(err)
			status, response = failure.Status, failure
		}
		h.logRequest(r, status, err)
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Cache-Control", "no-store")
		writer.WriteHeader(status)
		// An error here means that the client has gone.
		_ = json.NewEncoder(writer).Encode(response)
	})
}

// admit reads the body and runs serve, if both are within the limits.
func (l requestLimit) admit(r *request, serve serveFunc) (any, error) {
	select {
	case l.slots <- struct{}{}:
		defer func() { <-l.slots }()
	default:
		return nil, httpapi.NewError(http.StatusTooManyRequests,
			"%d requests are in progress; retry later", cap(l.slots))
	}
	if err := cmp.Or(r.readBody(l.maxBodySize), r.checkParameters()); err != nil {
		return nil, err
	}
	if err := r.assembleUpload(l.maxBodySize); err != nil {
		return nil, err
	}
	if err := r.confirmClient(); err != nil {
		return nil, err
	}
	return serve(r)
}

func (h *Handler) logRequest(r *request, status int, err error) {
	level := slog.LevelInfo
	if r.Method == http.MethodGet && status != http.StatusUnauthorized && status != http.StatusForbidden {
		level = slog.LevelDebug
	}
	attributes := []any{
		"actor", r.caller.Name, "method", r.Method,
		"path", r.URL.Path, "status", status, "remote_address", r.RemoteAddr,
	}
	if err != nil {
		attributes = append(attributes, "error", err)
	}
	h.config.Logger.Log(r.Context(), level, "API request", attributes...)
}
