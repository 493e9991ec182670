package drain

import (
	"errors"
	"time"

	"ringtalk/internal/cluster/method"
	"ringtalk/internal/server/status"
)

const (
	conditionalDrainMethod method.Name[Request, status.Server] = "conditional_drain"
	// drainMethod takes Request.IsDraining.
	drainMethod method.Name[bool, status.Server] = "drain"

	// probeDuration is how long a drain request waits for the failure detector.
	probeDuration = 700 * time.Millisecond
)

var errDrainCancelled = errors.New("a later request cancelled the drain")

// Request starts or cancels a drain.
type Request struct {
	IsDraining bool `json:"is_draining"`
	// BaseVersion, unless zero, is the status.Server.DrainVersion that the client has read. With another version the
	// request changes nothing, so no late or repeated attempt can undo a later request.
	BaseVersion uint64 `json:"base_version"`
}

// SetDraining passes request to the named server.
func (s *Service) SetDraining(name string, request Request, done func(status.Server, error)) {
	member, err := s.Methods.FindServer(name)
	if err != nil {
		done(status.Server{}, err)
		return
	}
	if request.BaseVersion == 0 {
		drainMethod.Call(s.Methods, member.ID, request.IsDraining, done)
	} else {
		conditionalDrainMethod.Call(s.Methods, member.ID, request, done)
	}
}

// getDrainVersion changes with each request, and with each start, since an old disk may bring back an earlier request.
func (s *Service) getDrainVersion() uint64 {
	return max(s.startVersion, s.Overlay.Self().DrainRequest.Version)
}

func (s *Service) serveConditionalRequest(request Request, done func(status.Server, error)) {
	switch {
	case request.BaseVersion == s.getDrainVersion():
		s.serveRequest(request.IsDraining, done)
	case request.IsDraining == s.Overlay.Self().DrainRequest.IsDraining:
		done(s.Status.DescribeSelf(), nil)
	case request.IsDraining:
		done(status.Server{}, errors.New("the drain was cancelled by a later request, or the server has restarted"))
	default:
		done(status.Server{}, errors.New("a later request has started a drain, or the server has restarted"))
	}
}

func (s *Service) serveRequest(isDraining bool, done func(status.Server, error)) {
	if isDraining && !s.isLeaving() {
		s.drainAfterProbe(done)
		return
	}
	if !isDraining {
		s.finishProbe(errDrainCancelled)
	}
	s.requestDrain(isDraining)
	done(s.Status.DescribeSelf(), nil)
}

func (s *Service) requestDrain(isDraining bool) {
	previous := s.Overlay.Self().State
	s.Overlay.RequestDrain(isDraining)
	if state := s.Overlay.Self().State; state != previous {
		s.env.Logger.Info("server state changed", "state", state.String())
		s.restartHandover()
	}
}

// drainAfterProbe determines the liveness of the servers that share a range with this one, and then
// calls BeginDrain. Heartbeats alone miss a failure for over a second.
func (s *Service) drainAfterProbe(done func(status.Server, error)) {
	if s.drainWaiters = append(s.drainWaiters, done); s.probeTimer.IsArmed() {
		return
	}
	s.probeTimer.ResetAfter(probeDuration)
	for _, local := range s.Host.ListLocalRanges() {
		for _, peer := range local.Descriptor().ListServers() {
			s.Overlay.Suspect(peer)
		}
	}
}

func (s *Service) finishProbe(err error) {
	s.probeTimer.Stop()
	for _, done := range s.drainWaiters {
		done(s.Status.DescribeSelf(), err)
	}
	s.drainWaiters = nil
}
