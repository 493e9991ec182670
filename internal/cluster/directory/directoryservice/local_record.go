package directoryservice

import "ringtalk/internal/base/wire"

// GetLocalHandset returns a handset's record in the local replica, which may be outdated, or nil. Callers must not
// modify it.
func (s *Service) GetLocalHandset(handsetID wire.ID) *wire.HandsetRecord {
	if local := s.Shards[s.FindRange(handsetID)]; local != nil {
		return local.Handsets[handsetID]
	}
	return nil
}
