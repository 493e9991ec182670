// Package drain takes servers out of service. A running server hands over its work before a stop or a drain;
// a lost one is removed, and its ranges are recovered by force. A refusal is a *apierror.Error.
// The package is deterministic and not safe for concurrent use.
package drain

import (
	"fmt"

	"ringtalk/internal/alarm/distributor"
	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/machine"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit/auditlog"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/method"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/media/forwarder"
	"ringtalk/internal/network/transport"
	"ringtalk/internal/recording"
	"ringtalk/internal/server/status"
)

// Layers are the parts of a server that Service controls.
type Layers struct {
	Endpoint   *transport.Endpoint
	Overlay    *overlay.Overlay
	Host       *replica.Host
	Directory  *directoryservice.Service
	Alarms     *distributor.Service
	Forwarder  *forwarder.Service
	Recordings *recording.Service
	Audit      *auditlog.Service
	Methods    *method.Table
	Status     *status.Service
}

// Service hands over the work of this server, and passes operators' requests to the others.
type Service struct {
	Layers
	// SaveRevocations, unless nil, writes this server's copy of the revocation list to its disk.
	SaveRevocations func(done func(error))
	// SaveMembers is like SaveRevocations for the membership table.
	SaveMembers         func(done func(error))
	env                 machine.Environment
	handoverTimer       *clock.Timer
	handoverStartedAt   clock.Time
	areFramesHandedOver bool
	// isDataDrained says that the latest poll found no replica or recording that a drain must hand over.
	isDataDrained bool
	// emptySince is since when the server has held nothing that its state requires it to hand over.
	emptySince clock.Time
	// busyAt is when the server last held anything but audit records. A drain waits for those up to finalArrival,
	// the newest settlePeriod after that, since API requests may add further ones for as long as the server runs.
	busyAt        clock.Time
	finalArrival  uint64
	hasBegunStop  bool
	stopDeadline  clock.Time
	isGatewayIdle func() bool
	// departure is replaced with each change of state.
	departure *departure
	// startVersion is the version of this process's first record.
	startVersion uint64
	// drainWaiters share the probe that probeTimer ends.
	drainWaiters []func(status.Server, error)
	probeTimer   *clock.Timer
}

// New returns a Service and registers its methods.
func New(env machine.Environment, layers Layers) *Service {
	s := &Service{Layers: layers, env: env, startVersion: layers.Overlay.Self().Version}
	s.isGatewayIdle, s.departure = func() bool { return true }, &departure{}
	s.handoverTimer = s.env.Scheduler.AfterFunc(handoverPollInterval, s.pollHandover)
	s.probeTimer = s.env.Scheduler.NewTimer(func() { s.finishProbe(s.BeginDrain()) })
	s.Overlay.OnMemberChange(func(id wire.ID) {
		// The overlay resumes a drain that only the peers have stored.
		if id == s.Overlay.SelfID() && s.isLeaving() && !s.handoverTimer.IsArmed() {
			s.restartHandover()
		}
	})
	s.watchRevokedMembers()
	drainMethod.RegisterAsync(s.Methods, s.serveRequest)
	conditionalDrainMethod.RegisterAsync(s.Methods, s.serveConditionalRequest)
	drainMethod.MarkOrderSensitive(s.Methods)
	conditionalDrainMethod.MarkOrderSensitive(s.Methods)
	storeDepartureMethod.RegisterWithCaller(s.Methods, s.storeDeparture)
	serverStatusMethod.RegisterAsync(s.Methods, s.Status.FetchServer)
	s.Status.AddReporter(func(self *status.Server) {
		self.IsDrained, self.DrainVersion = s.HasDeparted() && s.IsHandedOver(), s.getDrainVersion()
		self.AddWait(s.describeWait())
	})
	return s
}

func newRefusal(code apierror.Code, format string, arguments ...any) error {
	return &apierror.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
