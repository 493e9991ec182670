package directoryservice

import (
	"cmp"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/cluster/rpc"
)

// Page is the part of a listing that some adjacent ranges hold. It is still encoded, so that the caller
// can decode it outside the event loop.
type Page struct {
	// Count is the number of pages of the listing.
	Count int
	// OmitsAwaitedRanges lets the page be decoded although one of its ranges awaits its restore.
	OmitsAwaitedRanges bool
	answers            map[wire.RangeID][]byte
	nowMillis          int64
}

// FetchGroupPage reads the page of the groups with the given index, counted from 0.
func (s *Service) FetchGroupPage(index int, withMembers bool, done func(Page, error)) {
	s.fetchPage(index, state.NewGroupQuery(&wire.DirectoryQuery_Groups{WithMembers: withMembers}), done)
}

// FetchHandsetPage is like FetchGroupPage for the handsets that have one of the tags, or for all.
func (s *Service) FetchHandsetPage(index int, tags []string, done func(Page, error)) {
	s.fetchPage(index, state.NewHandsetQuery(&wire.DirectoryQuery_Handsets{Tags: tags}), done)
}

// FetchSingleGroup is FetchGroup with the result in a Page, for a group that may be large.
func (s *Service) FetchSingleGroup(name string, withMembers bool, done func(Page, error)) {
	rangeID := s.FindRange(wire.GroupID(name))
	query := state.NewGroupQuery(&wire.DirectoryQuery_Groups{Names: []string{name}, WithMembers: withMembers})
	s.fetchSpan(shard.RangeSpan{First: rangeID, End: rangeID + 1}, query, done)
}

func (s *Service) fetchPage(index int, query *wire.DirectoryQuery, done func(Page, error)) {
	if index < 0 || index >= s.CountPages() {
		done(Page{}, apierror.New(apierror.CodeInvalid, "page is %d, expected 0 to %d", index, s.CountPages()-1))
		return
	}
	s.fetchSpan(s.GetPageSpan(index), query, done)
}

func (s *Service) fetchSpan(span shard.RangeSpan, query *wire.DirectoryQuery, done func(Page, error)) {
	page := Page{Count: s.CountPages(), answers: map[wire.RangeID][]byte{}, nowMillis: s.Env.WallClock().UnixMilli()}
	var firstErr error
	rpc.VisitWithLimit(shard.MaxRangeRequests, span.ListRanges(), func(rangeID wire.RangeID, finishRange func()) {
		s.FetchEncodedAnswer(rangeID, query, func(encoded []byte, err error) {
			page.answers[rangeID], firstErr = encoded, cmp.Or(firstErr, shard.WrapRangeError(rangeID, err))
			finishRange()
		})
	}, func() { done(page, firstErr) })
}

// DecodeGroups returns the groups of the page, in no particular order.
func (p Page) DecodeGroups() ([]directory.GroupInfo, error) {
	return decodePage(p, (*wire.DirectoryAnswer).GetGroups, directory.DescribeGroup)
}

// DecodeGroup returns the result of FetchSingleGroup.
func (p Page) DecodeGroup(name string) (directory.GroupInfo, error) {
	answer := &wire.DirectoryAnswer{}
	var err error
	for rangeID, encoded := range p.answers { // It has one element.
		err = shard.DecodeResponse(rangeID, encoded, nil, answer)
	}
	return takeFirst(sliceutil.ConvertAll(answer.Groups, directory.DescribeGroup), answer, err, "group", name)
}

// DecodeHandsets returns the handsets of the page, in no particular order.
func (p Page) DecodeHandsets() ([]directory.HandsetInfo, error) {
	return decodePage(p, (*wire.DirectoryAnswer).GetHandsets, func(record *wire.HandsetRecord) directory.HandsetInfo {
		return directory.DescribeHandset(record, p.nowMillis)
	})
}

func decodePage[Record, Info any](
	p Page, getRecords func(*wire.DirectoryAnswer) []Record, describe func(Record) Info,
) ([]Info, error) {
	infos := []Info{}
	for rangeID, encoded := range p.answers {
		answer := &wire.DirectoryAnswer{}
		if err := shard.DecodeResponse(rangeID, encoded, nil, answer); err != nil {
			return nil, err
		}
		if answer.AwaitedRange != nil && !p.OmitsAwaitedRanges {
			return nil, directory.NewIncompleteListError(*answer.AwaitedRange)
		}
		infos = append(infos, sliceutil.ConvertAll(getRecords(answer), describe)...)
	}
	return infos, nil
}
