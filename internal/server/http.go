package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"ringtalk/internal/base/pacing"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/network/tunnel"
	"ringtalk/internal/network/wsconn"
	"ringtalk/internal/server/admin"
)

const (
	maxHTTPConnections = 4096
	maxHeaderBytes     = 16 << 10
	readHeaderTimeout  = 10 * time.Second
	idleTimeout        = time.Minute
	// probeTimeout is how long the event loop may take to answer a health or readiness request.
	probeTimeout = 2 * time.Second
	// After maxTLSWait a handshake proceeds regardless of tlsPace, because it may be that of an alarm or an operator.
	maxTLSWait = 1500 * time.Millisecond
)

var tlsPace = pacing.Pace{Priority: pacing.PriorityService, MinInterval: 250 * time.Microsecond, MaxInterval: 50 * time.Millisecond}

func (s *server) buildHTTPHandler() http.Handler {
	adminHandler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.adminHandler.Load().ServeHTTP(w, r)
	})
	s.sockets = wsconn.NewAcceptor(computeSocketLimit())
	mux := http.NewServeMux()
	mux.Handle("/", s.mountGateway(adminHandler))
	mux.Handle("/v1/", adminHandler)
	mux.Handle("GET "+tunnel.Path, tunnel.NewHandler(s.port.Address(), s.sockets, s.hasSession))
	mux.Handle("GET /healthz", s.buildProbe(func() error { return nil }))
	mux.Handle("GET /readyz", s.buildProbe(s.node.Status.CheckReadiness))
	mux.Handle("GET /metrics", s.buildMetricsHandler())
	if s.config.Profiling {
		mux.Handle("GET /debug/pprof/", restrictToLoopback(pprof.Index))
		mux.Handle("GET /debug/pprof/profile", restrictToLoopback(pprof.Profile))
		mux.Handle("GET /debug/pprof/trace", restrictToLoopback(pprof.Trace))
	}
	return mux
}

// hasSession implements tunnel.SessionChecker.
func (s *server) hasSession(source netip.AddrPort, datagram []byte) bool {
	index, isData := transport.ParseSessionIndex(datagram)
	isEstablished := false
	return isData && s.port.Call(func() { isEstablished = s.node.Endpoint.HasSessionAt(source, index) }) == nil &&
		isEstablished
}

func (s *server) replaceAdminHandler() {
	s.adminHandler.Store(admin.NewHandler(admin.Config{
		Directory: s.node.Directory, Node: s.node, SetIsolation: s.setIsolation, Post: s.port.Post,
		Credentials: s.keys.credentials,
		Logger:      s.logger,
	}))
}

// buildProbe returns a handler that runs check on the event loop, and answers 200 or 503.
func (s *server) buildProbe(check func() error) http.Handler {
	return http.TimeoutHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var checkErr error
		callErr := s.port.Call(func() { checkErr = check() })
		if err := errors.Join(callErr, checkErr); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}), probeTimeout, "the event loop does not respond")
}

func restrictToLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !httpapi.IsLoopback(r.RemoteAddr) {
			http.Error(w, "profiles are served only to loopback clients", http.StatusForbidden)
			return
		}
		handler(w, r)
	}
}

func (s *server) serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	httpServer := &http.Server{
		Handler: handler, ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes, ConnContext: admin.WithConnection,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelInfo),
	}
	listener = wsconn.NewListener(listener, maxHTTPConnections)
	if s.config.HTTP.UsesTLS() {
		// A hello does not show its purpose, but a probe or a page with an alarm is newer than the backlog of a mass connection.
		gate := pacing.NewGate(tlsPace, pacing.NewestFirst, s.port.GetContentionDelay)
		listener = tls.NewListener(listener, &tls.Config{
			// It runs between the client's hello and the key agreement, so a silent client delays no other.
			GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				gate.Wait(hello.Context(), maxTLSWait)
				return nil, nil
			},
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
				return s.keys.tlsCertificate.Load(), nil
			},
		})
	}
	context.AfterFunc(ctx, func() { httpServer.Close() })
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
