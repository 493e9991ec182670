package distributor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/transport"
)

// listVoidActions returns, marked as void, the acknowledgements and resolutions of record that were made after their
// certificate was revoked or lost its role, or nil. A server that had not heard of that accepted them.
func (s *Service) listVoidActions(record *wire.AlarmRecord) *wire.AlarmRecord {
	acknowledgements, resolutions := s.markVoid(record.Acknowledgements), s.markVoid(record.Resolutions)
	if len(acknowledgements)+len(resolutions) == 0 {
		return nil
	}
	return &wire.AlarmRecord{Acknowledgements: acknowledgements, Resolutions: resolutions}
}

func (s *Service) markVoid(actions []*wire.AlarmAcknowledgement) (voided []*wire.AlarmAcknowledgement) {
	for _, acknowledgement := range actions {
		dispatcher := identity.Identity{
			ID: wire.HandsetID(acknowledgement.Dispatcher), Name: acknowledgement.Dispatcher,
			Kind: identity.KindHandset,
			Role: identity.RoleDispatcher, IssuedAt: time.UnixMilli(acknowledgement.IssuedAtMs),
		}
		if !acknowledgement.IsVoid &&
			s.directory.WasRefusedAsDispatcher(dispatcher, acknowledgement.TimeMs, acknowledgement.AccessVersion) {
			marked := proto.CloneOf(acknowledgement)
			marked.IsVoid = true
			voided = append(voided, marked)
		}
	}
	return voided
}

// precedesReadmission reports whether the peer of session made action during a restriction that has ended since.
func (s *Service) precedesReadmission(session *transport.Session, action *wire.AlarmAction) bool {
	madeAt, _ := session.ConvertPeerTime(clock.Time(action.MadeAt))
	return action.MadeAt != 0 && s.IsReadmittedSince(session.Peer(), s.env.Scheduler.Since(madeAt))
}

// IsReadmittedSince reports whether dispatcher had a restriction actionAge ago that has ended since.
// If the local wall clock is behind, and the restriction seems to last, every action counts as made after it.
func (s *Service) IsReadmittedSince(dispatcher identity.Identity, actionAge time.Duration) bool {
	wasRefused := func(age time.Duration) bool {
		return s.directory.WasRefusedAsDispatcher(dispatcher, s.getWallMillis()-age.Milliseconds(), 0)
	}
	return wasRefused(actionAge) && !wasRefused(0)
}

// applyRevocations marks the actions that the revocation list makes void.
func (s *Service) applyRevocations() {
	var affected []*entry
	for _, candidate := range s.table.entries {
		if s.listVoidActions(candidate.record) != nil {
			affected = append(affected, candidate)
		}
	}
	slices.SortFunc(affected, compareEntries)
	for _, target := range affected {
		s.mergeRecord(target.record, wire.ID{})
	}
	s.consoles.removeEnded()
}
