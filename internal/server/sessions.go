package server

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"ringtalk/internal/identity"
	"ringtalk/internal/transport"
)

// sessionSaveDelay combines the writes for many handshakes.
const sessionSaveDelay = 2 * time.Second

func (s *server) getSessionListPath() string {
	return filepath.Join(s.config.DataDirectory, "sessions")
}

// watchSessions tells the handsets of the previous run to connect again, and returns a channel that
// holds the latest list to store for the next run.
func (s *server) watchSessions() <-chan []byte {
	endpoint, scheduler := s.node.Endpoint, s.port.Environment().Scheduler
	stored, err := os.ReadFile(s.getSessionListPath())
	if err == nil {
		err = endpoint.ReportLostSessions(stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("ignoring the stored session list", "error", err)
	}
	lists := make(chan []byte, 1)
	timer := scheduler.NewTimer(func() { replaceValue(lists, endpoint.ExportHandsetSessions()) })
	endpoint.OnEstablished(func(session *transport.Session) {
		if !session.Peer().IsServer() {
			timer.ResetIfEarlier(scheduler.Now().Add(sessionSaveDelay))
		}
	})
	return lists
}

func (s *server) persistSessions(ctx context.Context, lists <-chan []byte) {
	for {
		select {
		case <-ctx.Done():
			return
		case list := <-lists:
			if err := identity.WriteSecretFile(s.getSessionListPath(), list); err != nil {
				s.logger.Warn("cannot store the session list", "error", err)
			}
		}
	}
}

// replaceValue stores value in a channel of capacity 1 that has a single sender.
func replaceValue[T any](latest chan T, value T) {
	select {
	case <-latest:
	default:
	}
	latest <- value
}
