package server

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory/revocation"
	"ringtalk/internal/network/transport"
)

const (
	// A delay between minSessionSaveDelay and sessionSaveDelay combines the writes for many handshakes. It grows with
	// the file, which the event loop must export, by sessionSaveDelayPerByte.
	minSessionSaveDelay     = 200 * time.Millisecond
	sessionSaveDelay        = 2 * time.Second
	sessionSaveDelayPerByte = 5 * time.Microsecond
	linkLimitPollInterval   = 2 * time.Second
	// saveRetryDelay separates the attempts to write a file on a full disk.
	saveRetryDelay = time.Second
)

// stateFile is a file of the data directory that carries part of the node's memory to the next run.
type stateFile struct {
	server *server
	path   string
	// saveTimer exports the state into contents, which holds only the latest.
	saveTimer *clock.Timer
	contents  chan exportedState
	// waiters await the next export. They belong to the event loop.
	waiters []func(error)
}

type exportedState struct {
	content []byte
	waiters []func(error)
}

// openStateFile passes the stored content, if there is any, to restore. The loop must not run yet.
func (s *server) openStateFile(name string, restore func([]byte) error, export func() []byte) *stateFile {
	f := s.newStateFile(name, export)
	stored, err := os.ReadFile(f.path)
	if err == nil {
		err = restore(stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("ignoring a state file", "path", f.path, "error", err)
	}
	return f
}

// newStateFile returns a file whose content comes from export, which runs on the event loop.
func (s *server) newStateFile(name string, export func() []byte) *stateFile {
	f := &stateFile{server: s, path: filepath.Join(s.config.DataDirectory, name), contents: make(chan exportedState, 1)}
	f.saveTimer = s.port.Environment().Scheduler.NewTimer(func() {
		state := exportedState{content: export()}
		select {
		case replaced := <-f.contents:
			state.waiters = replaced.waiters
		default:
		}
		state.waiters, f.waiters = append(state.waiters, f.waiters...), nil
		f.contents <- state
	})
	return f
}

// scheduleSave belongs to the event loop.
func (f *stateFile) scheduleSave(delay time.Duration) {
	f.saveTimer.ResetIfEarlier(f.server.port.Environment().Scheduler.Now().Add(delay))
}

// saveNow writes the current state, and passes the result to done. It belongs to the event loop.
func (f *stateFile) saveNow(done func(error)) {
	f.waiters = append(f.waiters, done)
	f.scheduleSave(0)
}

// writeChanges runs until ctx ends.
func (f *stateFile) writeChanges(ctx context.Context) {
	var saved []byte
	for isFailing := false; ; {
		select {
		case <-ctx.Done():
			return
		case state := <-f.contents:
			var err error
			if saved == nil || !bytes.Equal(state.content, saved) {
				err = identity.WriteSecretFile(f.path, state.content)
			}
			saved = state.content
			if err != nil {
				saved = nil
				if !isFailing {
					f.server.logger.Warn("cannot write a state file", "path", f.path, "error", err)
				}
				_ = f.server.port.Post(func() { f.scheduleSave(saveRetryDelay) }) // It fails only at shutdown.
			}
			isFailing = err != nil
			for _, done := range state.waiters {
				_ = f.server.port.Post(func() { done(err) })
			}
		}
	}
}

// watchSessions tells the handsets of the previous run to connect again.
func (s *server) watchSessions() *stateFile {
	endpoint, delay := s.node.Endpoint, minSessionSaveDelay
	adaptDelay := func(list []byte) []byte {
		delay = min(max(time.Duration(len(list))*sessionSaveDelayPerByte, minSessionSaveDelay), sessionSaveDelay)
		return list
	}
	file := s.openStateFile("sessions", func(list []byte) error { return endpoint.ReportLostSessions(adaptDelay(list)) },
		func() []byte { return adaptDelay(endpoint.ExportHandsetSessions()) })
	scheduleSave := func(session *transport.Session) {
		if session.OutlivesProcess() {
			file.scheduleSave(delay)
		}
	}
	endpoint.OnEstablished(scheduleSave)
	endpoint.OnAddressChange(scheduleSave)
	return file
}

// watchLinkLimit keeps a restarted server from admitting more bursts than its link carries. The file exists only
// once the link has had a limit.
func (s *server) watchLinkLimit() *stateFile {
	service := s.node.Admission
	saved := service.ExportLinkLimit()
	restore := func(stored []byte) error {
		saved = stored
		return service.RestoreLinkLimit(stored)
	}
	file := s.openStateFile("link_limit", restore, func() []byte { return saved })
	var pollTimer *clock.Timer
	pollTimer = s.port.Environment().Scheduler.AfterFunc(linkLimitPollInterval, func() {
		if latest := service.ExportLinkLimit(); !bytes.Equal(latest, saved) {
			saved = latest
			file.scheduleSave(0)
		}
		pollTimer.ResetAfter(linkLimitPollInterval)
	})
	return file
}

// watchRevocations keeps revoked certificates invalid after a restart, before any peer has answered.
func (s *server) watchRevocations() *stateFile {
	service := s.node.Directory
	file := s.openStateFile("revocations", service.RestoreRevocations, service.ExportRevocations)
	service.OnRevocationChange(func() { file.scheduleSave(revocation.SaveDelay) })
	s.node.Drain.SaveRevocations = file.saveNow
	return file
}
