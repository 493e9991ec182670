package replication

import (
	"encoding/binary"

	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/recording/archive"
)

// The index keeps the steps of the ring's time, so that a later run computes the ages of the bursts before them.

// loadClockCorrections runs when the store has opened.
func (s *Store) loadClockCorrections(encoded []byte) {
	ring := s.Overlay
	hasStepped := len(ring.ListClockCorrections()) > 0
	corrections := make([]overlay.ClockCorrection, len(encoded)/binary.Size(overlay.ClockCorrection{}))
	_, _ = binary.Decode(encoded, binary.BigEndian, corrections) // encoded is long enough.
	if ring.ResumeClockCorrections(corrections, s.saveClockCorrections); hasStepped {
		s.env.Scheduler.AfterFunc(0, s.saveClockCorrections)
	}
}

func (s *Store) saveClockCorrections() {
	// Every field has a fixed size.
	encoded, _ := binary.Append(nil, binary.BigEndian, s.Overlay.ListClockCorrections())
	write := &archive.Write{Action: archive.ActionSetClockCorrections, ClockCorrections: encoded}
	s.writeArchive([]*archive.Write{write}, true, func(error) {}) // The writer reports a failure.
}
