// Package upload keeps the parts of large HTTP request bodies in memory, until a request on any server takes them.
// The package is deterministic and not safe for concurrent use.
package upload

import (
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/httpapi"
)

const (
	takeMethod method.Name[string, []byte] = "upload_part"

	// maxPartCount covers the largest snapshot in base64. Beyond it, the oldest part is discarded.
	maxPartCount = 384
	// partLifetime covers the other parts of that snapshot at 2 Mbit/s.
	partLifetime = 30 * time.Minute
	// takenPartLifetime covers the retransmissions of takeMethod.
	takenPartLifetime = 5 * time.Second
)

type storedPart struct {
	id          string
	data        []byte
	expiryTimer *clock.Timer
}

// Service has the parts that this server has received.
type Service struct {
	env     machine.Environment
	overlay *overlay.Overlay
	methods *method.Table
	// parts is ordered from the oldest to the newest.
	parts []*storedPart
}

// New returns a Service and registers its method.
func New(env machine.Environment, ring *overlay.Overlay, methods *method.Table) *Service {
	s := &Service{env: env, overlay: ring, methods: methods}
	takeMethod.Register(methods, s.takeLocalPart)
	return s
}

// StorePart keeps data, which the caller must not modify.
func (s *Service) StorePart(data []byte) (httpapi.UploadPart, error) {
	if len(s.parts) == maxPartCount {
		s.discardPart(s.parts[0])
	}
	part := &storedPart{id: fmt.Sprintf("%016x", s.env.Random.Uint64()), data: data}
	part.expiryTimer = s.env.Scheduler.AfterFunc(partLifetime, func() { s.discardPart(part) })
	s.parts = append(s.parts, part)
	return httpapi.UploadPart{Server: s.overlay.Self().Name, ID: part.id}, nil
}

func (s *Service) discardPart(part *storedPart) {
	part.expiryTimer.Stop()
	s.parts = slices.DeleteFunc(s.parts, func(other *storedPart) bool { return other == part })
}

// TakePart passes the data of a result of StorePart to done. Its server discards it soon afterwards.
func (s *Service) TakePart(part httpapi.UploadPart, done func([]byte, error)) {
	if server := wire.ServerID(part.Server); server == s.overlay.SelfID() {
		done(s.takeLocalPart(part.ID))
	} else {
		takeMethod.Call(s.methods, server, part.ID, done)
	}
}

func (s *Service) takeLocalPart(id string) ([]byte, error) {
	index := slices.IndexFunc(s.parts, func(part *storedPart) bool { return part.id == id })
	if index < 0 {
		return nil, fmt.Errorf("upload part %.40q has expired, or its server has restarted", id)
	}
	s.parts[index].expiryTimer.ResetAfter(takenPartLifetime)
	return s.parts[index].data, nil
}
