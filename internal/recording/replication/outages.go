package replication

import (
	"encoding/binary"
	"slices"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/recording/archive"
)

// The index keeps the periods in which the server did not run or its store took no writes. Reports that handsets sent
// then may be missing.

const (
	heartbeatInterval = 5 * time.Second
	// A longer time between two heartbeats is an outage.
	maxHeartbeatGap = 3 * heartbeatInterval
	maxOutageCount  = 256
)

// outage has Unix times in milliseconds.
type outage struct{ FirstMs, LastMs int64 }

type outageHistory struct {
	// periods ends with the outage that began at the latest heartbeat, whose LastMs has no meaning.
	periods  []outage
	isLoaded bool
	// heartbeatAt is the time of that heartbeat. It is zero at the start of a run, and after a heartbeat has failed.
	heartbeatAt clock.Time
	// timer starts the next heartbeat. It is stopped while one is being written.
	timer *clock.Timer
}

func (s *Store) initializeOutages() {
	s.outages.timer = s.env.Scheduler.NewTimer(s.writeHeartbeat)
	// Otherwise the outage of a planned restart would begin up to heartbeatInterval early, during that of the previous server.
	s.Overlay.OnMemberChange(func(server wire.ID) {
		if server == s.Overlay.SelfID() && s.Overlay.Self().State == overlay.StateStopping && s.outages.timer.IsArmed() {
			s.outages.timer.ResetAfter(0)
		}
	})
	s.loadOutages()
}

func (s *Store) hasOpenOutage() bool {
	return s.outages.heartbeatAt == 0 || s.env.Scheduler.Since(s.outages.heartbeatAt) > maxHeartbeatGap
}

func (s *Store) loadOutages() {
	var encoded []byte
	s.readArchive(func(*wire.ArchiveResult, int64) (err error) {
		encoded, err = s.archive.ReadOutages()
		return err
	}, func(result *wire.ArchiveResult) {
		if result.Refusal != accepted {
			s.env.Scheduler.AfterFunc(heartbeatInterval, s.loadOutages)
			return
		}
		s.outages.periods, s.outages.isLoaded = make([]outage, len(encoded)/binary.Size(outage{})), true
		_, _ = binary.Decode(encoded, binary.BigEndian, s.outages.periods) // encoded is long enough.
		s.writeHeartbeat()
	})
}

// listOutagePeriods returns the outages if the open one, if any, ends at the Unix time nowMillis.
func (s *Store) listOutagePeriods(nowMillis int64) []outage {
	count := len(s.outages.periods)
	if count == 0 {
		return nil
	}
	periods, heartbeatMillis := s.outages.periods[:count-1:count-1], s.outages.periods[count-1].FirstMs
	if s.hasOpenOutage() {
		periods = append(periods, outage{min(heartbeatMillis, nowMillis), max(heartbeatMillis, nowMillis)})
	}
	return periods
}

func (s *Store) writeHeartbeat() {
	startedAt, nowMillis := s.getTime(), s.getWallMillis()
	periods := append(s.listOutagePeriods(nowMillis), outage{FirstMs: nowMillis})
	periods = periods[max(len(periods)-maxOutageCount, 0):]
	finish := func(err error) {
		if s.outages.heartbeatAt = 0; err == nil && !s.stats.IsDiskFull {
			s.outages.periods, s.outages.heartbeatAt = periods, startedAt
		}
		s.outages.timer.ResetAfter(heartbeatInterval)
	}
	if s.stats.IsDiskFull {
		finish(archive.ErrFull)
		return
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, periods) // Every field has a fixed size.
	s.writeArchive([]*archive.Write{{Action: archive.ActionSetOutages, Outages: encoded}}, false, finish)
}

// listOutages returns those that overlap the Unix times of query.
func (s *Store) listOutages(query *wire.ArchiveCall_Receipts) (intervals []*wire.DateInterval) {
	periods := s.listOutagePeriods(s.getWallMillis())
	if !s.outages.isLoaded {
		periods = []outage{{LastMs: s.getWallMillis()}}
	}
	for _, period := range periods {
		if period.FirstMs <= query.ToMs && query.FromMs <= period.LastMs {
			intervals = append(intervals, &wire.DateInterval{FirstMs: period.FirstMs, LastMs: period.LastMs})
		}
	}
	return intervals
}

// FindReportLossEnd returns the Unix time at which a store first returned from the outages in which a report can have been
// lost, or zero. A handset sends a report to two servers, so only simultaneous outages count, and only those that began
// by the Unix time lastMillis. Each element of outagesByStore is ordered by time.
func (s *Store) FindReportLossEnd(outagesByStore [][]*wire.DateInterval, lastMillis int64) (endMillis int64) {
	for _, ended := range slices.Concat(outagesByStore...) {
		isSimultaneous := func(other *wire.DateInterval) bool {
			return other.FirstMs <= min(ended.LastMs, lastMillis) && ended.LastMs <= other.LastMs
		}
		var returnTimes []int64
		for _, outages := range outagesByStore {
			if slices.ContainsFunc(outages, isSimultaneous) {
				returnTimes = append(returnTimes, outages[len(outages)-1].LastMs)
			}
		}
		if len(returnTimes) >= max(s.countRequiredCopies(), 1) && (endMillis == 0 || slices.Min(returnTimes) < endMillis) {
			endMillis = slices.Min(returnTimes)
		}
	}
	return endMillis
}
