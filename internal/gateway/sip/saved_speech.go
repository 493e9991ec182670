package sip

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"time"

	"ringtalk/client"
	"ringtalk/internal/gateway/floorproxy"
	"ringtalk/internal/gateway/speechfile"
)

// speechSaveInterval bounds the queued speech that a power loss takes.
const speechSaveInterval = time.Second

// maintainQueuedSpeech saves the queued speech and sends that of an earlier run, until the shutdown starts.
func (g *Gateway) maintainQueuedSpeech(account *sharedHandset) {
	for isRunning := true; isRunning; isRunning = account.saveChangesFor(g.callContext, speechSaveInterval) {
		account.syncSpeechFile()
		account.collectDepartedSpeech()
		for group, listener := range account.listWaitingGroups() {
			if listener != nil {
				account.resumeQueuedSpeech(listener)
			} else {
				g.sendRestoredSpeech(account, group)
			}
		}
	}
}

// saveChangesFor serves s.speechChanged for duration. It returns false once ctx has ended.
func (s *sharedHandset) saveChangesFor(ctx context.Context, duration time.Duration) bool {
	return s.speechChanged.ServeRequests(ctx, duration, s.syncSpeechFile)
}

// listWaitingGroups returns the groups of s.queuedSpeech, each with its listener or nil.
func (s *sharedHandset) listWaitingGroups() map[string]*groupListener {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	groups := map[string]*groupListener{}
	for group := range s.queuedSpeech {
		if groups[group] = nil; s.connection != nil {
			for _, listener := range s.connection.listeners {
				if listener.group == group && listener.bridge != nil {
					groups[group] = listener
				}
			}
		}
	}
	return groups
}

// resumeQueuedSpeech moves the speech of the listener's group to its bridge, if that runs.
func (s *sharedHandset) resumeQueuedSpeech(listener *groupListener) {
	s.transferMutex.Lock()
	defer s.transferMutex.Unlock()
	listener.bridge.updateState(func() {
		s.mutex.Lock()
		bursts := s.queuedSpeech[listener.group]
		delete(s.queuedSpeech, listener.group)
		s.mutex.Unlock()
		listener.bridge.proxy.AddBursts(bursts)
	})
}

// collectDepartedSpeech takes the speech for other groups from each bridge.
func (s *sharedHandset) collectDepartedSpeech() {
	s.transferMutex.Lock()
	defer s.transferMutex.Unlock()
	for _, attached := range s.listBridges() {
		s.addQueuedSpeech(attached.takeDepartedSpeech())
	}
}

// stopBridge keeps the speech of the listener's bridge for the next one. If the listener's group has refused the account,
// it returns that group's speech instead.
func (s *sharedHandset) stopBridge(listener *groupListener, isRefused bool) (refused []floorproxy.Burst) {
	s.transferMutex.Lock()
	defer s.transferMutex.Unlock()
	bursts := listener.bridge.stop()
	if s.addQueuedSpeech(listener.bridge.takeDepartedSpeech()); isRefused || len(bursts) == 0 {
		return bursts
	}
	s.addQueuedSpeech(map[string][]floorproxy.Burst{listener.group: bursts})
	return nil
}

func (s *sharedHandset) addQueuedSpeech(groups map[string][]floorproxy.Burst) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	appendSpeech(s.queuedSpeech, groups)
}

func appendSpeech(target, added map[string][]floorproxy.Burst) {
	for group, bursts := range added {
		if len(bursts) > 0 {
			target[group] = slices.Concat(target[group], bursts)
		}
	}
}

func (s *sharedHandset) listBridges() []*bridge {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.bridges)
}

// sendRestoredSpeech waits for the holds in the background, as a call that has ended.
func (g *Gateway) sendRestoredSpeech(account *sharedHandset, group string) {
	c := g.newCall(account, group, true)
	defer c.end(nil)
	c.bridge = newEndedBridge(group, account)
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

// listQueuedSpeech returns all speech that waits for a hold, by group. listBursts lists that of one call.
func (s *sharedHandset) listQueuedSpeech(listBursts func(*floorproxy.Proxy) []floorproxy.Burst) map[string][]floorproxy.Burst {
	s.transferMutex.Lock()
	defer s.transferMutex.Unlock()
	s.mutex.Lock()
	groups := maps.Clone(s.queuedSpeech)
	s.mutex.Unlock()
	for _, attached := range s.listBridges() {
		attached.updateState(func() {
			appendSpeech(groups, attached.departedSpeech)
			appendSpeech(groups, map[string][]floorproxy.Burst{attached.proxy.Group: listBursts(attached.proxy.Proxy)})
		})
	}
	return groups
}

// syncSpeechFile holds no mutex that a call needs while it waits for the disk. It logs the first of consecutive
// errors. Only maintainQueuedSpeech calls it, and then stop.
func (s *sharedHandset) syncSpeechFile() {
	err := s.loadSpeech()
	if err == nil {
		err = s.saveSpeech()
	}
	if err != nil && !s.hasSpeechFileFailed {
		s.logger.Error("cannot keep queued speech across a restart", "error", err)
	}
	s.hasSpeechFileFailed = err != nil
}

// loadSpeech queues the speech of the account's earlier processes.
func (s *sharedHandset) loadSpeech() error {
	return s.speechFile.LoadSpeech(s.getSpeechPath(), s.logger, func(saved map[string][]speechfile.SavedBurst) error {
		return s.useHandset(func(handset *client.Handset) error { return s.restoreSpeech(handset, saved) })
	})
}

// restoreSpeech queues all of saved, or nothing after an error. It requires s.mutex.
func (s *sharedHandset) restoreSpeech(handset *client.Handset, saved map[string][]speechfile.SavedBurst) error {
	restored, err := speechfile.RestoreBursts(handset, saved)
	if err != nil {
		return err
	}
	for group, bursts := range restored {
		s.queuedSpeech[group] = append(bursts, s.queuedSpeech[group]...)
	}
	return nil
}

// saveSpeech first lets the handset write its file, which takes the speech that has been granted a hold, unless that
// write fails.
func (s *sharedHandset) saveSpeech() error {
	listedBacklogCount := s.speechFile.CountBacklogs()
	groups := s.listQueuedSpeech((*floorproxy.Proxy).ListBursts)
	s.mutex.Lock()
	connection := s.connection
	s.mutex.Unlock()
	var alarms []client.Alarm
	if connection != nil {
		if !connection.handset.FlushBursts() {
			groups = s.listQueuedSpeech((*floorproxy.Proxy).ListUnsentBursts)
		}
		alarms = connection.handset.OwnAlarms()
	}
	return s.speechFile.ReplaceSpeech(groups, alarms, listedBacklogCount)
}
