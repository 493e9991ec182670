package distributor

import (
	"cmp"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// handleCheck answers a console's or a sender's copy of an alarm with the local record, and with those of the copy's
// actions that are void. It stores nothing: the server that accepted them may have failed while it was cut off.
func (s *Service) handleCheck(session *transport.Session, copied *wire.AlarmRecord) {
	if alarm.Validate(copied) != nil {
		s.endpoint.CountDrop(transport.DropMalformed)
		return
	}
	known := s.FindRecord(alarm.GetKey(copied))
	answer, isChanged := alarm.Merge(cmp.Or(known, copied), cmp.Or(s.listVoidActions(copied), &wire.AlarmRecord{}))
	if s.consoles.findConsole(session) != nil && s.consoles.isDispatcher(session) && (known != nil || isChanged) {
		session.SendProto(wire.KindAlarmUpdate, &wire.AlarmUpdate{Records: []*wire.AlarmRecord{answer}})
	}
	if copied.Handset == session.Peer().Name && known != nil && isChanged {
		session.SendProto(wire.KindAlarmStatus, &wire.AlarmStatus{Record: alarm.OmitNotes(answer)})
	}
}
