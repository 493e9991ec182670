package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"ringtalk/internal/cluster/overlay"
)

// getMarkerPath returns the lineage marker's file. It requires a RuntimeDirectory.
func (s *server) getMarkerPath() string {
	return filepath.Join(s.config.RuntimeDirectory,
		fmt.Sprintf("%s-%s.marker", s.keys.credentials.OverlayID, s.keys.credentials.Name))
}

// watchConflict returns a function that waits until ctx ends or the other servers refuse this process.
// The loop must not run yet. The marker of an outdated process is as old as its store, and is removed
// so that the next start does not trust it.
func (s *server) watchConflict(ctx context.Context) (wait func() error) {
	conflicts, markerPath := make(chan error, 1), s.getMarkerPath()
	s.node.Overlay.OnConflict(func(err error) { conflicts <- err })
	return func() error {
		select {
		case <-ctx.Done():
			return nil
		case err := <-conflicts:
			if errors.Is(err, overlay.ErrOutdatedProcess) && s.config.RuntimeDirectory != "" {
				return errors.Join(err, os.Remove(markerPath))
			}
			return err
		}
	}
}
