package mumble

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/proxyset"
	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/handset"
)

const (
	// profileTimeout is how long a login waits for the account's groups. Without a server it can still raise an alarm.
	profileTimeout = 2 * time.Second
	// maxTickDelay is the lateness from which ticks are omitted. The proxy then catches up within the handset's frame rate.
	maxTickDelay = 100 * time.Millisecond
)

var (
	errReplaced        = errors.New("the account has logged in on another device")
	errPasswordChanged = errors.New("the account's password was changed")
)

// idleSelection is that of a handset without a client. It joins no group, so it never counts as reached.
var idleSelection = client.Selection{IgnoresIncidents: true, IgnoresAssignment: true}

// account is one enrolled handset, which is connected only while it has a client or unfinished work.
type account struct {
	config          *Config
	logger          *slog.Logger
	loop            *client.Loop
	name            string
	credentialsFile string
	password        atomic.Pointer[passwordHash]
	// stop ends ctx, and tells the client the cause unless that is nil.
	ctx  context.Context
	stop context.CancelCauseFunc

	// mutex protects the remaining fields and the session. Only update takes it.
	mutex       sync.Mutex
	credentials *client.Credentials
	// handset is nil while the account is not connected, and session while it has no client.
	handset *client.Handset
	session *session
	proxies proxyset.Set
	// retainCount is the number of logins and renewals that keep the handset connected.
	retainCount int
	// hasAnswer is closed once a server has sent the handset's profile or its refusal.
	hasAnswer    chan struct{}
	signalAnswer func()
	// hasProfile stays true while no server answers, and isConnected does not.
	hasProfile, isConnected bool
	// refusal says why the servers refuse the handset's certificate, or is nil.
	refusal   error
	isTicking bool

	// selection is the user's. It outlasts the session and the process.
	selection client.Selection
	// talkGroup is the last channel that reached the client. endedAt is the end of that, or zero. Both outlast them too.
	talkGroup string
	endedAt   time.Time
	// sentTalkGroup is the last channel that was sent. The client may show it, although no acknowledgement has arrived.
	sentTalkGroup string
	// profile is the latest one that a server has sent, or nil. It outlasts them too.
	profile *client.Profile
	history listeningHistory
}

func newAccount(ctx context.Context, g *Gateway, credentials *client.Credentials, password passwordHash) *account {
	a := &account{
		config: &g.config, logger: g.logger.With("user", credentials.Name), name: credentials.Name,
		loop:        g.loops[crc32.ChecksumIEEE([]byte(credentials.Name))%uint32(len(g.loops))],
		credentials: credentials, credentialsFile: credentials.Path,
	}
	a.ctx, a.stop = context.WithCancelCause(ctx)
	a.password.Store(&password)
	a.proxies = proxyset.Set{Logger: a.logger, SaveRequests: speechfile.NewSaveSignal(), ConfigureProxy: func(proxy *floorproxy.Proxy) {
		notifier := floorNotifier{a, proxy}
		proxy.PlayTone = notifier.playNotice
		proxy.SetEndpoint(floorproxy.Endpoint{CanSend: true, CanHear: true, Notifier: notifier})
	}}
	return a
}

// update runs operation under the mutex, and then starts the ticks if it has made them necessary.
func (a *account) update(operation func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	operation()
	if !a.isTicking && a.needsTick() {
		a.isTicking = true
		go a.runTicks()
	}
}

// needsTick is false for a client that only listens, so that the ticks cost nothing for most accounts.
func (a *account) needsTick() bool {
	return a.proxies.NeedsTick() || a.session != nil && a.session.needsTick()
}

// runTicks makes up for late ticks, because a talker's frames leave only with one.
func (a *account) runTicks() {
	for dueAt, isTicking := time.Now(), true; isTicking; {
		if dueAt = dueAt.Add(client.FrameDuration); time.Since(dueAt) > maxTickDelay {
			dueAt = time.Now()
		}
		time.Sleep(time.Until(dueAt))
		a.update(func() {
			if a.proxies.Tick(); a.session != nil {
				a.session.tick()
			}
			a.isTicking = a.needsTick()
			isTicking = a.isTicking
		})
	}
}

// replaceSecrets applies changed files. It returns false if credentials are those of another handset.
func (a *account) replaceSecrets(credentials *client.Credentials, password passwordHash) (isSameHandset bool) {
	a.update(func() {
		if isSameHandset = credentials.OverlayID == a.credentials.OverlayID && credentials.ID == a.credentials.ID; !isSameHandset {
			return
		}
		if *a.password.Swap(&password) != password {
			a.endSession(a.session, errPasswordChanged)
		}
		if a.handset != nil && credentials.Serial != a.credentials.Serial {
			if a.handset.SetCredentials(credentials); a.refusal != nil {
				a.refusal = nil
				a.handset.NotifyNetworkChange()
			}
		}
		a.credentials = credentials
	})
	return isSameHandset
}

// retainHandset keeps the handset connected until release is called. hasAnswer is that of the account.
func (a *account) retainHandset() (hasAnswer <-chan struct{}, release func(), err error) {
	a.update(func() {
		if err = a.connectHandset(); err == nil {
			a.retainCount++
			hasAnswer = a.hasAnswer
		}
	})
	return hasAnswer, func() { a.update(func() { a.retainCount-- }) }, err
}

// connectHandset sets a.handset, unless there is one. It requires the mutex.
func (a *account) connectHandset() error {
	if a.handset != nil || a.ctx.Err() != nil {
		return context.Cause(a.ctx)
	}
	var connected *client.Handset
	updateIfCurrent := func(operation func()) {
		a.update(func() {
			if a.handset == connected {
				operation()
			}
		})
	}
	connected, err := a.loop.Connect(client.Config{
		Credentials: a.credentials, Servers: a.config.Servers, Site: a.config.Site, Logger: a.logger,
		Profile: a.profile, ReportsTalk: true,
		Selection: idleSelection, PlaysAtOnce: true, DefersAlarmWrites: true, BeforeBurstSave: a.proxies.SaveBacklogs,
		OnEvent:       func(event client.Event) { updateIfCurrent(func() { a.handleEvent(event) }) },
		OnFrame:       func(frame client.Frame) { updateIfCurrent(func() { a.handleLiveFrame(frame) }) },
		OnReplayFrame: func(frame client.ReplayFrame) { updateIfCurrent(func() { a.handleReplayFrame(frame) }) },
	})
	if err != nil {
		return fmt.Errorf("connect the handset: %w", err)
	}
	hasAnswer := make(chan struct{})
	a.handset, a.hasAnswer, a.signalAnswer = connected, hasAnswer, sync.OnceFunc(func() { close(hasAnswer) })
	a.hasProfile, a.isConnected, a.refusal = a.profile != nil, false, nil
	connected.SetUserState(client.UserOffline)
	connected.SetHasOtherInstances(true) // The user may be listening at another gateway.
	connected.DeferIncidents()
	a.proxies.OnReadBack = connected.ReportReadBack
	a.proxies.Start(connected)
	go func() {
		err := connected.Run(context.Background())
		updateIfCurrent(func() { a.replaceFailedHandset(err) })
	}()
	return nil
}

// replaceFailedHandset makes the client reconnect, and resumes the saved alarms and speech.
func (a *account) replaceFailedHandset(failure error) {
	a.logger.Error("the account's handset failed", "error", failure)
	a.closeHandset()
	time.AfterFunc(maintenanceInterval, a.resumeSavedState)
}

func (a *account) resumeSavedState() {
	a.update(func() {
		if err := a.connectHandset(); err != nil && a.ctx.Err() == nil {
			a.logger.Error("cannot send the account's saved alarms and bursts", "error", err)
		}
	})
}

// closeHandset requires the mutex, which keeps two instances of the handset from being connected at once.
func (a *account) closeHandset() {
	a.endSession(a.session, nil)
	a.proxies.Close()
	a.handset.Close()
	a.handset = nil
}

// startSession replaces the account's client by that of c, which has presented password.
func (a *account) startSession(c *connection, password string) (started *session, err error) {
	hasAnswer, release, err := a.retainHandset()
	if err != nil {
		return nil, err
	}
	defer release()
	select {
	case <-hasAnswer:
	case <-time.After(profileTimeout):
	case <-a.ctx.Done():
	}
	a.update(func() {
		if err = errors.Join(a.connectHandset(), a.refusal); !a.password.Load().matchesPassword(password) {
			err = errPasswordChanged
		}
		if err == nil {
			a.endSession(a.session, errReplaced)
			a.session = &session{account: a, connection: c}
			started = a.session
			started.start()
		}
	})
	return started, err
}

// endSession does nothing unless ended is the current session. With a cause, the client does not reconnect by itself.
func (a *account) endSession(ended *session, cause error) {
	if ended == nil || ended != a.session {
		return
	}
	ended.end(cause)
	a.session = nil
}

func (a *account) handleEvent(event client.Event) {
	switch {
	case event.Type == client.EventProfileChanged:
		a.hasProfile, a.profile = true, new(a.handset.Profile())
		if s := a.session; s != nil && s.uplink.proxy != nil && s.uplink.proxy.Group == "" {
			s.endTransmission() // Its next packet starts one in the first channel.
		}
		a.signalAnswer()
	case event.Type == client.EventConnected:
		a.isConnected, a.refusal = true, nil
	case event.Type == client.EventDisconnected:
		if a.isConnected = false; handset.IsCertificateRefusal(event.Err) {
			a.refusal = fmt.Errorf("the servers refuse handset %q: %w", a.name, event.Err)
			a.signalAnswer()
			a.endSession(a.session, a.refusal)
		}
	case event.Type == client.EventAlarmChanged:
		a.logger.Info("alarm changed", "group", event.Alarm.Group, "state", event.Alarm.State,
			"is_withdrawn", event.Alarm.IsWithdrawn)
	case event.Type == client.EventBurstNotStored && event.Reason != client.ReasonRecordingOff:
		a.logger.Warn("burst not stored", "group", event.Group, "token", event.Token, "reason", event.Reason)
	case event.Type == client.EventBurstMissed:
		a.history.addMissedBurst(proxyset.BurstID{Group: event.Group, Token: event.Token})
	}
	if a.proxies.HandleEvent(event); a.session != nil {
		a.session.handleEvent(event)
	}
}
