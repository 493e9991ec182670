// Package mumble is the gateway for Mumble clients. Each account is an enrolled handset, its groups are channels, and
// a transmission requests the floor through a floorproxy.Proxy. See docs/mumble.md.
package mumble

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/tlsfile"
)

const (
	// acceptRetryDelay follows a failure to accept, such as a lack of file descriptors.
	acceptRetryDelay = 100 * time.Millisecond
	// coalesceInterval is half of a server's, because each tick of a talker waits for it up to three times.
	coalesceInterval = 2 * time.Millisecond
	// processorsPerCore keeps the cores busy while handsets write their receipts, since a system call that blocks
	// keeps its processor for a while. See journal/mumble-gateway.md.
	processorsPerCore = 3
)

// Gateway is a Mumble server on one port.
type Gateway struct {
	config      Config
	logger      *slog.Logger
	certificate *tlsfile.Certificate
	tlsConfig   *tls.Config
	listener    net.Listener
	// udpSocket only detects the clients whose voice bypasses TLS.
	udpSocket *net.UDPConn
	loops     []*client.Loop

	// accounts maps each user name to its *account.
	accounts sync.Map
	// accountFiles is keyed by the path of the credentials, and belongs to scanAccounts.
	accountFiles map[string]*accountFiles
	logins       loginLimiter
	pending      pendingConnections
	// recentLogins maps each *connection that may still send its voice over UDP to its *account.
	recentLogins sync.Map
	// failureLog limits the log records that unauthenticated clients can cause.
	failureLog rate.Sometimes
	goroutines sync.WaitGroup
}

// Run serves the clients of config, which LoadConfig has returned, until ctx ends. It then sends or saves their speech.
// It raises GOMAXPROCS.
func Run(ctx context.Context, config Config, logger *slog.Logger) error {
	g := &Gateway{config: config, logger: logger, accountFiles: map[string]*accountFiles{}}
	g.failureLog.Interval = time.Second
	ctx, cancel := context.WithCancel(ctx)
	defer g.closeLoops()
	defer g.goroutines.Wait()
	defer g.closeSockets()
	defer cancel()
	if err := g.openResources(); err != nil {
		return err
	}
	if err := g.scanAccounts(ctx); err != nil {
		return err
	}
	logger.Info("Mumble gateway started", "address", g.listener.Addr().String(),
		"credentials_file_count", len(g.accountFiles))
	go g.certificate.WatchFiles(ctx, logger)
	g.goroutines.Go(g.detectUDPVoice)
	g.goroutines.Go(func() { g.acceptConnections(ctx) })
	g.goroutines.Go(func() { g.watchAccounts(ctx) })
	<-ctx.Done()
	return nil
}

func (g *Gateway) openResources() (err error) {
	if g.certificate, err = tlsfile.Load(g.config.Files); err != nil {
		return err
	}
	g.tlsConfig = g.certificate.NewServerConfig()
	if g.listener, err = net.Listen("tcp", g.config.Listen.String()); err != nil {
		return err
	}
	if g.udpSocket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(getAddrPort(g.listener.Addr()))); err != nil {
		return err
	}
	coreCount := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(processorsPerCore * coreCount)
	for range coreCount {
		loop, err := client.StartLoop(client.LoopConfig{CoalesceInterval: coalesceInterval})
		if err != nil {
			return fmt.Errorf("start an event loop: %w", err)
		}
		g.loops = append(g.loops, loop)
	}
	return nil
}

func (g *Gateway) closeSockets() {
	if g.listener != nil {
		g.listener.Close()
	}
	if g.udpSocket != nil {
		g.udpSocket.Close()
	}
}

func (g *Gateway) closeLoops() {
	for _, loop := range g.loops {
		if err := loop.Close(); err != nil {
			g.logger.Error("an event loop has failed", "error", err)
		}
	}
}

// watchAccounts logs the first of consecutive errors.
func (g *Gateway) watchAccounts(ctx context.Context) {
	for hasFailed := false; clock.Sleep(ctx, directoryScanInterval); {
		err := g.scanAccounts(ctx)
		if err != nil && !hasFailed {
			g.logger.Error("cannot reload the accounts", "error", err)
		}
		hasFailed = err != nil
	}
}

func (g *Gateway) acceptConnections(ctx context.Context) {
	for {
		socket, err := g.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			g.failureLog.Do(func() { g.logger.Error("cannot accept a connection", "error", err) })
			clock.Sleep(ctx, acceptRetryDelay)
			continue
		}
		g.goroutines.Go(func() { g.serveConnection(ctx, newConnection(socket.(*net.TCPConn), g.tlsConfig)) })
	}
}
