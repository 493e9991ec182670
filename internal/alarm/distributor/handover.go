package distributor

import (
	"maps"
	"slices"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
)

const handoverBatchCount = 256

// handover has an active server commit the alarms of one that is leaving. The mesh confirms only their arrival.
type handover struct {
	// uncopied has the alarms that existed when the drain began, and those that this server has changed since.
	// It is nil unless the server is leaving.
	uncopied  map[alarm.Key]bool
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
		s.handover.uncopied = nil
	} else if s.handover.uncopied == nil {
		s.handover.uncopied = map[alarm.Key]bool{}
		for key := range s.table.entries {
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
	maps.DeleteFunc(h.uncopied, func(key alarm.Key, _ bool) bool { return s.table.entries[key] == nil })
	if h.isSending || len(h.uncopied) == 0 {
		return
	}
	var records []*wire.AlarmRecord
	keys := slices.SortedFunc(maps.Keys(h.uncopied), alarm.Key.Compare)
	for _, key := range keys[:min(len(keys), handoverBatchCount)] {
		records = append(records, s.table.entries[key].record)
	}
	h.isSending = true
	getRecords := func(wire.ID) []*wire.AlarmRecord { return records }
	s.commitRemotely(s.listSubstitutes(len(s.ring.Members())), getRecords, func(err error) {
		if h.isSending = false; err != nil {
			h.timer.ResetAfter(writeRetryDelay)
			return
		}
		for _, record := range records {
			if key := alarm.GetKey(record); s.table.entries[key].getRecord() == record {
				delete(h.uncopied, key)
			}
		}
		h.timer.ResetAfter(0)
	})
}
