package audit

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
)

// gapMarkDelay exceeds overflowDelay and a usual write, and is less than the handover of a graceful stop.
const gapMarkDelay = 3 * overflowDelay

// gapMark is an audit.gap entry that the owner keeps on a third disk while neither the table nor the overflow takes
// writes. The next run appends it, because the waiting records are then lost.
type gapMark struct {
	// record is nil unless records have been waiting for gapMarkDelay.
	record *wire.AuditRecord
	// timer is nil without an observer.
	timer    *clock.Timer
	observer func()
}

// OnGapMarkChange sets the function that follows each change of the result of ExportGapMark.
func (a *Archive) OnGapMarkChange(observer func()) {
	a.gapMark.observer = observer
	a.gapMark.timer = a.env.Scheduler.NewTimer(func() {
		entry := Entry{
			Time: a.env.WallClock().Add(-gapMarkDelay), Action: "audit.gap",
			Detail: "a server may have lost its copy of the entries from this time until its restart, because its disks took no writes",
		}
		a.gapMark.record = entry.Encode()
		observer()
	})
}

// ExportGapMark returns what the next run must pass to RestoreGapMark. It is empty if no record is at risk.
func (a *Archive) ExportGapMark() []byte {
	if a.gapMark.record == nil {
		return []byte{}
	}
	return wire.MustMarshal(a.gapMark.record)
}

// RestoreGapMark appends the entry of an earlier run, and keeps it as the mark until it is stored.
func (a *Archive) RestoreGapMark(exported []byte) error {
	if len(exported) == 0 {
		return nil
	}
	record := &wire.AuditRecord{}
	if err := proto.Unmarshal(exported, record); err != nil {
		return fmt.Errorf("decode the audit log's gap mark: %w", err)
	}
	a.gapMark.record = record
	a.Append(record)
	return nil
}

func (m *gapMark) noteUnstored(now clock.Time) {
	if m.timer != nil && m.record == nil {
		m.timer.ResetIfEarlier(now.Add(gapMarkDelay))
	}
}

// noteWrite follows a write that has stored every record from before its start. hasUnstored says that later ones wait.
func (m *gapMark) noteWrite(now clock.Time, hasUnstored bool) {
	if m.timer == nil {
		return
	}
	if m.timer.Stop(); m.record != nil {
		m.record = nil
		m.observer()
	}
	if hasUnstored {
		m.noteUnstored(now)
	}
}
