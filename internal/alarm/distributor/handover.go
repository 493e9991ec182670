package distributor

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const handoverBatchCount = 256

// handover has an active server commit the alarms of one that is leaving. The mesh confirms only their arrival.
type handover struct {
	// uncopied has the alarms and tombstones that existed when the drain began, and those that this server has changed since.
	// It is nil unless the server is leaving.
	uncopied map[alarm.Key]bool
	// queue has the keys of uncopied that the current pass has not reached.
	queue     []alarm.Key
	timer     *clock.Timer
	isSending bool
}

func (s *Service) initializeHandover() {
	s.handover.timer = s.env.Scheduler.NewTimer(s.sendUncopied)
	s.ring.OnMemberChange(func(wire.ID) { s.updateHandover() })
	s.updateHandover()
}

// CountUncopied returns how many alarms of a draining server no active server has confirmed as stored.
func (s *Service) CountUncopied() int { return len(s.handover.uncopied) }

func (s *Service) isLeaving() bool {
	state := s.ring.Self().State
	return state == overlay.StateDraining || state == overlay.StateLeft
}

func (s *Service) updateHandover() {
	if !s.isLeaving() {
		s.handover.uncopied, s.handover.queue = nil, nil
	} else if s.handover.uncopied == nil {
		s.handover.uncopied = map[alarm.Key]bool{}
		for key := range s.table.entries {
			s.addToHandover(key)
		}
		for key := range s.table.tombstones {
			s.addToHandover(key)
		}
	}
}

func (s *Service) addToHandover(key alarm.Key) {
	if s.handover.uncopied != nil {
		s.handover.uncopied[key] = true
		s.handover.timer.ResetIfEarlier(s.env.Scheduler.Now())
	}
}

func (s *Service) sendUncopied() {
	h := &s.handover
	if h.isSending || len(h.uncopied) == 0 {
		return
	}
	if len(h.queue) == 0 {
		h.queue = slices.SortedFunc(maps.Keys(h.uncopied), alarm.Key.Compare)
	}
	var records []*wire.AlarmRecord
	for ; len(h.queue) > 0 && len(records) < handoverBatchCount; h.queue = h.queue[1:] {
		if record := s.table.findRetained(h.queue[0]); record != nil {
			records = append(records, record)
		} else {
			delete(h.uncopied, h.queue[0])
		}
	}
	if len(records) == 0 {
		h.timer.ResetAfter(0)
		return
	}
	h.isSending = true
	getRecords := func(wire.ID) []*wire.AlarmRecord { return records }
	s.commitRemotely(s.listSubstitutes(len(s.ring.Members())), getRecords, func(err error) {
		if h.isSending = false; err != nil {
			h.timer.ResetAfter(writeRetryDelay)
			return
		}
		for _, record := range records {
			if key := alarm.GetKey(record); proto.Equal(s.table.findRetained(key), record) {
				delete(h.uncopied, key)
			}
		}
		h.timer.ResetAfter(0)
	})
}
