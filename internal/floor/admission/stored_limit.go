package admission

import (
	"encoding/binary"
	"fmt"
	"time"
)

// A stored limit is its version, and then the rate[4] in packets per second, big-endian. Zero means no limit.
const (
	storedLimitVersion = 1
	storedLimitSize    = 5
)

// storedLimitTestDelay outlasts the queue in the first round trips of a session, which would make a train seem fast.
const storedLimitTestDelay = 5 * time.Second

// ExportLinkLimit returns what RestoreLinkLimit needs after a restart.
func (s *Service) ExportLinkLimit() []byte {
	var rate uint32
	if s.link.isConclusive() {
		rate = uint32(s.link.rate)
	}
	return binary.BigEndian.AppendUint32([]byte{storedLimitVersion}, rate)
}

// RestoreLinkLimit applies the previous run's limit until trains refute it or it expires. A restarted server gets its
// listeners back before it could measure the limit again, and they leave no time for that.
func (s *Service) RestoreLinkLimit(stored []byte) error {
	if len(stored) != storedLimitSize || stored[0] != storedLimitVersion {
		return fmt.Errorf("a link limit of %d bytes is not of format version %d", len(stored), storedLimitVersion)
	}
	if rate := float64(binary.BigEndian.Uint32(stored[1:])); rate >= s.link.rate {
		now := s.env.Scheduler.Now()
		s.link.linkEstimate = linkEstimate{
			rate: rate, evidence: conclusiveEvidence, testableAt: now.Add(storedLimitTestDelay),
			expiresAt: now.Add(limitDuration),
		}
	}
	return nil
}
