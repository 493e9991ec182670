package state

import (
	"slices"

	"ringtalk/internal/base/wire"
)

// A handset has one entry for each peer until that call expires. Its record has the latest wire.MaxRecentCalls, because
// every call reads the record and sends the profile. The others are in State.earlierCalls, which a handset reads only
// after it has missed profiles.

// prepareRecentCall runs before added is appended to record. It makes the entries' times unique and ascending, so that one
// can be a cursor, and keeps the entry that record is about to discard.
func (s *State) prepareRecentCall(record *wire.HandsetRecord, added *wire.RecentCall) {
	for _, call := range record.Calls {
		added.OpenedAtMs = max(added.OpenedAtMs, call.OpenedAtMs+1)
	}
	hasSamePeer := func(call *wire.RecentCall) bool { return call.Peer == added.Peer }
	earlier := slices.DeleteFunc(s.earlierCalls[wire.HandsetID(record.Name)].GetCalls(), hasSamePeer)
	if len(record.Calls) >= wire.MaxRecentCalls && !slices.ContainsFunc(record.Calls, hasSamePeer) {
		earlier = append(earlier, record.Calls[0])
	}
	s.setEarlierCalls(record.Name, earlier)
}

func (s *State) setEarlierCalls(handset string, calls []*wire.RecentCall) {
	if id := wire.HandsetID(handset); len(calls) == 0 {
		delete(s.earlierCalls, id)
	} else {
		s.earlierCalls[id] = &wire.EarlierCalls{Handset: handset, Calls: calls}
	}
}

// ListEarlierCalls returns the calls of the reply to request, with their ages at nowMillis. isCurrent is false if s lacks
// the entry that request names.
func (s *State) ListEarlierCalls(handset wire.ID, request *wire.CallListRequest, nowMillis int64) (calls []*wire.RecentCall, isCurrent bool) {
	if !slices.ContainsFunc(s.Handsets[handset].GetCalls(), func(call *wire.RecentCall) bool { return call.OpenedAtMs >= request.BeforeMs }) {
		return nil, false
	}
	for _, call := range s.earlierCalls[handset].GetCalls() {
		if request.AfterMs < call.OpenedAtMs && call.OpenedAtMs < request.BeforeMs && len(calls) < wire.MaxRecentCalls {
			calls = append(calls, &wire.RecentCall{Peer: call.Peer, OpenedAtMs: call.OpenedAtMs, AgeMs: max(nowMillis-call.OpenedAtMs, 0)})
		}
	}
	return calls, true
}
