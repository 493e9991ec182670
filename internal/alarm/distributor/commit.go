package distributor

import (
	"errors"
	"slices"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/transport"
)

// maxSubstituteCount bounds the other servers that are asked, one after another, to store a change.
const maxSubstituteCount = 4

var errNotStored = errors.New("no server could store the change of the alarm; check the disks and repeat it")

func (s *Service) initializeStoreCalls() {
	s.storeCalls = rpc.NewTable(s.env, s.endpoint, s.ring, rpc.Protocol[*wire.AlarmUpdate, *wire.AlarmReceipt]{
		RequestKind: wire.KindAlarmStoreRequest, ResponseKind: wire.KindAlarmStoreResult, Serve: s.serveStoreRequest,
		RequestID:  func(update *wire.AlarmUpdate) *uint64 { return &update.UpdateId },
		ResponseID: func(receipt *wire.AlarmReceipt) *uint64 { return &receipt.UpdateId },
	})
}

// recordBuilder returns the records of a commit for the server that is to store them.
type recordBuilder func(server wire.ID) []*wire.AlarmRecord

// commitRecords merges records only once they are on a disk: this server's, or else another's.
func (s *Service) commitRecords(buildRecords recordBuilder, done func(error)) {
	records := buildRecords(s.ring.SelfID())
	if len(records) == 0 {
		done(nil)
		return
	}
	s.store.commitRecords(records, func(isStored bool) {
		if isStored {
			done(nil)
			return
		}
		s.commitRemotely(s.listSubstitutes(maxSubstituteCount), buildRecords, done)
	})
}

func (s *Service) listSubstitutes(maxCount int) (substitutes []wire.ID) {
	for _, member := range s.ring.ListSuccessorsWhere(hubPosition, "", maxCount, s.canSubstitute) {
		substitutes = append(substitutes, member.ID)
	}
	return substitutes
}

func (s *Service) canSubstitute(server wire.ID) bool {
	return s.ring.IsAlive(server) && !s.ring.IsDiskStalled(server) && server != s.ring.SelfID()
}

func (s *Service) commitRemotely(servers []wire.ID, buildRecords recordBuilder, done func(error)) {
	if len(servers) == 0 {
		done(errNotStored)
		return
	}
	records := buildRecords(servers[0])
	call := rpc.Call[*wire.AlarmUpdate, *wire.AlarmReceipt]{
		Server: servers[0], Request: &wire.AlarmUpdate{Records: records}, Timeout: 2 * commitTimeout,
	}
	s.storeCalls.Start(call, func(receipt *wire.AlarmReceipt, _ error) {
		if receipt.GetRunId() == 0 {
			s.commitRemotely(servers[1:], buildRecords, done)
			return
		}
		for _, record := range records {
			s.mergeRecord(record, servers[0])
		}
		done(nil)
	})
}

func (s *Service) serveStoreRequest(
	_ *transport.Session, update *wire.AlarmUpdate, reply func(*wire.AlarmReceipt, rpc.ReplyOptions),
) {
	if s.isLeaving() {
		reply(&wire.AlarmReceipt{}, rpc.ReplyOptions{})
		return
	}
	isMalformed := func(record *wire.AlarmRecord) bool { return alarm.Validate(record) != nil }
	s.store.commitRecords(slices.DeleteFunc(update.Records, isMalformed), func(isStored bool) {
		receipt := &wire.AlarmReceipt{}
		if isStored {
			receipt.RunId = s.runID
		}
		reply(receipt, rpc.ReplyOptions{})
	})
}
