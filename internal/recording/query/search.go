package query

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/recording/archive"
	"ringtalk/internal/recording/ingest"
	"ringtalk/internal/recording/replication"
)

// Limits on the recordings of one page.
const (
	DefaultSearchLimit = 100
	MaxSearchLimit     = replication.MaxSearchCount - 1
)

// Request selects recordings. A zero field selects all.
type Request struct {
	Group, Talker string
	// From and To bound the start of a burst, or the capture of a voice message, inclusively.
	From, To time.Time
	// Limit of zero means DefaultSearchLimit.
	Limit int
	// Cursor is Page.NextCursor of the previous page.
	Cursor string
}

// Entry describes a recording.
type Entry struct {
	Group  string `json:"group"`
	Token  uint64 `json:"token"`
	Talker string `json:"talker"`
	// TalkerDisplayName is the talker's display name at StartedAt. The admin API sets it.
	TalkerDisplayName string    `json:"talker_display_name,omitempty"`
	Priority          int       `json:"priority"`
	IsOrder           bool      `json:"is_order,omitempty"`
	StartedAt         time.Time `json:"started_at"`
	ExpiresAt         time.Time `json:"expires_at"`
	// CapturedAt is zero unless the recording is a voice message, whose StartedAt is when it reached the servers.
	CapturedAt time.Time `json:"captured_at,omitzero"`
	// FrameCount includes the missing frames. Unless IsComplete, the talker may have captured more.
	FrameCount        int  `json:"frame_count"`
	MissingFrameCount int  `json:"missing_frame_count"`
	IsComplete        bool `json:"is_complete"`
	// IsInProgress is set only in Page.UnstoredRecordings, if the burst's hold has not ended.
	IsInProgress bool `json:"is_in_progress,omitempty"`
	// HolderVersions decides the access to a private call.
	HolderVersions wire.HolderVersions `json:"-"`
}

// Page is one page of a search, newest first.
type Page struct {
	Recordings []Entry `json:"recordings"`
	// UnstoredRecordings has the matching bursts of this page's period whose audio no store has: they are in
	// progress or have just ended, the stores have refused them, or their talker has delivered no frame yet.
	UnstoredRecordings []Entry `json:"unstored_recordings,omitempty"`
	// OmitsCalls means that the caller may not find the private calls of others, whether or not there are any.
	OmitsCalls bool `json:"omits_calls,omitempty"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor"`
	// UnreachableServers did not answer, or have lost copies that one which did not has yet to replace.
	// A recording is absent only if both of its servers are listed.
	UnreachableServers []string `json:"unreachable_servers"`
	// UnreachableSites is set if the search covers fallback groups.
	UnreachableSites SilentSites `json:"unreachable_sites,omitempty"`
	// LatestExpiry is the latest time at which a recording that may have matched has expired, or zero.
	LatestExpiry time.Time `json:"latest_expiry,omitzero"`
	// LostBefore is zero unless recordings of this page's period may have been lost together with both of their
	// servers. They began before that time.
	LostBefore time.Time `json:"lost_before,omitzero"`
}

// SilentSites has the last contact, or zero, of each site of which no server answered. A site that is cut off has the only
// copy of its fallback group's bursts.
type SilentSites map[string]time.Time

// Merge returns the sites of both, and modifies neither.
func (s SilentSites) Merge(other SilentSites) SilentSites {
	if len(s) == 0 {
		return other
	}
	merged := maps.Clone(s)
	maps.Insert(merged, maps.All(other))
	return merged
}

// FormatNames returns the sorted names, separated by spaces.
func (s SilentSites) FormatNames() string { return strings.Join(slices.Sorted(maps.Keys(s)), " ") }

// HasSilenceBefore reports whether a site may have been cut off before instant.
func (s SilentSites) HasSilenceBefore(instant time.Time) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s)), instant.After)
}

// Recording is an Entry with its frames. A missing frame is nil.
type Recording struct {
	Entry
	Frames [][]byte `json:"frames"`
}

func describeEntry(info *wire.BurstInfo) Entry {
	return Entry{
		Group: info.Group, Token: info.Token, Talker: info.Talker, Priority: int(info.Priority),
		StartedAt: time.UnixMilli(info.StartedAtMs).UTC(), ExpiresAt: time.UnixMilli(info.ExpiresAtMs).UTC(),
		FrameCount: int(info.FrameCount), MissingFrameCount: int(info.FrameCount - info.PresentFrameCount),
		IsComplete: info.IsComplete(), IsOrder: info.IsOrder, CapturedAt: info.GetCaptureTime(),
		HolderVersions: wire.DecodeHolderVersions(info.HolderVersions),
	}
}

func newRefusal(code apierror.Code, format string, arguments ...any) error {
	return &apierror.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (q Request) encode() (*wire.ArchiveCall_Search, error) {
	search := &wire.ArchiveCall_Search{
		Group: q.Group, Talker: q.Talker, FromMs: q.From.UnixMilli(),
		Limit:  uint32(cmp.Or(q.Limit, DefaultSearchLimit)),
		Before: archive.EncodePosition(math.MaxInt64, wire.ID{}, 0),
	}
	if !q.To.IsZero() {
		search.MessagesBefore, search.CapturedToMs = search.Before, q.To.UnixMilli()
		search.Before = archive.EncodePosition(q.To.UnixMilli()+1, wire.ID{}, 0)
	}
	cursor, err := hex.DecodeString(q.Cursor)
	switch {
	case q.Limit < 0 || q.Limit > MaxSearchLimit:
		return nil, newRefusal(apierror.CodeInvalid, "limit is %d, expected 1 to %d", q.Limit, MaxSearchLimit)
	case !q.To.IsZero() && q.To.Before(q.From):
		return nil, newRefusal(apierror.CodeInvalid, "to (%s) is before from (%s)",
			q.To.Format(time.RFC3339), q.From.Format(time.RFC3339))
	case err != nil || q.Cursor != "" && len(cursor) != archive.PositionSize:
		return nil, newRefusal(apierror.CodeInvalid, "cursor is not the next_cursor of a page")
	case q.Cursor != "" && bytes.Compare(cursor, search.Before) < 0:
		search.Before, search.MessagesBefore = cursor, nil
	case q.Cursor != "" && !q.To.IsZero():
		search.MessagesBefore = cursor
	}
	return search, cmp.Or(validateOptionalName("group", q.Group), validateOptionalName("talker", q.Talker))
}

func validateOptionalName(kind, name string) error {
	if name == "" {
		return nil
	}
	return directory.ValidateReference(kind, name)
}

// Search asks the stores for one page of recordings.
func (s *Service) Search(query Request, done func(Page, error)) {
	search, err := query.encode()
	if err != nil {
		done(Page{}, err)
		return
	}
	type positioned struct {
		position []byte
		info     *wire.BurstInfo
	}
	var found []positioned
	var unstored []*wire.BurstInfo
	var latestExpiryMillis int64
	limit := int(search.Limit)
	search.Limit++ // The extra burst shows whether another page follows.
	keepNewest := func() {
		slices.SortFunc(found, func(a, b positioned) int {
			return cmp.Or(bytes.Compare(b.position, a.position), ingest.CompareProgress(b.info, a.info))
		})
		isSameBurst := func(a, b positioned) bool {
			return a.info.Token == b.info.Token && a.info.Group == b.info.Group
		}
		found = slices.CompactFunc(found, isSameBurst)
		found = found[:min(len(found), limit+1)]
	}
	request := &wire.ArchiveCall{Method: &wire.ArchiveCall_Search_{Search: search}}
	s.Store.AskStores(replication.NewDispatcherQuery(query.Group, request, func(_ wire.ID, result *wire.ArchiveResult) {
		unstored = append(unstored, result.UnstoredBursts...)
		latestExpiryMillis = max(latestExpiryMillis, result.LatestExpiryMs)
		for _, info := range result.Bursts {
			found = append(found, positioned{archive.GetPosition(info), info})
		}
		if len(found) > 4*limit {
			keepNewest()
		}
	}), func(silent []wire.ID) {
		unreachable, err := s.Store.NameServers(silent)
		keepNewest()
		page := Page{Recordings: []Entry{}, UnreachableServers: unreachable}
		if query.Group == "" || wire.GroupID(query.Group).IsFallbackGroup() {
			page.UnreachableSites = s.Store.ListSilentSites(silent)
		}
		if latestExpiryMillis != 0 {
			page.LatestExpiry = time.UnixMilli(latestExpiryMillis).UTC()
		}
		periodStart, firstPosition := query.From, []byte(nil)
		if len(found) > limit {
			firstPosition = found[limit-1].position
			page.NextCursor = hex.EncodeToString(firstPosition)
			periodStart = time.UnixMilli(found[limit-1].info.StartedAtMs)
		}
		if lossTime := s.Store.FindLossTime(); periodStart.Before(lossTime) {
			page.LostBefore = lossTime
		}
		for _, match := range found[:min(len(found), limit)] {
			page.Recordings = append(page.Recordings, describeEntry(match.info))
		}
		page.UnstoredRecordings = describeUnstored(unstored, page.Recordings, firstPosition)
		done(page, err)
	})
}

// describeUnstored merges the servers' lists of the bursts in memory, without those in stored or before firstPosition.
func describeUnstored(bursts []*wire.BurstInfo, stored []Entry, firstPosition []byte) (entries []Entry) {
	type burstKey struct {
		group string
		token uint64
	}
	isListed, hasEnded := map[burstKey]bool{}, map[burstKey]bool{}
	for _, entry := range stored {
		isListed[burstKey{entry.Group, entry.Token}] = true
	}
	for _, info := range bursts {
		key := burstKey{info.Group, info.Token}
		hasEnded[key] = hasEnded[key] || info.HasEnded
	}
	slices.SortFunc(bursts, func(a, b *wire.BurstInfo) int {
		return cmp.Or(bytes.Compare(archive.GetPosition(b), archive.GetPosition(a)), ingest.CompareProgress(b, a))
	})
	for _, info := range bursts {
		if key := (burstKey{info.Group, info.Token}); !isListed[key] && bytes.Compare(archive.GetPosition(info), firstPosition) >= 0 {
			entry := describeEntry(info)
			entry.IsInProgress, isListed[key] = !hasEnded[key], true
			entries = append(entries, entry)
		}
	}
	return entries
}

// NewNotFoundError returns the error for a burst that no store has.
func NewNotFoundError(group string, token uint64, isLost bool) error {
	if isLost {
		refusal := apierror.New(apierror.CodeGone,
			"the recording of group %q with token %d was lost together with the servers that stored it", group, token)
		refusal.Reason = apierror.ReasonRecordingLost
		return refusal
	}
	return newRefusal(apierror.CodeNotFound, "group %q has no recording with token %d; it may have expired", group,
		token)
}

// Fetch collects one recording, without a check of entitlement.
func (s *Service) Fetch(group string, token uint64, done func(Recording, error)) {
	s.Bursts.LoadBurst(wire.GroupID(group), token, replication.AskStoresOrEveryone,
		func(b *ingest.Burst, refusal wire.RecordingRefusal) {
			switch refusal {
			case accepted:
				frames, err := wire.ParseAudio(b.GetAudio())
				done(Recording{describeEntry(b.GetInfo()), wire.PadFrames(frames, b.GetInfo())}, err)
			case notFound, wire.RecordingRefusal_RECORDING_REFUSAL_LOST:
				done(Recording{}, NewNotFoundError(group, token, refusal != notFound))
			default:
				done(Recording{},
					fmt.Errorf("burst %d of group %q is in progress, or its servers do not answer", token, group))
			}
		})
}
