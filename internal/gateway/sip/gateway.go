// Package sip is the gateway for SIP phones, consoles and radio gateways. An authenticated INVITE
// to sip:GROUP@gateway joins GROUP as the account's handset. The caller requests the floor with
// MCPTT floor control messages or with DTMF keys. See docs/sip.md.
package sip

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/sip/signaling"
	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/network/tlsfile"
)

// shutdownGrantTimeout is how long a shutdown waits for the emergency holds for which speech is queued.
const shutdownGrantTimeout = 10 * time.Second

var errShutdown = errors.New("the gateway is shutting down")

// Gateway is a SIP user agent server on one port.
type Gateway struct {
	config        Config
	logger        *slog.Logger
	agent         *signaling.Agent
	authenticator *authenticator
	// certificate is nil without Config.TLS.
	certificate *tlsfile.Certificate
	// handsets is keyed by SIP user name.
	handsets      map[string]*sharedHandset
	portHistory   *portHistory
	serverProbe   serverProbe
	probeInterval time.Duration
	// failureLog limits the log records that unauthenticated callers can cause.
	failureLog rate.Sometimes

	// callContext is the parent of every call's context.
	callContext context.Context
	endCalls    context.CancelCauseFunc
	activeCalls sync.WaitGroup
	// listenerContext is the parent of every call's listenerContext.
	listenerContext context.Context
	endListeners    context.CancelCauseFunc

	mutex sync.Mutex
	calls map[signaling.DialogID]*call
}

// Listen validates config, loads the accounts' credentials and binds the SIP socket. The caller
// must then call Run.
func Listen(config Config, logger *slog.Logger) (g *Gateway, err error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("invalid SIP configuration: %w", err)
	}
	g = &Gateway{config: config, logger: logger, calls: map[signaling.DialogID]*call{}}
	g.failureLog.Interval, g.probeInterval, g.serverProbe.gateway = time.Second, defaultProbeInterval, g
	if err := g.loadAccounts(); err != nil {
		return nil, err
	}
	if g.agent, err = signaling.Listen(config.Listen, config.Advertise, logger); err != nil {
		return nil, err
	}
	if err := g.listenTLS(); err != nil {
		return nil, errors.Join(fmt.Errorf("tls: %w", err), g.agent.Close())
	}
	g.callContext, g.endCalls = context.WithCancelCause(context.Background())
	g.listenerContext, g.endListeners = context.WithCancelCause(context.Background())
	return g, nil
}

// Address returns the address at which callers reach the gateway.
func (g *Gateway) Address() netip.AddrPort { return g.agent.Address() }

// TLSAddress is Address for TLS. It is invalid without Config.TLS.
func (g *Gateway) TLSAddress() netip.AddrPort { return g.agent.TLSAddress() }

func (g *Gateway) listenTLS() (err error) {
	if g.config.TLS == nil {
		return nil
	}
	if g.certificate, err = tlsfile.Load(g.config.TLS.Files); err != nil {
		return err
	}
	return g.agent.ListenTLS(g.config.TLS.Listen, g.certificate.NewServerConfig())
}

// Run serves calls until ctx ends. It then ends every call with a BYE and closes the socket.
func (g *Gateway) Run(ctx context.Context) (err error) {
	if g.certificate != nil {
		go g.certificate.WatchFiles(g.callContext, g.logger)
	}
	var saving sync.WaitGroup
	saveContext, stopSaving := context.WithCancel(context.WithoutCancel(ctx))
	saving.Go(func() { g.portHistory.saveChanges(saveContext) })
	defer saving.Wait()
	defer stopSaving()
	g.activeCalls.Go(g.resumeAccounts)
	for _, account := range g.handsets {
		g.activeCalls.Go(func() { account.renewWhileIdle(g.callContext) })
		g.activeCalls.Go(func() { g.maintainQueuedSpeech(account) })
	}
	stopped := make(chan error, 1)
	go func() { stopped <- g.agent.Serve(g.handleRequest) }()
	select {
	case <-ctx.Done():
	case err = <-stopped:
	}
	g.mutex.Lock()
	g.endCalls(errShutdown)
	g.mutex.Unlock()
	defer time.AfterFunc(shutdownGrantTimeout, func() { g.endListeners(errShutdown) }).Stop()
	g.activeCalls.Wait()
	// The socket closes first, so that no emergency call is answered after its account has stopped.
	err = errors.Join(err, g.agent.Close())
	var stopping sync.WaitGroup
	for _, account := range g.handsets {
		stopping.Go(account.stop)
	}
	stopping.Wait()
	return err
}

// resumeAccounts is concurrent, because each account without saved state takes about 40 ms to connect and close.
func (g *Gateway) resumeAccounts() {
	const maxConcurrentAccounts = 64
	var resumptions errgroup.Group
	resumptions.SetLimit(maxConcurrentAccounts)
	for _, account := range g.handsets {
		resumptions.Go(func() error {
			if g.callContext.Err() == nil {
				account.resumeSavedState()
			}
			return nil
		})
	}
	_ = resumptions.Wait() // No function returns an error.
}

func (g *Gateway) loadAccounts() error {
	g.handsets = make(map[string]*sharedHandset)
	g.portHistory = newPortHistory(g.config.MediaPorts, g.logger)
	passwords := make(map[string]string)
	for index, account := range g.config.Accounts {
		credentials, err := client.LoadCredentials(account.CredentialsFile)
		if err != nil {
			return fmt.Errorf("accounts[%d]: %w", index, err)
		}
		if credentials.IsServer() {
			return fmt.Errorf("accounts[%d]: %s holds the credentials of a server", index, account.CredentialsFile)
		}
		if g.handsets[credentials.Name] != nil {
			return fmt.Errorf("accounts[%d]: handset %q already has an account", index, credentials.Name)
		}
		passwords[credentials.Name] = account.Password
		g.portHistory.loadAccount(credentials.Name, client.GetStateFile(credentials, "-"+url.QueryEscape(g.config.Listen.String())+".ports"))
		g.handsets[credentials.Name] = &sharedHandset{
			name:            credentials.Name,
			credentialsFile: account.CredentialsFile,
			credentials:     credentials,
			settings:        account,
			speechChanged:   speechfile.NewSaveSignal(),
			queuedSpeech:    map[string][]floorproxy.Burst{},
			config:          &g.config,
			logger:          g.logger.With("user", credentials.Name),
		}
	}
	g.authenticator = newAuthenticator(passwords)
	return g.configureRenewal()
}

// handleInvite runs a call from its authenticated INVITE to its end.
func (g *Gateway) handleInvite(invite *signaling.Request, username string) {
	account := g.handsets[username]
	group, isEmergency, err := parseDestination(invite.Request)
	if isEmergency {
		_, _ = account.raiseAlarm(group) // It logs its error.
		account.waitForAlarmWrite()
	}
	if err != nil {
		err = statusError{sip.StatusBadRequest, err}
	} else {
		err = g.newCall(account, group, isEmergency).run(invite)
	}
	if err != nil {
		account.logger.Info("SIP call rejected", "group", invite.Recipient.User, "reason", err)
		invite.Respond(buildRejection(invite, err))
	}
}

func (g *Gateway) addCall(added *call) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.callContext.Err() != nil {
		return errShutdown
	}
	g.calls[added.invite.GetDialogID()] = added
	g.activeCalls.Go(added.processRequests)
	return nil
}

func (g *Gateway) removeCall(ended *call) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.calls, ended.invite.GetDialogID())
	close(ended.requests)
}
