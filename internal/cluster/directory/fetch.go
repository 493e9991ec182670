package directory

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ringtalk/internal/base/wire"
)

// FetchGroup reads a group with its members. Like every read below, it is linearizable per range.
func (s *Service) FetchGroup(name string, done func(GroupInfo, error)) {
	query := newGroupQuery(&wire.DirectoryQuery_Groups{Names: []string{name}, WithMembers: true})
	s.fetchAnswer(s.findRange(wire.GroupID(name)), query, func(answer *wire.DirectoryAnswer, err error) {
		done(takeFirst(convertAll(answer.Groups, describeGroup), err, "group", name))
	})
}

// FetchHandset reads a handset.
func (s *Service) FetchHandset(name string, done func(HandsetInfo, error)) {
	query := newHandsetQuery(&wire.DirectoryQuery_Handsets{Names: []string{name}})
	s.fetchAnswer(s.findRange(wire.HandsetID(name)), query, func(answer *wire.DirectoryAnswer, err error) {
		done(takeFirst(convertAll(answer.Handsets, s.describeHandset), err, "handset", name))
	})
}

// FetchDisplayNames maps each of the handsets that has a display name to it. It omits those whose
// range does not answer.
func (s *Service) FetchDisplayNames(handsets []string, done func(map[string]string)) {
	namesByRange, displayNames := map[wire.RangeID][]string{}, map[string]string{}
	for _, name := range handsets {
		rangeID := s.findRange(wire.HandsetID(name))
		namesByRange[rangeID] = append(namesByRange[rangeID], name)
	}
	visitConcurrently(slices.Sorted(maps.Keys(namesByRange)), func(rangeID wire.RangeID, finishRange func()) {
		query := newHandsetQuery(&wire.DirectoryQuery_Handsets{Names: namesByRange[rangeID]})
		s.fetchAnswer(rangeID, query, func(answer *wire.DirectoryAnswer, _ error) {
			for _, record := range answer.Handsets {
				if record.DisplayName != "" {
					displayNames[record.Name] = record.DisplayName
				}
			}
			finishRange()
		})
	}, func() { done(displayNames) })
}

// ListHandsets reads the handsets that have one of the tags, or all if there are no tags, in no
// particular order. If a range is unavailable, done
// receives the results of the others together with the error.
func (s *Service) ListHandsets(tags []string, done func([]HandsetInfo, error)) {
	handsets := []HandsetInfo{}
	s.fetchAllRanges(newHandsetQuery(&wire.DirectoryQuery_Handsets{Tags: tags}),
		func(answer *wire.DirectoryAnswer) {
			handsets = append(handsets, convertAll(answer.Handsets, s.describeHandset)...)
		},
		func(err error) { done(handsets, err) })
}

func newGroupQuery(query *wire.DirectoryQuery_Groups) *wire.DirectoryQuery {
	return &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Groups_{Groups: query}}
}

func newHandsetQuery(query *wire.DirectoryQuery_Handsets) *wire.DirectoryQuery {
	return &wire.DirectoryQuery{Query: &wire.DirectoryQuery_Handsets_{Handsets: query}}
}

// takeFirst converts the answer to a query for one name.
func takeFirst[T any](values []T, err error, kind, name string) (first T, _ error) {
	if err != nil {
		return first, err
	}
	if len(values) == 0 {
		return first, newError(CodeNotFound, "%s %q does not exist", kind, name)
	}
	return values[0], nil
}

// fetchAnswer evaluates query in a range. The answer is never nil.
func (s *Service) fetchAnswer(rangeID wire.RangeID, query *wire.DirectoryQuery, done func(*wire.DirectoryAnswer, error)) {
	s.fetchEncodedAnswer(rangeID, query, func(encoded []byte, err error) {
		answer := &wire.DirectoryAnswer{}
		done(answer, decodeResponse(rangeID, encoded, err, answer))
	})
}

func (s *Service) fetchEncodedAnswer(rangeID wire.RangeID, query *wire.DirectoryQuery, done func([]byte, error)) {
	request, err := proto.Marshal(query)
	switch {
	case err != nil:
		done(nil, newError(CodeInvalid, "encode query: %v", err))
	case isScan(query):
		s.host.FetchInBackground(rangeID, wire.ModuleDirectory, request, done)
	default:
		s.host.Fetch(rangeID, wire.ModuleDirectory, request, done)
	}
}

// isScan reports whether the cost of query grows with the range or with a group.
func isScan(query *wire.DirectoryQuery) bool {
	groups, handsets := query.GetGroups(), query.GetHandsets()
	return query.GetSearch() != nil || handsets != nil && len(handsets.Names) == 0 ||
		groups != nil && (len(groups.Names) == 0 || groups.WithMembers)
}

// fetchAllRanges passes the answer of each available range to collect, and the first error to done.
func (s *Service) fetchAllRanges(query *wire.DirectoryQuery, collect func(*wire.DirectoryAnswer), done func(error)) {
	var firstErr error
	visitConcurrently(s.listRanges(), func(rangeID wire.RangeID, finishRange func()) {
		s.fetchAnswer(rangeID, query, func(answer *wire.DirectoryAnswer, err error) {
			firstErr = cmp.Or(firstErr, err)
			collect(answer)
			finishRange()
		})
	}, func() { done(firstErr) })
}
