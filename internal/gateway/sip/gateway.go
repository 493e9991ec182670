// Package sip is the gateway for SIP phones, consoles and radio gateways. An authenticated INVITE
// to sip:GROUP@gateway joins GROUP as the account's handset. The caller requests the floor with
// MCPTT floor control messages or with DTMF keys. See docs/sip.md.
package sip

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/emiago/sipgo"
	"github.com/emiago/sipgo/sip"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"ringtalk/client"
)

// shutdownGrantTimeout is how long a shutdown waits for the emergency holds for which speech is queued.
const shutdownGrantTimeout = 10 * time.Second

var errShutdown = errors.New("the gateway is shutting down")

// By default sipgo refuses to send more than 1,300 bytes over UDP. The gateway has no other
// transport, and an answer that repeats the headers of several proxies is larger.
func init() { sip.UDPMTUSize = math.MaxUint16 }

// Gateway is a SIP user agent server on one UDP socket.
type Gateway struct {
	config        Config
	logger        *slog.Logger
	socket        *net.UDPConn
	server        *sipgo.Server
	dialogAgent   sipgo.DialogUA
	authenticator *authenticator
	// handsets is keyed by SIP user name.
	handsets map[string]*sharedHandset
	// admittedSources has the time of each address's latest authenticated request. It requires mutex.
	admittedSources map[string]time.Time
	sourceExpiry    rate.Sometimes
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
	// calls is keyed by dialog ID.
	calls       map[string]*call
	readerUsage readerUsage
}

// Listen validates config, loads the accounts' credentials and binds the SIP socket. The caller
// must then call Run.
func Listen(config Config, logger *slog.Logger) (g *Gateway, err error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("invalid SIP configuration: %w", err)
	}
	g = &Gateway{config: config, logger: logger, admittedSources: map[string]time.Time{}, calls: map[string]*call{}}
	g.failureLog.Interval, g.sourceExpiry.Interval = time.Second, sourceLifetime
	if err := g.loadAccounts(); err != nil {
		return nil, err
	}
	if g.socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(config.Listen)); err != nil {
		return nil, err
	}
	if err := g.createUserAgent(); err != nil {
		return nil, errors.Join(err, g.socket.Close())
	}
	g.callContext, g.endCalls = context.WithCancelCause(context.Background())
	g.listenerContext, g.endListeners = context.WithCancelCause(context.Background())
	return g, nil
}

// Address returns the address at which callers reach the gateway.
func (g *Gateway) Address() netip.AddrPort {
	return netip.AddrPortFrom(g.config.Advertise, getLocalPort(g.socket))
}

// Run serves calls until ctx ends. It then ends every call with a BYE and closes the socket.
func (g *Gateway) Run(ctx context.Context) (err error) {
	g.activeCalls.Go(g.resumeAccounts)
	for _, account := range g.handsets {
		g.activeCalls.Go(func() { account.renewWhileIdle(g.callContext) })
		g.activeCalls.Go(func() { g.maintainQueuedSpeech(account) })
	}
	stopped := make(chan error, 1)
	g.startReader(stopped)
	select {
	case <-ctx.Done():
	case err = <-stopped:
		err = errors.Join(fmt.Errorf("the SIP listener on %s stopped", g.socket.LocalAddr()), err)
	}
	g.mutex.Lock()
	g.endCalls(errShutdown)
	g.mutex.Unlock()
	defer time.AfterFunc(shutdownGrantTimeout, func() { g.endListeners(errShutdown) }).Stop()
	g.activeCalls.Wait()
	// The socket closes first, so that no emergency call is answered after its account has stopped.
	err = errors.Join(err, g.socket.Close(), g.server.UserAgent.Close())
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
		g.handsets[credentials.Name] = &sharedHandset{
			credentialsFile: account.CredentialsFile,
			credentials:     credentials,
			config:          &g.config,
			logger:          g.logger.With("user", credentials.Name),
		}
	}
	g.authenticator = newAuthenticator(passwords)
	return g.configureRenewal()
}

func (g *Gateway) createUserAgent() error {
	agent, err := sipgo.NewUA(
		sipgo.WithUserAgentTransactionLayerOptions(sip.WithTransactionLayerLogger(g.logger)),
		sipgo.WithUserAgentTransportLayerOptions(sip.WithTransportLayerLogger(g.logger),
			sip.WithTransportLayerReadFilter(g.filterDatagram)))
	if err != nil {
		return err
	}
	host, port := g.config.Advertise.String(), int(g.Address().Port())
	g.dialogAgent = sipgo.DialogUA{
		ContactHDR: sip.ContactHeader{Address: sip.Uri{User: "ringtalk", Host: host, Port: port}},
	}
	g.dialogAgent.Client, err = sipgo.NewClient(agent,
		sipgo.WithClientLogger(g.logger), sipgo.WithClientHostname(host), sipgo.WithClientPort(port))
	if err != nil {
		return err
	}
	if g.server, err = sipgo.NewServer(agent, sipgo.WithServerLogger(g.logger)); err != nil {
		return err
	}
	g.server.OnNoRoute(g.handleRequest)
	return nil
}

// handleRequest runs on its own goroutine for each request that filterDatagram admitted.
func (g *Gateway) handleRequest(request *sip.Request, transaction sip.ServerTransaction) {
	if request.IsInvite() && !request.To().Params.Has("tag") {
		g.handleInvite(request, transaction)
	} else if existing := g.findCall(request); existing != nil {
		existing.handleRequest(request, transaction)
	} else if !request.IsAck() {
		sendResponse(transaction, buildResponse(request, sip.StatusCallTransactionDoesNotExists))
	}
}

// handleInvite runs a call from its INVITE to its end.
func (g *Gateway) handleInvite(request *sip.Request, transaction sip.ServerTransaction) {
	credentials, err := g.authenticator.verifyRequest(request)
	if err != nil || !g.authenticator.consumeNonce(credentials.Nonce) {
		sendResponse(transaction, g.authenticator.buildChallenge(request, true))
		return
	}
	if group, isEmergency, _ := parseDestination(request); isEmergency {
		_, _ = g.handsets[credentials.Username].raiseAlarm(group) // It logs its error.
		g.handsets[credentials.Username].waitForAlarmWrite()
	}
	if required := request.GetHeader("Require"); required != nil {
		sendResponse(transaction,
			buildResponse(request, sip.StatusBadExtension, sip.NewHeader("Unsupported", required.Value())))
		return
	}
	created, err := g.addCall(request, transaction, credentials.Username)
	if err == nil {
		defer g.removeCall(created)
		err = created.run(transaction)
	}
	if err != nil {
		g.logger.Info("SIP call rejected", "user", credentials.Username, "group", request.Recipient.User, "reason", err)
		sendResponse(transaction, buildRejection(request, err))
	}
}

func (g *Gateway) addCall(request *sip.Request, transaction sip.ServerTransaction, username string) (*call, error) {
	group, isEmergency, err := parseDestination(request)
	if err != nil {
		return nil, statusError{sip.StatusBadRequest, err}
	}
	dialog, err := g.dialogAgent.ReadInvite(request, transaction)
	if err != nil {
		return nil, statusError{sip.StatusBadRequest, err}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.callContext.Err() != nil {
		return nil, errShutdown
	}
	created := &call{
		config:  &g.config,
		contact: &g.dialogAgent.ContactHDR,
		logger:  g.logger.With("user", username, "group", group),
		group:   group,
		dialog:  dialog,
		socket:  g.socket,
		account: g.handsets[username],

		listenerContext: g.listenerContext,
		background:      &g.activeCalls,
		isEmergency:     isEmergency,
		requests:        make(chan *sip.Request, maxQueuedRequests),
		nextKeySequence: request.CSeq().SeqNo + 1,
	}
	created.source.Store(new(request.Source()))
	created.ctx, created.end = context.WithCancelCause(g.callContext)
	g.calls[dialog.ID] = created
	g.activeCalls.Go(created.processRequests)
	return created, nil
}

func (g *Gateway) removeCall(ended *call) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.calls, ended.dialog.ID)
	close(ended.requests)
}

// findCall returns the call to whose dialog a message from the caller belongs, or nil.
func (g *Gateway) findCall(message sip.Message) *call {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.calls[getDialogID(message)]
}

func getDialogID(message sip.Message) string {
	localTag, _ := message.To().Params.Get("tag")
	remoteTag, _ := message.From().Params.Get("tag")
	if _, isResponse := message.(*sip.Response); isResponse {
		localTag, remoteTag = remoteTag, localTag
	}
	return sip.DialogIDMake(message.CallID().Value(), localTag, remoteTag)
}
