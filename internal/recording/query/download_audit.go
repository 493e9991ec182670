package query

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording/ingest"
)

const (
	downloadAuditDelay = time.Second
	// Up to maxSeparateEntryCount handsets that fetch one burst together get an audit entry each. More share
	// entries, so that the catch-up of a large group does not flood the servers of the audit log.
	maxSeparateEntryCount = 4
	maxNamesPerEntry      = 256
)

// downloadAudit collects the handsets that fetch each burst.
type downloadAudit struct {
	pendingBursts []*ingest.Burst
	downloaders   map[*ingest.Burst][]string
	auditTimer    *clock.Timer
}

// recordDownload adds an entry for handset, once while the burst is in memory.
func (s *Service) recordDownload(b *ingest.Burst, handset string) {
	if !b.AddDownloader(handset) {
		return
	}
	if s.downloaders[b] == nil {
		s.pendingBursts = append(s.pendingBursts, b)
	}
	s.downloaders[b] = append(s.downloaders[b], handset)
	delay := downloadAuditDelay
	if !s.Store.IsAvailable(s.Overlay.SelfID()) {
		delay = 0
	}
	s.auditTimer.ResetIfEarlier(s.env.Scheduler.Now().Add(delay))
}

func (s *Service) auditDownloads() {
	for _, b := range s.pendingBursts {
		slices.Sort(s.downloaders[b])
		for _, entry := range describeDownloads(b.GetInfo(), s.downloaders[b]) {
			s.Directory.RecordAudit(entry)
		}
	}
	s.pendingBursts = nil
	clear(s.downloaders)
}

func describeDownloads(info *wire.BurstInfo, names []string) (entries []directory.AuditEntry) {
	entry := directory.AuditEntry{
		Action: "recording.download", Target: info.Group, Detail: fmt.Sprint("token ", info.Token),
	}
	if len(names) <= maxSeparateEntryCount {
		for _, entry.Actor = range names {
			entries = append(entries, entry)
		}
		return entries
	}
	for chunk := range slices.Chunk(names, maxNamesPerEntry) {
		entry.Detail = fmt.Sprint("token ", info.Token, audit.ActorListPrefix, strings.Join(chunk, ", "))
		entries = append(entries, entry)
	}
	return entries
}
