package sip

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/proxyset"
	"ringtalk/internal/gateway/speechfile"
	"ringtalk/internal/media/subscription"
)

// usageCheckInterval is how often the gateway checks whether a handset without calls is still needed.
const usageCheckInterval = time.Second

// credentialsReadTimeout keeps a stalled disk from withholding an alarm.
const credentialsReadTimeout = 400 * time.Millisecond

// restoredKeyPrefix starts the key of a listener with isRestored. No group's name has it.
const restoredKeyPrefix = "\x00speech:"

var errReplaced = errors.New("replaced by a newer call of the same account to the same group")

// groupListener receives the events and frames of one group. Its functions may run concurrently.
type groupListener struct {
	group   string
	onEvent func(client.Event)
	// onFrame returns why the frame is not heard, or the empty reason.
	onFrame func(client.Frame) client.Reason
	// cancel asks the listener's owner to call detachListener.
	cancel context.CancelCauseFunc
	// isEmergency means that an earlier refusal of the certificate, which may be outdated, does not apply.
	isEmergency bool
	// bridge has the queued speech of group while the listener is attached. It is nil for renewalGroup.
	bridge *bridge
	// isRestored means that the listener only sends queued speech, and must not replace another.
	isRestored bool
	// key is that of the listener's entry. For a call it is the group in which it is without a redirection.
	key string
	// sharesJoin means that the handset had joined group before the listener was attached. A second Join has no event.
	sharesJoin bool
	// dialedGroup is the first value of group.
	dialedGroup string
	// hasEnded means that the listener has no caller, and gives way to one.
	isMuted, hasEnded bool
	// incident is the one that the call follows, or is about to.
	incident string
	// fallbackAlarmGroup is the fallback group whose alarm belongs to this call, or empty.
	fallbackAlarmGroup string

	connection *handsetConnection
	detached   chan struct{}
}

// isRedirected reports whether group is a fallback group or an incident that replaces key.
func (l *groupListener) isRedirected() bool { return !l.isRestored && l.group != l.key }

// handsetConnection is a connected handset with its listeners.
type handsetConnection struct {
	handset   *client.Handset
	listeners map[string]*groupListener
	startedAt time.Time
	// fallbackTalker is the listener whose call has the press in a fallback group. fallbackSuccessor has an emergency
	// that waits for the end of that press. Either may be nil.
	fallbackTalker, fallbackSuccessor *groupListener
	// bursts has the EventBurstStarted of each group's burst in progress.
	bursts map[string]client.Event
	// broadcastGroups are joined for all calls.
	broadcastGroups []string
	// refusal is why the servers refuse the handset's certificate, or nil.
	refusal error
}

// sharedHandset lets all calls of one account use one handset, which is connected only while there
// is a call, an open alarm or a burst that is not stored yet. It is safe for concurrent use.
type sharedHandset struct {
	name            string
	credentialsFile string
	config          *Config
	settings        Account
	logger          *slog.Logger
	renewal         *client.RenewalConfig
	// alarmStore is set only by tests.
	alarmStore client.AlarmStore
	speechFile speechfile.Writer
	// hasSpeechFileFailed belongs to syncSpeechFile.
	hasSpeechFileFailed bool
	// speechChanged follows each grant and release. The handset saves the backlog of its hold, but not the rest of an
	// interrupted one.
	speechChanged speechfile.SaveSignal
	// transferMutex keeps speech from moving between queuedSpeech and a bridge while both are listed. It precedes the
	// mutex of a bridge, which precedes mutex.
	transferMutex sync.Mutex

	// mutex also protects the listeners of every connection.
	mutex      sync.Mutex
	connection *handsetConnection
	// queuedSpeech has each group's bursts that no listener has. It outlasts a connection that fails.
	queuedSpeech map[string][]floorproxy.Burst
	// bridges are those of the attached listeners, also of a connection that has failed.
	bridges []*bridge
	// credentials is the latest readable content of credentialsFile.
	credentials *client.Credentials
	// acknowledgedAlarms has each group's latest alarm of the closed handsets, which a later call may withdraw.
	acknowledgedAlarms map[string]client.Alarm
	// isStopped means that the gateway no longer runs, so that no handset stays connected.
	isStopped bool
}

// attachListener returns the handset and starts to deliver the group's events to listener. It first
// cancels an earlier listener of that group, so that a phone that restarted can call again at once.
func (s *sharedHandset) attachListener(listener *groupListener) (*client.Handset, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if listener.key, listener.dialedGroup = listener.group, listener.group; listener.isRestored {
		listener.key, listener.hasEnded, listener.isMuted = restoredKeyPrefix+listener.group, true, true
	}
	for previous := s.findConflict(listener); previous != nil; previous = s.findConflict(listener) {
		if listener.isRestored {
			return nil, errReplaced
		}
		s.mutex.Unlock()
		previous.cancel(errReplaced)
		<-previous.detached
		s.mutex.Lock()
	}
	if err := s.reloadCredentials(); err != nil {
		return nil, err
	}
	if err := s.connectHandset(); err != nil {
		return nil, err
	}
	if s.connection.refusal != nil && !listener.isEmergency {
		return nil, s.connection.refusal
	}
	// An emergency call needs no membership, so nothing else keeps one account from taking every media port.
	if len(s.connection.listeners) >= subscription.MaxGroupsPerHandset && listener.group != "" {
		return nil, client.ErrTooManyGroups
	}
	listener.sharesJoin = s.connection.usesGroup(listener.group)
	listener.connection, listener.detached = s.connection, make(chan struct{})
	if s.connection.listeners[listener.key] = listener; listener.bridge != nil {
		s.bridges = append(s.bridges, listener.bridge)
	}
	s.connection.updateBroadcastGroups()
	return s.connection.handset, nil
}

// findConflict returns a listener that cannot be attached together with added, or nil. It requires s.mutex.
func (s *sharedHandset) findConflict(added *groupListener) *groupListener {
	if s.connection == nil {
		return nil
	}
	for _, other := range s.connection.listeners {
		isRedial := !added.isRestored && other.dialedGroup == added.group
		if other.key == added.key || isRedial || other.group == added.group && (added.isRestored || other.hasEnded) {
			return other
		}
	}
	return nil
}

// detachListener leaves the listener's group, which also releases its floor.
func (s *sharedHandset) detachListener(listener *groupListener) {
	defer close(listener.detached)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection := listener.connection
	s.bridges = slices.DeleteFunc(s.bridges, func(attached *bridge) bool { return attached == listener.bridge })
	delete(connection.listeners, listener.key)
	connection.releaseFallbackPress(listener, true)
	if connection.updateGroup(listener.group); listener.isRedirected() {
		connection.updateGroup(listener.key)
	}
	connection.updateBroadcastGroups()
	s.closeIfUnused()
}

// useHandset connects the handset for use, and keeps it only as long as closeIfUnused does.
func (s *sharedHandset) useHandset(use func(*client.Handset) error) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.closeIfUnused()
	_ = s.reloadCredentials() // An unreadable file must not prevent an alarm.
	const maxAttempts = 2
	for range maxAttempts {
		if err = s.connectHandset(); err != nil {
			return err
		}
		if err = use(s.connection.handset); !errors.Is(err, client.ErrClosed) {
			return err
		}
		s.closeHandset()
	}
	return err
}

// resumeSavedState connects the account if an earlier handset saved an open alarm or a burst.
func (s *sharedHandset) resumeSavedState() {
	if err := s.useHandset(func(*client.Handset) error { return nil }); err != nil {
		s.logger.Error("cannot send the account's saved alarms and bursts", "error", err)
	}
}

// reloadCredentials reads the credentials file, so that a new certificate needs no restart. A connected handset
// is not replaced for it, because it may have the only copy of an alarm or a burst. It requires s.mutex.
func (s *sharedHandset) reloadCredentials() error {
	ctx, cancel := context.WithTimeout(context.Background(), credentialsReadTimeout)
	defer cancel()
	loaded, err := clock.RunUntilDone(ctx, func() (*client.Credentials, error) {
		return client.LoadCredentials(s.credentialsFile)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		s.logger.Warn("reading the credentials timed out, so the previous ones are used",
			"timeout", credentialsReadTimeout)
		return nil
	} else if err != nil {
		return err
	}
	switch {
	case s.connection == nil || slices.Equal(loaded.Certificate.Marshal(), s.credentials.Certificate.Marshal()):
	case loaded.OverlayID == s.credentials.OverlayID && loaded.ID == s.credentials.ID:
		s.connection.handset.SetCredentials(loaded)
		if s.connection.refusal != nil {
			s.connection.refusal = nil
			s.connection.handset.NotifyNetworkChange()
		}
	default:
		s.acknowledgedAlarms = nil
		s.closeHandset()
	}
	s.credentials = loaded
	return nil
}

// watchCredentialsFile applies each new certificate until ctx ends. It polls without s.mutex, which an alarm needs.
func (s *sharedHandset) watchCredentialsFile(ctx context.Context) {
	for clock.Sleep(ctx, usageCheckInterval) {
		loaded, err := client.LoadCredentials(s.credentialsFile)
		s.mutex.Lock()
		if err == nil && loaded.Serial != s.credentials.Serial {
			_ = s.reloadCredentials() // The next call reports the error.
		}
		s.mutex.Unlock()
	}
}

// connectHandset sets s.connection, unless there is one. It requires s.mutex.
func (s *sharedHandset) connectHandset() (err error) {
	if s.connection != nil {
		return nil
	}
	connection := &handsetConnection{
		listeners: make(map[string]*groupListener), bursts: map[string]client.Event{}, startedAt: time.Now(),
	}
	config := client.Config{
		Credentials: s.credentials,
		Servers:     s.config.Servers,
		Site:        s.config.Site,
		Selection:   client.Selection{MixesAudio: true, IgnoresIncidents: true, IgnoresAssignment: true},
		PlaysAtOnce: true,
		Renewal:     s.renewal,
		Logger:      s.logger,

		AlarmStore:        s.alarmStore,
		DefersAlarmWrites: true,
		BeforeBurstSave:   s.speechFile.SaveBacklogs,
	}
	config.OnEvent = func(event client.Event) {
		s.handleEvent(connection, event)
		for _, listener := range s.listListeners(connection, getAudience(event)) {
			listener.onEvent(event)
		}
	}
	config.OnFrame = func(frame client.Frame) {
		unheardReason := client.ReasonOtherGroup
		for _, listener := range s.listFrameListeners(connection, frame.Group) {
			if reason := listener.onFrame(frame); unheardReason != "" {
				unheardReason = reason
			}
		}
		if unheardReason != "" {
			connection.handset.ReportUnheard(frame.Group, frame.Token, unheardReason)
		}
	}
	if connection.handset, err = client.Connect(config); err != nil {
		return err
	}
	s.connection = connection
	go s.runHandset(connection)
	return nil
}

// runHandset delivers the callbacks of connection until its handset is closed, and replaces one that failed.
func (s *sharedHandset) runHandset(connection *handsetConnection) {
	ctx, cancel := context.WithCancel(context.Background())
	go s.watchCredentialsFile(ctx)
	go func() {
		for clock.Sleep(ctx, usageCheckInterval) {
			s.mutex.Lock()
			s.closeIfUnused()
			s.mutex.Unlock()
		}
	}()
	err := connection.handset.Run(ctx)
	cancel()
	for _, listener := range s.listListeners(connection, "") {
		listener.cancel(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection == connection {
		s.logger.Error("the account's handset failed", "error", err)
		s.connection = nil
		time.AfterFunc(usageCheckInterval, s.resumeSavedState)
	}
}

func (s *sharedHandset) handleEvent(connection *handsetConnection, event client.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch refusal := findPermanentRefusal(event); {
	case event.Type == client.EventConnected, event.Type == client.EventDisconnected && refusal != nil:
		connection.refusal = refusal
	case event.Type == client.EventDisconnected && event.Err != nil:
		s.logger.Warn("a server refused the handshake", "error", event.Err)
	case event.Type == client.EventBurstStarted && connection.usesGroup(event.Group):
		connection.bursts[event.Group] = event
	case event.Type == client.EventBurstEnded && connection.bursts[event.Group].Token == event.Token:
		delete(connection.bursts, event.Group)
	case event.Type == client.EventGranted:
		s.speechChanged.RequestSave()
	case event.Type == client.EventProfileChanged:
		connection.updateBroadcastGroups()
	case event.Type == client.EventAlarmChanged:
		s.logger.Info("alarm changed", "group", event.Alarm.Group, "state", event.Alarm.State,
			"is_withdrawn", event.Alarm.IsWithdrawn)
	case event.Type == client.EventBurstNotStored && event.Reason != client.ReasonRecordingOff:
		s.logger.Warn("burst not stored", "group", event.Group, "token", event.Token, "reason", event.Reason)
	}
}

// usesGroup is false for a group whose late events follow its Leave. It requires the mutex of the account.
func (c *handsetConnection) usesGroup(group string) bool {
	for _, listener := range c.listeners {
		if listener.group == group || listener.key == group {
			return true
		}
	}
	return slices.Contains(c.broadcastGroups, group)
}

// closeHandset requires s.mutex: closing under it keeps two instances of one identity from being
// connected at once.
func (s *sharedHandset) closeHandset() {
	s.connection.handset.Close()
	s.connection = nil
}

// closeIfUnused keeps a handset that has a call, or must still send an alarm, a burst or the receipts of a crashed
// run. It requires s.mutex.
func (s *sharedHandset) closeIfUnused() {
	if s.connection == nil || len(s.connection.listeners) > 0 {
		return
	}
	handset := s.connection.handset
	if s.isStopped || len(s.queuedSpeech) == 0 && !proxyset.HasUnfinishedWork(handset) {
		s.rememberAlarms(handset)
		s.closeHandset()
	}
}

// stop closes the handset, which saves its alarms and bursts for the next run. The last call must have ended.
func (s *sharedHandset) stop() {
	s.syncSpeechFile()
	defer s.speechFile.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.closeIfUnused()
}

// listListeners returns the listeners of group, or all listeners if group is empty.
func (s *sharedHandset) listListeners(connection *handsetConnection, group string) (listeners []*groupListener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listener := range connection.listeners {
		if group == "" || listener.group == group {
			listeners = append(listeners, listener)
		}
	}
	return listeners
}
