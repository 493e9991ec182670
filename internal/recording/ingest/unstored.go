package ingest

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/replication"
)

// ListUnstoredBursts implements replication.Cache. It returns the newest, up to replication.MaxSearchCount.
func (s *Service) ListUnstoredBursts(search *wire.ArchiveCall_Search) (found []*wire.BurstInfo) {
	addBursts := func(g *group) {
		for _, b := range g.bursts {
			if b.isUnstored() && b.info.StartedAtMs >= search.FromMs && (search.Talker == "" || search.Talker == b.info.Talker) &&
				bytes.Compare(archive.GetPosition(b.info), search.Before) < 0 {
				info := proto.CloneOf(b.info)
				info.HasEnded = info.HasEnded || info.IsComplete()
				found = append(found, info)
			}
		}
	}
	if search.Group == "" {
		for _, g := range s.groups {
			addBursts(g)
		}
	} else if g := s.groups[wire.GroupID(search.Group)]; g != nil {
		addBursts(g)
	}
	slices.SortFunc(found, func(a, b *wire.BurstInfo) int { return bytes.Compare(archive.GetPosition(b), archive.GetPosition(a)) })
	return found[:min(len(found), replication.MaxSearchCount)]
}

// isUnstored reports whether the burst is held, or this server has yet to store it.
func (b *Burst) isUnstored() bool {
	return b.info.IsRecorded() && b.archived == nil && !b.service.Store.HasExpired(b.info) &&
		(b.isHeld() || (b.info.PresentFrameCount > 0 || b.phase == phaseSettling || b.phase == phaseStoring) && b.needsStoring())
}
