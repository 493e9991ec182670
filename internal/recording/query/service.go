// Package query serves recordings: listings and downloads to handsets, and searches to dispatchers.
package query

import (
	"golang.org/x/time/rate"

	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/access"
	"ringtalk/internal/recording/ingest"
	"ringtalk/internal/recording/replication"
)

// Short names of the refusals.
const (
	accepted    = wire.RecordingRefusal_RECORDING_REFUSAL_UNSPECIFIED
	unavailable = wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE
	notEntitled = wire.RecordingRefusal_RECORDING_REFUSAL_NOT_ENTITLED
	notFound    = wire.RecordingRefusal_RECORDING_REFUSAL_NOT_FOUND
)

// Layers are the parts of the server that the service observes and uses.
type Layers struct {
	Endpoint  *transport.Endpoint
	Overlay   *overlay.Overlay
	Directory *directoryservice.Service
	Admission *admission.Service
	Store     *replication.Store
	Access    *access.Service
	Bursts    *ingest.Service
}

// DownloadStats holds counters since the start of the server.
type DownloadStats struct {
	ChunksSent       uint64
	DownloadsDelayed uint64
}

// Service answers the queries that reach one server.
type Service struct {
	Layers
	env         machine.Environment
	stats       DownloadStats
	chunkBudget *rate.Limiter
	downloadAudit
}

// New registers the service with layers.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{Layers: layers, env: env, chunkBudget: rate.NewLimiter(maxChunksPerSecond, maxChunkBurst)}
	s.downloaders, s.auditTimer = map[*ingest.Burst][]string{}, env.Scheduler.NewTimer(s.auditDownloads)
	layers.Bursts.SetListHandler(s.handleListRequest)
	layers.Overlay.OnMemberChange(func(server wire.ID) {
		if server == layers.Overlay.SelfID() && layers.Overlay.Self().State != overlay.StateActive {
			s.auditDownloads()
		}
	})
	transport.HandleProto(layers.Endpoint, wire.KindListRequest, transport.FromHandsets, s.handleListRequest)
	transport.HandleProto(layers.Endpoint, wire.KindDownloadRequest, transport.FromHandsets, s.handleDownloadRequest)
	return s
}

// Stats returns the counters.
func (s *Service) Stats() DownloadStats { return s.stats }
