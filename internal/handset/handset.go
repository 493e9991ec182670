// Package handset is the protocol of one handset: it joins groups, requests the floor, sends,
// plays and relays frames. It is deterministic and does no I/O; package client runs it on a socket.
package handset

import (
	"cmp"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/handset/alarmclient"
	"ringtalk/internal/handset/exchange"
	"ringtalk/internal/handset/recordingclient"
	"ringtalk/internal/handset/registration"
	"ringtalk/internal/handset/sessionpool"
	"ringtalk/internal/media/path"
	"ringtalk/internal/media/subscription"
	"ringtalk/internal/network/transport"
)

const (
	// closeTimeout bounds the wait of Close for releases and last frames to be acknowledged.
	closeTimeout      = 900 * time.Millisecond
	closePollInterval = 10 * time.Millisecond
	// minCloseDuration keeps jitter from delivering the end of a session before the last quality report.
	minCloseDuration = 40 * time.Millisecond
)

// Handset implements machine.Machine. It is not safe for concurrent use.
type Handset struct {
	machine.Machine
	env          machine.Environment
	config       Config
	name         string
	endpoint     *transport.Endpoint
	pool         *sessionpool.Pool
	link         *path.Link
	exchanges    *exchange.Table
	registration *registration.Registration
	alarms       *alarmclient.Sender
	// observedAddresses has this handset's address as each server has reported it since the latest change.
	observedAddresses map[wire.ID]string
	// console is nil until WatchAlarms.
	console    *alarmclient.Console
	profile    registration.Profile
	recordings *recordingclient.Client

	// calls includes those that were left and are finishing.
	calls          []*call
	playoutHistory playoutHistory
	lastRequest    RequestID
	// lastResumedRequest is the highest request that was passed to Resume, or zero.
	lastResumedRequest RequestID
	relay              relayRole
	connection         connectionMonitor
	fallback           fallbackMonitor
	privateCalls       privateCalls
	codec              subscription.Codec
	// handleFrames processes a batch from a parent, also one inside a relay bundle.
	handleFrames func(*transport.Session, []byte)
	stats        Stats
	quality      qualityReporter
	usesTunnel   bool
	remoteUser   RemoteUser
	// handleOutputEnd is the argument of SetOutputQueue, or nil.
	handleOutputEnd func(group string, token uint64)
	user            userState
	feed            feedMembership
	isPassive       bool
	isClosed        bool
	nextJoinTrainAt clock.Time
	closedAt        clock.Time

	// Events wait here until the protocol code has returned, so that callbacks see a consistent state.
	pendingEvents []pendingEvent
	eventTimer    *clock.Timer
}

// New returns a handset that starts to connect at the scheduler's next Advance.
func New(env machine.Environment, config Config) (*Handset, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	isNewInstance := config.Instance == 0
	config.Instance = cmp.Or(config.Instance, env.Random.Uint64())
	endpoint := transport.NewEndpoint(env, transport.Config{Credentials: config.Credentials})
	h := &Handset{Machine: endpoint, env: env, config: config, name: config.Credentials.Name, endpoint: endpoint}
	if isNewInstance {
		h.playoutHistory.minCapture = env.Scheduler.Now()
	}
	h.eventTimer = env.Scheduler.NewTimer(h.deliverEvents)
	h.pool = sessionpool.New(env, endpoint, sessionpool.Config{
		Bootstrap: config.Servers, RefreshBootstrap: config.RefreshServers, OnRediscovered: h.handleRediscovered,
	})
	h.link = path.NewLink(env.Scheduler, endpoint, h.pool.GetSession)
	h.exchanges = exchange.NewTable(env, endpoint, h.link)
	h.quality.handset = h
	h.registration = registration.New(env, endpoint, h.pool, h.exchanges, &h.quality, h.handleProfile)
	h.registration.BuildUserReport = func() *wire.UserReport { return h.buildUserReport("") }
	h.startRecordingClient()
	h.registration.OnOutage = h.recordings.ObserveOutage
	h.startConnectionMonitor()
	h.startFallbackMonitor()
	h.startPrivateCalls()
	h.registerHandlers()
	h.startAlarms()
	h.SetRelay(config.Relay)
	return h, nil
}

// Profile returns the groups and incidents that the directory last reported.
func (h *Handset) Profile() registration.Profile { return h.profile }

func (h *Handset) handleProfile(profile registration.Profile) {
	previousGroups := listGroupNames(h.profile)
	h.profile = profile
	currentGroups := listGroupNames(profile)
	for _, incident := range profile.Incidents {
		h.recordings.ObserveIncident(incident.Name)
	}
	h.recordings.ObserveEndedAssignments(profile.Ended, profile.SentAtMillis)
	h.recordings.SetProfileGroups(currentGroups)
	h.privateCalls.observeProfile(profile.Calls)
	h.emitEvent(Event{Type: EventProfileChanged})
	for _, pending := range h.calls {
		// The refusals that ended the subscriptions of a removed member may all have been lost.
		isRemoved := slices.Contains(previousGroups, pending.name) && !slices.Contains(currentGroups, pending.name)
		if isRemoved || pending.subscription.State() == subscription.Refused || pending.subscription.IsJoinOverdue() {
			pending.subscription.Refresh()
		}
	}
}

// Stats returns the counters.
func (h *Handset) Stats() Stats {
	stats, traffic := h.stats, h.endpoint.Stats()
	stats.DatagramsSent, stats.DatagramsReceived = traffic.DatagramsSent, traffic.DatagramsReceived
	stats.BytesSent, stats.BytesReceived = traffic.BytesSent, traffic.BytesReceived
	return stats
}

// Credentials returns those of Config, or of the latest SetCredentials.
func (h *Handset) Credentials() *identity.Credentials { return h.endpoint.Credentials() }

// SetCredentials replaces the certificate with a renewed one of the same name. Calls continue.
func (h *Handset) SetCredentials(credentials *identity.Credentials) {
	h.endpoint.SetCredentials(credentials)
}

// NotifyNetworkChange tells every peer the handset's new address at once, instead of at the next
// refresh. Call it when the address changes or coverage returns.
func (h *Handset) NotifyNetworkChange() {
	if h.isClosed {
		return
	}
	h.observedAddresses = nil
	h.registration.Refresh()
	h.alarms.Refresh()
	for _, moved := range h.calls {
		moved.subscription.Refresh()
		moved.relayLink.sendProbe()
	}
}

// observeAddress detects that a NAT has changed the handset's address. Every other server still sends to the old one.
func (h *Handset) observeAddress(server wire.ID, address string) {
	if previous := h.observedAddresses[server]; previous != "" && address != "" && previous != address {
		h.NotifyNetworkChange()
	}
	if h.observedAddresses == nil {
		h.observedAddresses = map[wire.ID]string{}
	}
	h.observedAddresses[server] = address
}

// Close leaves every group in an orderly way and closes the sessions. It calls done within a second.
func (h *Handset) Close(done func()) {
	if !h.isClosed {
		h.isClosed, h.closedAt = true, h.env.Scheduler.Now()
		h.registration.Close()
		h.recordings.BeginClose()
		h.connection.timer.Stop()
		for _, open := range h.calls {
			open.leave(ReasonOffline)
		}
	}
	h.env.Scheduler.AfterFunc(closePollInterval, func() {
		isSending := h.recordings.IsBusy() || h.isSendingAlarms() || h.env.Scheduler.Since(h.closedAt) < minCloseDuration
		if len(h.calls) > 0 || isSending && h.env.Scheduler.Since(h.closedAt) < closeTimeout {
			h.Close(done)
			return
		}
		h.recordings.Close()
		h.closeAlarms()
		h.deliverEvents()
		h.endpoint.CloseSessions(func(identity.Identity) bool { return true })
		done()
	})
}

// findCall returns the call of a group, even one that was left and is finishing, or nil.
func (h *Handset) findCall(group wire.ID) *call {
	for _, candidate := range h.calls {
		if candidate.group == group {
			return candidate
		}
	}
	return nil
}

func (h *Handset) findJoinedCall(group string) (*call, error) {
	if h.isClosed {
		return nil, ErrClosed
	}
	index := slices.IndexFunc(h.calls, func(candidate *call) bool {
		return candidate.name == group && !candidate.hasLeft()
	})
	if index < 0 {
		return nil, ErrNotJoined
	}
	return h.calls[index], nil
}

type pendingEvent struct {
	Event
	emittedAt clock.Time
}

func (h *Handset) emitEvent(event Event) {
	if event.Type == EventJoined {
		h.privateCalls.confirmNotice(event.Group)
	}
	if event.Type == EventFallbackChanged {
		h.recordings.SendMessages()
	}
	if h.config.OnEvent != nil {
		h.pendingEvents = append(h.pendingEvents, pendingEvent{event, h.env.Scheduler.Now()})
		h.eventTimer.ResetIfEarlier(0)
	}
}

func (h *Handset) deliverEvents() {
	for index := 0; index < len(h.pendingEvents); index++ {
		pending := h.pendingEvents[index]
		pending.Lease = max(pending.Lease-h.env.Scheduler.Since(pending.emittedAt), 0)
		h.config.OnEvent(pending.Event)
	}
	h.pendingEvents = nil
}
