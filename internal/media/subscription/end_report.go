package subscription

import (
	"ringtalk/internal/base/wire"
)

// SendEndReport sends report to the parents whose frames may not have expired. It omits one that is loaded, which asks
// for the report if it has the capacity and a request waits.
func (r *Receiver) SendEndReport(report *wire.EndReport) {
	for _, parent := range r.parents {
		// The only parent of a gateway's handset delivers past this receiver.
		hasDelivered := len(r.parents) == 1 || r.env.Scheduler.Since(parent.deliveredAt) < PlayoutDeadline
		// A gateway's user has sent its confirmation already, so omitting the report would save a loaded parent little.
		isAffordable, session := r.config.Link.IsReliable || !parent.IsLoaded(), parent.Session()
		if hasDelivered && isAffordable && session != nil {
			session.SendProto(wire.KindEndReport, report)
		}
	}
}
