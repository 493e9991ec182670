// Package receipt stores what handsets report about their playout, and tells a dispatcher who heard a burst.
package receipt

import (
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/access"
	"ringtalk/internal/recording/ingest"
	"ringtalk/internal/recording/location"
	"ringtalk/internal/recording/replication"
)

const unavailable = wire.RecordingRefusal_RECORDING_REFUSAL_UNAVAILABLE

// Layers are the parts of the server that the service observes and uses.
type Layers struct {
	Endpoint  *transport.Endpoint
	Overlay   *overlay.Overlay
	Directory *directoryservice.Service
	Locations *location.Service
	Store     *replication.Store
	Access    *access.Service
	Bursts    *ingest.Service
}

// Service collects the receipts of one server's handsets, and reads those of any handset.
type Service struct {
	Layers
	env           machine.Environment
	reports       reportQueue
	statusQueries map[burstKey]*statusQuery
	largeQueries  largeQueries
	// recordCache is nil while it is empty.
	recordCache map[string]cachedRecord
}

// New registers the service with layers.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{Layers: layers, env: env, statusQueries: map[burstKey]*statusQuery{}}
	s.reports = reportQueue{
		ordinary: s.newReportLane(false), urgent: s.newReportLane(true), receiptCounts: map[wire.ID]int{},
	}
	layers.Overlay.OnMemberChange(func(server wire.ID) {
		if server == layers.Overlay.SelfID() && layers.Overlay.Self().State != overlay.StateActive {
			s.scheduleReportFlush(s.reports.ordinary)
		}
	})
	transport.HandleProto(layers.Endpoint, wire.KindReceiptsRequest, transport.FromHandsets, s.handleReceiptsRequest)
	transport.HandleProto(layers.Endpoint, wire.KindOrderStatusRequest, transport.FromHandsets, s.handleStatusRequest)
	return s
}

// HasPendingReports reports whether a receipt waits for its stores.
func (s *Service) HasPendingReports() bool { return s.reports.byteCount > 0 }

func (s *Service) getWallMillis() int64 { return s.Overlay.GetRingTime().UnixMilli() }
