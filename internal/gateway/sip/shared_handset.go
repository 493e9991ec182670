package sip

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"ringtalk/client"
)

var errReplaced = errors.New("replaced by a newer call of the same account to the same group")

// groupListener receives the events and frames of one group. Its functions may run concurrently.
type groupListener struct {
	group   string
	onEvent func(client.Event)
	onFrame func(client.Frame)
	// cancel asks the listener's owner to call detachListener.
	cancel context.CancelCauseFunc

	connection *handsetConnection
	detached   chan struct{}
}

// handsetConnection is a connected handset with its listeners, which are keyed by group.
type handsetConnection struct {
	handset   *client.Handset
	listeners map[string]*groupListener
}

// sharedHandset lets all calls of one account use one handset, which is connected only while there
// is a call or an open alarm. It is safe for concurrent use.
type sharedHandset struct {
	credentialsFile string
	config          *Config
	logger          *slog.Logger
	renewal         *client.RenewalConfig

	// mutex also protects the listeners of every connection.
	mutex      sync.Mutex
	connection *handsetConnection
}

// attachListener returns the handset and starts to deliver the group's events to listener. It first
// cancels an earlier listener of that group, so that a phone that restarted can call again at once.
func (s *sharedHandset) attachListener(listener *groupListener) (*client.Handset, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.connection != nil && s.connection.listeners[listener.group] != nil {
		previous := s.connection.listeners[listener.group]
		s.mutex.Unlock()
		previous.cancel(errReplaced)
		<-previous.detached
		s.mutex.Lock()
	}
	s.closeIfWithoutCalls() // One that only repeats an alarm may have outdated credentials.
	if s.connection == nil {
		if err := s.connectHandset(); err != nil {
			return nil, err
		}
	}
	listener.connection, listener.detached = s.connection, make(chan struct{})
	s.connection.listeners[listener.group] = listener
	return s.connection.handset, nil
}

// detachListener leaves the listener's group, which also releases its floor.
func (s *sharedHandset) detachListener(listener *groupListener) {
	defer close(listener.detached)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection := listener.connection
	connection.handset.Leave(listener.group)
	delete(connection.listeners, listener.group)
	s.closeIfUnused()
}

// connectHandset reads the credentials file again, so that a renewed certificate needs no restart.
func (s *sharedHandset) connectHandset() (err error) {
	connection := &handsetConnection{listeners: make(map[string]*groupListener)}
	config := client.Config{
		Servers:   s.config.Servers,
		Site:      s.config.Site,
		Selection: client.Selection{MixesAudio: true, IgnoresIncidents: true},
		Renewal:   s.renewal,
		Logger:    s.logger,
	}
	if config.Credentials, err = client.LoadCredentials(s.credentialsFile); err != nil {
		return err
	}
	config.OnEvent = func(event client.Event) {
		for _, listener := range s.listListeners(connection, event.Group) {
			listener.onEvent(event)
		}
		s.handleAlarmEvent(event)
	}
	config.OnFrame = func(frame client.Frame) {
		for _, listener := range s.listListeners(connection, frame.Group) {
			listener.onFrame(frame)
		}
	}
	if connection.handset, err = client.Connect(config); err != nil {
		return err
	}
	s.connection = connection
	go func() {
		err := connection.handset.Run(context.Background())
		for _, listener := range s.listListeners(connection, "") {
			listener.cancel(err)
		}
	}()
	return nil
}

// listListeners returns the listener of group, or all listeners if group is empty.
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
