package sip

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/base/clock"
)

const (
	speechFileVersion = 1
	// speechSaveInterval bounds the queued speech that a crash loses.
	speechSaveInterval = time.Second
)

// savedSpeech is the JSON content of a speech file, which is empty while nothing is queued.
type savedSpeech struct {
	Version int                 `json:"version"`
	Groups  map[string][][]byte `json:"groups"`
	// IsAcknowledged means that the account had no open alarm. It distinguishes an expired alarm from a lost one.
	IsAcknowledged bool `json:"isAcknowledged,omitempty"`
}

// speechFile keeps an account's speech that waits for an emergency hold. Only maintainQueuedSpeech uses it, and then stop.
type speechFile struct {
	// loadedPath is empty until a read has succeeded. The file is not overwritten before that.
	loadedPath client.AlarmFile
	content    []byte
	hasFailed  bool
}

func decodeSpeech(content []byte) (savedSpeech, error) {
	saved := savedSpeech{Version: speechFileVersion}
	if len(content) > 0 {
		if err := json.Unmarshal(content, &saved); err != nil {
			return savedSpeech{}, err
		}
	}
	if saved.Version != speechFileVersion {
		return savedSpeech{}, fmt.Errorf("version is %d, expected %d", saved.Version, speechFileVersion)
	}
	return saved, nil
}

// maintainQueuedSpeech saves the queued speech and sends that of an earlier run, until the shutdown starts.
func (g *Gateway) maintainQueuedSpeech(account *sharedHandset) {
	for isRunning := true; isRunning; isRunning = clock.Sleep(g.callContext, speechSaveInterval) {
		account.syncSpeechFile()
		detached, listeners := account.listSpeechSources()
		for group := range detached {
			isCall := func(listener *groupListener) bool { return listener.group == group && group != renewalGroup }
			if index := slices.IndexFunc(listeners, isCall); index >= 0 {
				listeners[index].resumeQueuedSpeech()
			} else {
				g.sendRestoredSpeech(account, group)
			}
		}
	}
}

// takeQueuedSpeech removes the speech that waits for a listener of that group.
func (s *sharedHandset) takeQueuedSpeech(listener *groupListener) [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frames := listener.connection.queuedSpeech[listener.group]
	delete(listener.connection.queuedSpeech, listener.group)
	return frames
}

// returnQueuedSpeech leaves frames for a later takeQueuedSpeech.
func (s *sharedHandset) returnQueuedSpeech(listener *groupListener, frames [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queued := listener.connection.queuedSpeech; len(frames) > 0 {
		queued[listener.group] = slices.Concat(queued[listener.group], frames)
	}
}

// sendRestoredSpeech waits for the emergency hold in the background, as a call that has ended.
func (g *Gateway) sendRestoredSpeech(account *sharedHandset, group string) {
	c := &call{
		logger: account.logger.With("group", group), group: group, account: account, isEmergency: true, isRestored: true,
		listenerContext: g.listenerContext, background: &g.activeCalls, bridge: newEndedBridge(group, account),
	}
	c.ctx, c.end = context.WithCancelCause(g.callContext)
	defer c.end(nil)
	if listener, err := c.joinGroup(); err == nil { // After an error the speech stays queued.
		c.leaveGroup(listener)
	}
}

// getSpeechPath includes the listen address, because two gateways may share a state directory.
func (s *sharedHandset) getSpeechPath() client.AlarmFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return client.GetStateFile(s.credentials, "-"+url.QueryEscape(s.config.Listen.String())+".speech")
}

// listSpeechSources returns the queued speech that no listener has, by group, and the listeners.
func (s *sharedHandset) listSpeechSources() (detached map[string][][]byte, listeners []*groupListener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection == nil {
		return nil, nil
	}
	return maps.Clone(s.connection.queuedSpeech), slices.Collect(maps.Values(s.connection.listeners))
}

// syncSpeechFile holds no mutex while it waits for the disk. It logs the first of consecutive errors.
func (s *sharedHandset) syncSpeechFile() {
	err := s.loadSpeech()
	if err == nil {
		err = s.saveSpeech()
	}
	if err != nil && !s.speechFile.hasFailed {
		s.logger.Error("cannot keep queued speech across a restart", "error", err)
	}
	s.speechFile.hasFailed = err != nil
}

// loadSpeech queues the file's speech, once for each identity of the account.
func (s *sharedHandset) loadSpeech() error {
	path := s.getSpeechPath()
	if path == s.speechFile.loadedPath {
		return nil
	}
	content, err := path.Load()
	if err != nil {
		return err
	}
	saved, decodeErr := decodeSpeech(content)
	if decodeErr != nil {
		s.logger.Error("the file of queued speech is invalid", "path", path, "error", decodeErr)
		content = nil
	}
	if len(saved.Groups) > 0 {
		err = s.useHandset(func(handset *client.Handset) error {
			if !saved.IsAcknowledged && len(handset.OwnAlarms()) == 0 {
				for group := range saved.Groups {
					if _, err := handset.RaiseAlarm(group); err != nil {
						return err
					}
				}
			}
			for group, frames := range saved.Groups {
				s.connection.queuedSpeech[group] = slices.Concat(frames, s.connection.queuedSpeech[group])
			}
			return nil
		})
	}
	if err == nil {
		s.speechFile.loadedPath, s.speechFile.content = path, content
	}
	return err
}

// areAlarmsAcknowledged returns false if the account has no handset.
func (s *sharedHandset) areAlarmsAcknowledged() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isOpen := func(own client.Alarm) bool { return own.State != client.AlarmAcknowledged }
	return s.connection != nil && !slices.ContainsFunc(s.connection.handset.OwnAlarms(), isOpen)
}

func (s *sharedHandset) saveSpeech() error {
	groups, listeners := s.listSpeechSources()
	for _, listener := range listeners {
		if listener.listQueuedSpeech == nil {
			continue
		}
		if frames := listener.listQueuedSpeech(); len(frames) > 0 {
			groups[listener.group] = slices.Concat(groups[listener.group], frames)
		}
	}
	var content []byte
	if len(groups) > 0 {
		content, _ = json.Marshal(savedSpeech{speechFileVersion, groups, s.areAlarmsAcknowledged()}) // No field can fail.
	}
	if bytes.Equal(content, s.speechFile.content) {
		return nil
	}
	if err := s.speechFile.loadedPath.Save(content); err != nil {
		return err
	}
	s.speechFile.content = content
	return nil
}
