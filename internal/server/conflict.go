package server

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/storage"
)

// getMarker returns the lineage marker of the replicas' store. Its Path is empty if the server has no directory for it.
func (s *server) getMarker() storage.Marker {
	name := fmt.Sprintf("%s-%s", s.keys.credentials.OverlayID, s.keys.credentials.Name)
	switch {
	case s.config.MarkerDirectory != "":
		return storage.Marker{Path: filepath.Join(s.config.MarkerDirectory, name+".durable"), IsDurable: true}
	case s.config.RuntimeDirectory != "":
		return storage.Marker{Path: filepath.Join(s.config.RuntimeDirectory, name+".marker")}
	default:
		return storage.Marker{}
	}
}

// watchConflict returns a function that waits until ctx ends or the other servers refuse this process.
// The loop must not run yet. The marker of an outdated process is as old as its store, and is removed
// so that the next start does not trust it.
func (s *server) watchConflict(ctx context.Context) (wait func() error) {
	conflicts, marker := make(chan error, 1), s.getMarker()
	s.node.Overlay.OnConflict(func(err error) { conflicts <- err })
	return func() error {
		select {
		case <-ctx.Done():
			return nil
		case err := <-conflicts:
			if errors.Is(err, overlay.ErrOutdatedProcess) && marker.Path != "" {
				return errors.Join(err, marker.Remove())
			}
			return err
		}
	}
}
