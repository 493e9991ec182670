package directory

import (
	"cmp"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/rpc"
)

// maxPageCount is how many pages a listing has, unless there are fewer ranges.
const maxPageCount = 64

// Page is the part of a listing that some adjacent ranges hold. It is still encoded, so that the caller
// can decode it outside the event loop.
type Page struct {
	// Count is the number of pages of the listing.
	Count     int
	answers   map[wire.RangeID][]byte
	nowMillis int64
}

// rangeSpan is the ranges from first up to, and without, end.
type rangeSpan struct{ first, end wire.RangeID }

func (s rangeSpan) listRanges() (rangeIDs []wire.RangeID) {
	for rangeID := s.first; rangeID < s.end; rangeID++ {
		rangeIDs = append(rangeIDs, rangeID)
	}
	return rangeIDs
}

func (s *Service) listRanges() []wire.RangeID {
	return rangeSpan{0, wire.RangeID(s.overlay.RangeCount())}.listRanges()
}

func (s *Service) countPages() int { return min(s.overlay.RangeCount(), maxPageCount) }

func (s *Service) getPageSpan(index int) rangeSpan {
	getStart := func(index int) wire.RangeID { return wire.RangeID(index * s.overlay.RangeCount() / s.countPages()) }
	return rangeSpan{getStart(index), getStart(index + 1)}
}

// FetchGroupPage reads the page of the groups with the given index, counted from 0.
func (s *Service) FetchGroupPage(index int, withMembers bool, done func(Page, error)) {
	s.fetchPage(index, newGroupQuery(&wire.DirectoryQuery_Groups{WithMembers: withMembers}), done)
}

// FetchHandsetPage is like FetchGroupPage for the handsets that have one of the tags, or for all.
func (s *Service) FetchHandsetPage(index int, tags []string, done func(Page, error)) {
	s.fetchPage(index, newHandsetQuery(&wire.DirectoryQuery_Handsets{Tags: tags}), done)
}

// FetchSingleGroup is FetchGroup with the result in a Page, for a group that may be large.
func (s *Service) FetchSingleGroup(name string, withMembers bool, done func(Page, error)) {
	rangeID := s.findRange(wire.GroupID(name))
	query := newGroupQuery(&wire.DirectoryQuery_Groups{Names: []string{name}, WithMembers: withMembers})
	s.fetchSpan(rangeSpan{rangeID, rangeID + 1}, query, done)
}

func (s *Service) fetchPage(index int, query *wire.DirectoryQuery, done func(Page, error)) {
	if index < 0 || index >= s.countPages() {
		done(Page{}, newError(CodeInvalid, "page is %d, expected 0 to %d", index, s.countPages()-1))
		return
	}
	s.fetchSpan(s.getPageSpan(index), query, done)
}

func (s *Service) fetchSpan(span rangeSpan, query *wire.DirectoryQuery, done func(Page, error)) {
	page := Page{Count: s.countPages(), answers: map[wire.RangeID][]byte{}, nowMillis: s.env.WallClock().UnixMilli()}
	var firstErr error
	rpc.VisitWithLimit(maxRangeRequests, span.listRanges(), func(rangeID wire.RangeID, finishRange func()) {
		s.fetchEncodedAnswer(rangeID, query, func(encoded []byte, err error) {
			page.answers[rangeID], firstErr = encoded, cmp.Or(firstErr, wrapRangeError(rangeID, err))
			finishRange()
		})
	}, func() { done(page, firstErr) })
}

// DecodeGroups returns the groups of the page, in no particular order.
func (p Page) DecodeGroups() ([]GroupInfo, error) {
	return decodePage(p, (*wire.DirectoryAnswer).GetGroups, describeGroup)
}

// DecodeGroup returns the result of FetchSingleGroup.
func (p Page) DecodeGroup(name string) (GroupInfo, error) {
	groups, err := p.DecodeGroups()
	return takeFirst(groups, err, "group", name)
}

// DecodeHandsets returns the handsets of the page, in no particular order.
func (p Page) DecodeHandsets() ([]HandsetInfo, error) {
	return decodePage(p, (*wire.DirectoryAnswer).GetHandsets, func(record *wire.HandsetRecord) HandsetInfo {
		return describeHandset(record, p.nowMillis)
	})
}

func decodePage[Record, Info any](
	p Page, getRecords func(*wire.DirectoryAnswer) []Record, describe func(Record) Info,
) ([]Info, error) {
	infos := []Info{}
	for rangeID, encoded := range p.answers {
		answer := &wire.DirectoryAnswer{}
		if err := decodeResponse(rangeID, encoded, nil, answer); err != nil {
			return nil, err
		}
		infos = append(infos, convertAll(getRecords(answer), describe)...)
	}
	return infos, nil
}
