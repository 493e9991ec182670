// Package access decides which recordings a handset may fetch, and whether its receipts are stored. It shares and
// caches the reads of the directory that this takes.
package access

import (
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/media/forwarder"
)

const (
	sweepInterval = 4 * time.Second
	// A group's answers stay in memory for cacheDuration after their last use.
	cacheDuration = 30 * time.Second
	// Beyond these limits a request is refused as unavailable.
	maxGroupCount  = 65536
	maxWaiterCount = 8192
)

// Short names of the refusals.
const (
	accepted    = wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED
	unavailable = wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE
	notEntitled = wire.RecordingRefusal_RECORDING_REFUSAL_NOT_ENTITLED
)

// Layers are the parts of the server that the service uses.
type Layers struct {
	Overlay   *overlay.Overlay
	Directory *directoryservice.Service
	Forwarder *forwarder.Service
}

// Service checks the requests of one server's handsets.
type Service struct {
	Layers
	env               machine.Environment
	groups            map[wire.ID]*group
	accessWaiterCount int
	// enrollments has the Unix milliseconds of each certificate's enrollment, by serial number.
	enrollments map[uint64]int64
	sweepTimer  *clock.Timer
}

// New returns a service with an empty cache.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{Layers: layers, env: env, groups: map[wire.ID]*group{}, enrollments: map[uint64]int64{}}
	s.sweepTimer = env.Scheduler.NewTimer(s.sweep)
	return s
}

// useGroup returns the state of a group, which it creates if necessary and keeps from the next sweep.
func (s *Service) useGroup(id wire.ID) *group {
	g := s.groups[id]
	if g == nil {
		g = &group{id: id}
		s.groups[id] = g
	}
	g.lastUsed = s.env.Scheduler.Now()
	s.sweepTimer.ResetIfEarlier(g.lastUsed.Add(sweepInterval))
	return g
}

func (s *Service) sweep() {
	for id, g := range s.groups {
		g.dropOutdatedAuthorizations(s.env.Scheduler.Now())
		if !g.isFetchingAccess && s.env.Scheduler.Since(g.lastUsed) > cacheDuration {
			delete(s.groups, id)
		}
	}
	if clear(s.enrollments); len(s.groups) > 0 {
		s.sweepTimer.ResetAfter(sweepInterval)
	}
}
