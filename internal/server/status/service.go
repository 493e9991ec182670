// Package status describes servers, ranges and groups, and decides whether this server is ready. Any server
// answers by asking the others over the overlay. The package is deterministic and not safe for concurrent use.
package status

import (
	"ringtalk/internal/alarm/distributor"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/cluster/audit/auditlog"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/floor/controller"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording"
	"ringtalk/internal/server/quality"
	"ringtalk/internal/server/replaced"
)

// Layers are the parts of a server that Service reports on.
type Layers struct {
	Endpoint   *transport.Endpoint
	Overlay    *overlay.Overlay
	Host       *replica.Host
	Directory  *directoryservice.Service
	Alarms     *distributor.Service
	Controller *controller.Service
	Forwarder  *forwarder.Service
	Recordings *recording.Service
	Admission  *admission.Service
	Audit      *auditlog.Service
	Quality    *quality.Service
	Majority   *majority.Checker
	Replaced   *replaced.Service
	Methods    *method.Table
}

// Service answers the requests for status. A refusal is a *apierror.Error.
type Service struct {
	Layers
	env          machine.Environment
	datagramRate int
	reporters    []func(*Server)
	ownRevocation
	// hasStoredAlarms says that the alarms of the peers at this server's start are on its disk.
	hasStoredAlarms bool
	// statusWaiters share the round of calls in progress. The HTTP API bounds their number.
	statusWaiters []func(Cluster)
}

// New returns a Service and registers its message handlers.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{Layers: layers, env: env}
	s.startRateSampling()
	s.watchOwnRevocation()
	s.catchUpAlarms()
	reportMethod.Register(s.Methods, s.buildReport)
	openAlarmsMethod.Register(s.Methods, s.listOpenAlarmVersions)
	treeNodeMethod.Register(s.Methods, s.describeTreeNode)
	return s
}

// AddReporter lets a package that imports this one set its fields in each description of this server.
func (s *Service) AddReporter(fill func(self *Server)) { s.reporters = append(s.reporters, fill) }
