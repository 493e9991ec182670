package localcluster

import (
	"context"
	"errors"
	"io/fs"
	"os"
)

const maxCopyAttempts = 5

// Isolate drops all datagrams between this server and other servers, except the servers named in
// reachable. Handsets still reach it.
func (s *Server) Isolate(ctx context.Context, reachable ...string) error {
	return s.Admin.SetIsolation(ctx, true, reachable)
}

// Heal reverses Isolate.
func (s *Server) Heal(ctx context.Context) error { return s.Admin.SetIsolation(ctx, false, nil) }

// Drain removes the server from the overlay as planned, and then stops its process.
func (s *Server) Drain(ctx context.Context) error {
	if err := s.Admin.DrainServer(ctx, s.Name, nil); err != nil {
		return err
	}
	return s.Stop(ctx)
}

// Wipe kills the server and deletes its data directory. Start then runs it on an empty disk.
func (s *Server) Wipe() error {
	s.Kill()
	return os.RemoveAll(s.DataDirectory)
}

// SaveDisk copies the data directory for Rollback. It pauses a running server meanwhile.
func (s *Server) SaveDisk() (err error) {
	if s.Pause() == nil {
		defer func() { err = errors.Join(err, s.Resume()) }()
	}
	// SIGSTOP takes effect asynchronously, so a file may still be removed during the first attempt.
	for range maxCopyAttempts {
		if err = replaceDirectory(s.getSavedDiskPath(), s.DataDirectory); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// Rollback kills the server and replaces its data directory with the copy from SaveDisk.
func (s *Server) Rollback() error {
	s.Kill()
	return replaceDirectory(s.DataDirectory, s.getSavedDiskPath())
}

func (s *Server) getSavedDiskPath() string { return s.DataDirectory + ".saved" }

func replaceDirectory(destination, source string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
