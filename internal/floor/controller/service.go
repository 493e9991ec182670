// Package controller runs the floors of the ranges that this server replicates, and forwards floor
// requests for other ranges to their leaders.
package controller

import (
	"ringtalk/internal/alarm/distributor"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/fallback"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/network/transport"
)

// Stats holds counters since the start of the server.
type Stats struct {
	RequestsReceived  uint64
	RequestsForwarded uint64
	// Grants, Renewals and LeaseExpiries count what this server decided as a leader.
	Grants        uint64
	Renewals      uint64
	LeaseExpiries uint64
	// ConfirmedEnds counts the bursts whose end every listener confirmed before the wait for their expiry was over.
	ConfirmedEnds uint64
	// OverloadRefusals counts the presses that this server refused for load.
	OverloadRefusals uint64
}

// Service is the floor control of one server. It is not safe for concurrent use.
type Service struct {
	env       machine.Environment
	endpoint  *transport.Endpoint
	ring      *overlay.Overlay
	host      *replica.Host
	directory *directoryservice.Service
	alarms    *distributor.Service
	ranges    map[wire.RangeID]*rangeFloors

	// lostStamps has, for each range, the latest stampedExpiry of the arbiters that were removed.
	lostStamps map[wire.RangeID]clock.Time
	// fences has the fences that this process has reported. They outlast a restore or a removal of the
	// replica. The talker treats a restarted process as another forwarder.
	fences recentMap[burstKey, clock.Time]

	// pendingRootKeys has the root keys that a backup may contain, until their ranges have stored one.
	pendingRootKeys map[wire.RangeID][]byte

	talkPolicy   *fallback.TalkPolicy
	holdObserver HoldObserver
	// proxied has the session of each forwarded request.
	proxied recentMap[proxyKey, *transport.Session]
	// unloggedRefusals has the latest request of each handset that this server refused without a log entry.
	unloggedRefusals recentMap[proxyKey, refusedRequest]
	overloadState
	stats                 Stats
	imminentGrantObserver func(group wire.ID)
}

// New registers the floor state machine with host, which must not have started.
func New(
	env machine.Environment, endpoint *transport.Endpoint, ring *overlay.Overlay, host *replica.Host,
	groups *directoryservice.Service, alarms *distributor.Service,
) *Service {
	s := &Service{
		env: env, endpoint: endpoint, ring: ring, host: host, directory: groups, alarms: alarms,
		ranges: map[wire.RangeID]*rangeFloors{}, lostStamps: map[wire.RangeID]clock.Time{},
		pendingRootKeys: map[wire.RangeID][]byte{},
	}
	host.Register(wire.ModuleFloor, func(local *replica.Range) replica.StateMachine {
		floors := &rangeFloors{service: s, replica: local, arbiters: map[wire.ID]*arbiter{}}
		s.ranges[local.ID()] = floors
		return floors
	})
	groups.OnCallExpiry(s.removeExpiredCalls)
	transport.HandleProto(endpoint, wire.KindFloorRequest, transport.FromAnyone, s.handleRequest)
	transport.HandleProto(endpoint, wire.KindFloorStatus, transport.FromServers, s.handleProxiedStatus)
	return s
}

// Stats returns the counters.
func (s *Service) Stats() Stats { return s.stats }

func (s *Service) getRangeID(group wire.ID) wire.RangeID { return group.Range(s.ring.RangeCount()) }
