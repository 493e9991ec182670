package directory

import (
	"time"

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
	s.fetchHandsetsByName(handsets, false, func(records map[string]*wire.HandsetRecord, _ map[string]error) {
		displayNames := map[string]string{}
		for name, record := range records {
			if record.DisplayName != "" {
				displayNames[name] = record.DisplayName
			}
		}
		done(displayNames)
	})
}

// NameHistory has the present and former display names of some handsets.
type NameHistory struct {
	records map[string]*wire.HandsetRecord
	errs    map[string]error
}

// IsUnknown reports whether the handset's range answered that the name has never been used.
func (h NameHistory) IsUnknown(handset string) bool {
	return h.records[handset] == nil && h.errs[handset] == nil
}

// GetDisplayName returns the display name that handset had at instant. It is empty if there was none, or if the
// handset's range did not answer.
func (h NameHistory) GetDisplayName(handset string, instant time.Time) string {
	record := h.records[handset]
	for _, former := range record.GetFormerNames() {
		if instant.UnixMilli() < former.ReplacedAtMs {
			return former.DisplayName
		}
	}
	return record.GetDisplayName()
}

// FetchNameHistory reads the display names of handsets, deleted ones included.
func (s *Service) FetchNameHistory(handsets []string, done func(NameHistory)) {
	s.fetchHandsetsByName(handsets, true, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		done(NameHistory{records, errs})
	})
}

// ListHandsets reads the handsets that have one of the tags, or all if there are no tags, in no
// particular order. If a range is unavailable, done
// receives the results of the others together with the error.
func (s *Service) ListHandsets(tags []string, done func([]HandsetInfo, error)) {
	handsets := []HandsetInfo{}
	collect := func(record *wire.HandsetRecord) { handsets = append(handsets, s.describeHandset(record)) }
	s.searchHandsets(tags, collect, func(errs rangeErrors) { done(handsets, errs.getFirst()) })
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
func (s *Service) fetchAnswer(
	rangeID wire.RangeID, query *wire.DirectoryQuery, done func(*wire.DirectoryAnswer, error),
) {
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
	return len(query.GetRollback().GetRanges()) > 0 ||
		query.GetSearch() != nil || query.GetRecordingAccess().GetMembersAtVersion() != 0 ||
		handsets != nil && len(handsets.Names) == 0 ||
		groups != nil && (len(groups.Names) == 0 || groups.WithMembers)
}
