// Package operations answers an operator's requests about servers and ranges: status, the state of
// a group's call, drain, forced recovery and backup. Any server accepts any request and asks the
// others over the overlay. The package is deterministic and not safe for concurrent use.
package operations

import (
	"fmt"

	"ringtalk/internal/alarm/distributor"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor/admission"
	"ringtalk/internal/floor/controller"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording"
)

// Layers are the parts of a server that Service reports on and controls.
type Layers struct {
	Endpoint   *transport.Endpoint
	Overlay    *overlay.Overlay
	Host       *replica.Host
	Directory  *directory.Service
	Alarms     *distributor.Service
	Controller *controller.Service
	Forwarder  *forwarder.Service
	Recordings *recording.Service
	Admission  *admission.Service
}

// Service executes operator requests. A refusal is a *directory.Error.
type Service struct {
	Layers
	// SaveRevocations, unless nil, writes this server's copy of the revocation list to its disk.
	SaveRevocations func(done func(error))
	// SaveMembers is like SaveRevocations for the membership table.
	SaveMembers   func(done func(error))
	env           machine.Environment
	datagramRate  int
	qualityBySite map[string]*siteCounters
	histories     historyTable
	methodTable
	handover
	auditReplication
	authorityCustody
	certificateIssuer
	ownRevocation
	// hasStoredAlarms says that the open alarms of the peers at this server's start are on its disk.
	hasStoredAlarms bool
	// statusWaiters share the round of calls in progress. The HTTP API bounds their number.
	statusWaiters []func(ClusterStatus)
}

// New returns a Service and registers its message handlers.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{Layers: layers, env: env}
	s.initializeMethods()
	s.initializeHandover()
	s.initializeQuality()
	s.startRateSampling()
	s.watchOwnRevocation()
	s.catchUpAlarms()
	reportMethod.register(s, s.buildReport)
	serverStatusMethod.registerAsync(s, s.FetchServerStatus)
	openAlarmsMethod.register(s, s.listOpenAlarmVersions)
	treeNodeMethod.register(s, s.describeTreeNode)
	pingMethod.register(s, func(struct{}) (struct{}, error) { return struct{}{}, nil })
	shareMethod.registerWithCaller(s, s.supplyShare)
	issuerMethod.register(s, s.confirmIssuer)
	renewalMethod.registerAsync(s, s.serveForwardedRenewal)
	sameKeyRenewalMethod.registerAsync(s, s.serveSameKeyRenewal)
	drainMethod.registerAsync(s, s.setLocalDraining)
	storeDepartureMethod.registerWithCaller(s, s.storeDeparture)
	s.renewingHandsets = map[wire.ID]bool{}
	s.Endpoint.Handle(wire.KindRenewalRequest, transport.FromHandsets, s.handleRenewal)
	return s
}

func newRefusal(code directory.ErrorCode, format string, arguments ...any) error {
	return &directory.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (s *Service) findServer(name string) (overlay.Member, error) {
	member, isKnown := s.Overlay.GetMember(wire.ServerID(name))
	if !isKnown {
		return member, newRefusal(directory.CodeNotFound, "no server is named %q", name)
	}
	return member, nil
}

// getServerName returns the name of a member, the Node-ID of any other server, or "" for zero.
func (s *Service) getServerName(id wire.ID) string {
	if member, isKnown := s.Overlay.GetMember(id); isKnown || id.IsZero() {
		return member.Name
	}
	return id.String()
}

// listServerNames returns the names of the servers that satisfy isSelected.
func (s *Service) listServerNames(ids []wire.ID, isSelected func(wire.ID) bool) []string {
	names := []string{}
	for _, id := range ids {
		if isSelected == nil || isSelected(id) {
			names = append(names, s.getServerName(id))
		}
	}
	return names
}
