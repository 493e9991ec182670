package recording

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/directory"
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
	pendingBursts []*burst
	auditTimer    *clock.Timer
}

// recordDownload adds an entry for handset, once while the burst is in memory.
func (s *Service) recordDownload(b *burst, handset string) {
	if _, isKnown := b.isDownloadAudited[handset]; isKnown {
		return
	}
	if b.isDownloadAudited == nil {
		b.isDownloadAudited = map[string]bool{}
	}
	if b.isDownloadAudited[handset] = false; !slices.Contains(s.pendingBursts, b) {
		s.pendingBursts = append(s.pendingBursts, b)
	}
	delay := downloadAuditDelay
	if !s.isAvailable(s.layers.Overlay.SelfID()) {
		delay = 0
	}
	s.auditTimer.ResetIfEarlier(s.getTime().Add(delay))
}

func (s *Service) auditDownloads() {
	for _, b := range s.pendingBursts {
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(b.isDownloadAudited)), func(name string) bool {
			return b.isDownloadAudited[name]
		})
		for _, name := range names {
			b.isDownloadAudited[name] = true
		}
		for _, entry := range describeDownloads(b.info, names) {
			s.layers.Directory.RecordAudit(entry)
		}
	}
	s.pendingBursts = nil
}

func describeDownloads(info *wire.BurstInfo, names []string) (entries []directory.AuditEntry) {
	entry := directory.AuditEntry{Action: "recording.download", Target: info.Group, Detail: fmt.Sprint("token ", info.Token)}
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
