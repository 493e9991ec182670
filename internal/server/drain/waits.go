package drain

import "ringtalk/internal/cluster/overlay"

// describeWait returns the first condition that this server's drain has yet to meet, or "".
func (s *Service) describeWait() string {
	var condition string
	switch {
	case !s.isLeaving() || s.HasDeparted() && s.IsHandedOver():
		return ""
	case !s.Host.IsDrained() || !s.Host.IsHandedOver():
		condition = "other servers have its replicas"
	case !s.isDataDrained:
		condition = "two other servers have each of its recordings and receipts, which needs free space in their stores"
	case !s.Forwarder.IsIdle() || !s.isGatewayIdle():
		condition = "its subscribers and pages have moved"
	case !s.areFramesHandedOver:
		condition = "other servers have its unstored frames"
	case s.isLastIntermediary():
		condition = "the two remaining voters of a range reach each other without it, or the third returns"
	case s.emptySince == 0:
		condition = "the archivists have its audit entries"
	case s.Alarms.CountUncopied() > 0:
		condition = "an active server has stored its alarms"
	case s.Overlay.Self().State != overlay.StateLeft:
		condition = "an active server answers"
	default:
		condition = "an active server has stored its departure"
	}
	return "the drain waits until " + condition
}
