package distributor

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
)

// auditChange records what this server itself has added to a record. previous may be nil.
func (s *Service) auditChange(previous, current *wire.AlarmRecord) {
	info := alarm.Describe(current)
	addEntry := func(at time.Time, actor, action string, sequence uint64, detail string) {
		s.directory.RecordAudit(directory.AuditEntry{
			Time: at, Actor: actor, Action: action, Target: info.Handset,
			Detail: fmt.Sprintf("alarm %s, sequence %d%s", info.ID, sequence, detail),
		})
	}
	if info.Sequence > previous.GetPress().GetSequence() {
		detail := fmt.Sprintf(", group %q", info.Group)
		if info.Location != nil {
			detail += ", location " + info.Location.String()
		}
		addEntry(info.ReceivedAt, info.Handset, "alarm.raise", info.Sequence, detail)
	}
	if current.WithdrawnSequence > previous.GetWithdrawnSequence() {
		addEntry(s.env.WallClock(), info.Handset, "alarm.withdraw", current.WithdrawnSequence, "")
	}
	for _, added := range current.Acknowledgements {
		isSame := func(known *wire.AlarmAcknowledgement) bool { return proto.Equal(known, added) }
		if slices.ContainsFunc(previous.GetAcknowledgements(), isSame) {
			continue
		}
		action := "alarm.acknowledge"
		if added.IsVoid {
			action = "alarm.void"
		}
		addEntry(time.UnixMilli(added.TimeMs), added.Dispatcher, action, added.Sequence, "")
	}
}
