package directoryservice

import (
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/sliceutil"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/shard"
	"ringtalk/internal/cluster/directory/state"
)

// FetchGroup reads a group with its members. Like every read below, it is linearizable per range.
func (s *Service) FetchGroup(name string, done func(directory.GroupInfo, error)) {
	query := state.NewGroupQuery(&wire.DirectoryQuery_Groups{Names: []string{name}, WithMembers: true})
	s.FetchAnswer(s.FindRange(wire.GroupID(name)), query, func(answer *wire.DirectoryAnswer, err error) {
		done(takeFirst(sliceutil.ConvertAll(answer.Groups, directory.DescribeGroup), answer, err, "group", name))
	})
}

// FetchHandset reads a handset.
func (s *Service) FetchHandset(name string, done func(directory.HandsetInfo, error)) {
	query := state.NewHandsetQuery(&wire.DirectoryQuery_Handsets{Names: []string{name}})
	s.FetchAnswer(s.FindRange(wire.HandsetID(name)), query, func(answer *wire.DirectoryAnswer, err error) {
		done(takeFirst(sliceutil.ConvertAll(answer.Handsets, s.describeHandsetNow), answer, err, "handset", name))
	})
}

// FetchDisplayNames maps each of the handsets that has a display name to it. It omits those whose
// range does not answer.
func (s *Service) FetchDisplayNames(handsets []string, done func(map[string]string)) {
	s.FetchHandsetsByName(handsets, false, func(records map[string]*wire.HandsetRecord, _ map[string]error) {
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
	return GetDisplayNameAt(h.records[handset], instant)
}

// GetDisplayNameAt returns the display name that the handset of record, which may be nil, had at instant.
func GetDisplayNameAt(record *wire.HandsetRecord, instant time.Time) string {
	for _, former := range record.GetFormerNames() {
		if instant.UnixMilli() < former.ReplacedAtMs {
			return former.DisplayName
		}
	}
	return record.GetDisplayName()
}

// FetchNameHistory reads the display names of handsets, deleted ones included.
func (s *Service) FetchNameHistory(handsets []string, done func(NameHistory)) {
	s.FetchHandsetsByName(handsets, true, func(records map[string]*wire.HandsetRecord, errs map[string]error) {
		done(NameHistory{records, errs})
	})
}

// ListHandsets reads the handsets that have one of the tags, or all if there are no tags, in no
// particular order. If a range is unavailable, done
// receives the results of the others together with the error.
func (s *Service) ListHandsets(tags []string, done func([]directory.HandsetInfo, error)) {
	handsets := []directory.HandsetInfo{}
	collect := func(record *wire.HandsetRecord) { handsets = append(handsets, s.describeHandsetNow(record)) }
	s.SearchHandsets(tags, collect, func(errs shard.RangeErrors) { done(handsets, errs.GetFirst()) })
}

// takeFirst converts the answer to a query for one name.
func takeFirst[T any](values []T, answer *wire.DirectoryAnswer, err error, kind, name string) (first T, _ error) {
	if err != nil {
		return first, err
	}
	if len(values) == 0 && answer.AwaitedRange != nil {
		return first, directory.NewRestoreWaitError(kind, name)
	} else if len(values) == 0 {
		return first, apierror.New(apierror.CodeNotFound, "%s %q does not exist", kind, name)
	}
	return values[0], nil
}

func (s *Service) describeHandsetNow(record *wire.HandsetRecord) directory.HandsetInfo {
	return directory.DescribeHandset(record, s.Env.WallClock().UnixMilli())
}
