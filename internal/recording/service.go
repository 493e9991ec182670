package recording

import (
	"ringtalk/internal/base/machine"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/floor/controller"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording/access"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/ingest"
	"ringtalk/internal/recording/location"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/recording/replication"
)

// Config describes one server's recording.
type Config struct {
	Volume archive.Volume
}

// Layers are the parts of the server that recording observes and uses.
type Layers struct {
	Endpoint   *transport.Endpoint
	Overlay    *overlay.Overlay
	Host       *replica.Host
	Directory  *directoryservice.Service
	Controller *controller.Service
	Forwarder  *forwarder.Service
	Admission  *admission.Service
}

// Stats holds gauges, and counters since the start of the server.
type Stats struct {
	replication.StoreStats
	ingest.CacheStats
	query.DownloadStats
}

// Service is the recording of one server.
type Service struct {
	Store    *replication.Store
	Bursts   *ingest.Service
	Queries  *query.Service
	Receipts *receipt.Service
}

// New registers the parts of the service with layers, whose Host must not have started.
func New(env machine.Environment, layers Layers, config Config) *Service {
	endpoint, ring := layers.Endpoint, layers.Overlay
	locations := location.New(env, ring, layers.Host)
	locations.FollowCallExpiry(layers.Directory)
	permissions := access.New(env,
		access.Layers{Overlay: ring, Directory: layers.Directory, Forwarder: layers.Forwarder})
	s := &Service{}
	s.Store = replication.NewStore(env, replication.Layers{
		Endpoint: endpoint, Overlay: ring, Directory: layers.Directory, Locations: locations,
	}, config.Volume)
	s.Bursts = ingest.New(env, ingest.Layers{
		Endpoint: endpoint, Overlay: ring, Host: layers.Host, Directory: layers.Directory,
		Controller: layers.Controller, Forwarder: layers.Forwarder,
		Locations: locations, Store: s.Store, Access: permissions,
	})
	s.Queries = query.New(env, query.Layers{
		Endpoint: endpoint, Overlay: ring, Directory: layers.Directory, Admission: layers.Admission,
		Store: s.Store, Access: permissions, Bursts: s.Bursts,
	})
	s.Receipts = receipt.New(env, receipt.Layers{
		Endpoint: endpoint, Overlay: ring, Directory: layers.Directory,
		Locations: locations, Store: s.Store, Access: permissions, Bursts: s.Bursts,
	})
	return s
}

// Stats returns the gauges and counters.
func (s *Service) Stats() Stats { return Stats{s.Store.Stats(), s.Bursts.Stats(), s.Queries.Stats()} }

// IsDrained reports whether two other servers have every record of a draining server. The caller polls it.
func (s *Service) IsDrained() bool { return s.Store.IsDrained(s.Receipts.HasPendingReports()) }
