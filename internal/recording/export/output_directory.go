package export

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

const (
	// manifestName is the log from which a repeated export rebuilds the tables, which a spreadsheet may have
	// rewritten. Each line is a manifestLine, and replaces the earlier ones of its recording.
	manifestName = ".manifest-v1.jsonl"
	// reportPeriod is how long after a burst the exports that do not select it ask about members that have not heard it.
	reportPeriod = 24 * time.Hour

	overwrittenFailure = "not exported: an earlier release has replaced its file with that of another burst"
)

type manifestLine struct {
	item
	audience
	exportList
	// RecheckedAt is set only in a recheckLine.
	RecheckedAt time.Time `json:"rechecked_at_v1,omitzero"`
}

// recheckLine says that the servers have repeated the answers of a recording's latest line.
type recheckLine struct {
	Group       string    `json:"group"`
	Token       uint64    `json:"token"`
	Talker      string    `json:"talker"`
	StartedAt   time.Time `json:"started_at"`
	RecheckedAt time.Time `json:"rechecked_at_v1"`
}

// exportList has a line of its own, which replaces the earlier ones. Earlier releases skip every line without a file.
type exportList struct {
	IncompleteExports []incompleteExport `json:"incomplete_exports_v1,omitzero"`
	SavedPeriods      savedPeriods       `json:"saved_periods_v1,omitempty"`
}

// burstKey identifies a burst among those of all overlays, whose tokens recur.
type burstKey struct {
	group, talker string
	token         uint64
	startMillis   int64
}

func newBurstKey(entry query.Entry) burstKey {
	return burstKey{entry.Group, entry.Talker, entry.Token, entry.StartedAt.UnixMilli()}
}

// savedItem is an item of an output directory. Its audience stays in the manifest, at lineOffset.
type savedItem struct {
	item
	lineOffset, lineSize int64
	checkedAt            time.Time
	isHeardByAll         bool
}

// Summary is the result of an export to a directory.
type Summary struct {
	// RecordingCount counts the selected recordings, and FetchedCount those that the directory lacked.
	RecordingCount int `json:"recording_count"`
	FetchedCount   int `json:"fetched_count"`
	// FailureCount counts the index's errors that concern the selection, and EarlierFailureCount its other errors.
	FailureCount        int    `json:"-"`
	EarlierFailureCount int    `json:"earlier_error_count,omitempty"`
	IndexPath           string `json:"index"`
	// InProgressCount counts the bursts that had not ended. The next export into the directory fetches them.
	InProgressCount int `json:"in_progress_count,omitempty"`
	// Warnings says which recordings of the selection no export can fetch at present. The index has them too.
	Warnings []string `json:"warnings,omitempty"`
}

type outputDirectory struct {
	path     string
	manifest *os.File
	items    map[burstKey]*savedItem
	exportList
	fetchedCount atomic.Int64
}

// SaveFailedSearch makes later exports into the directory at path repeat one whose Select has returned searchErr,
// unless that refuses filter itself.
func SaveFailedSearch(ctx context.Context, filter Filter, path string, searchErr error) error {
	response, _ := errors.AsType[*httpapi.Error](searchErr)
	if status := getStatus(searchErr); status == http.StatusBadRequest || status == http.StatusNotFound ||
		status == http.StatusForbidden && response.Reason == "" {
		return nil
	}
	d, err := openOutputDirectory(ctx, path)
	if err != nil {
		return err
	}
	defer d.manifest.Close()
	if err := d.saveUnfinishedExport(filter); err != nil {
		return err
	}
	return d.writeTables(ctx)
}

// WriteDirectory adds the recordings to a new directory, or to that of an earlier export. It fetches the audio only of
// those that are absent, damaged or have grown, and keeps those that the servers no longer have. It also repeats the
// directory's incomplete exports, and updates the saved recordings that may have changed.
func (s Selection) WriteDirectory(
	ctx context.Context, source Source, path string, reportProgress func(doneCount int),
) (Summary, error) {
	d, err := openOutputDirectory(ctx, path)
	if err != nil {
		return Summary{}, err
	}
	defer d.manifest.Close()
	earlierExports := d.IncompleteExports
	if err := d.saveUnfinishedExport(s.filter); err != nil {
		return Summary{}, err
	}
	isPastPeriod := s.filter.hasEnded()
	s = s.waitForBursts(ctx, source)
	exports := s.listExportsWithExpiry(source, d.SavedPeriods)
	for _, earlier := range earlierExports {
		exports = append(exports, earlier.repeatSearch(source, d.SavedPeriods)...)
	}
	var entries []query.Entry
	for _, export := range exports {
		entries = append(entries, export.entries...)
	}
	entries = removeDuplicateEntries(entries)
	summary := Summary{RecordingCount: len(entries), InProgressCount: len(s.inProgress), IndexPath: filepath.Join(path, IndexName)}
	entries = append(entries, d.searchChangeableItems(ctx, source, entries)...)
	selected := make([]*savedItem, len(entries))
	for index, entry := range entries {
		selected[index] = d.getOrAddItem(entry)
	}
	assignNames(d.listItems())
	err = visitConcurrently(ctx, len(selected), func(index int) error {
		reportProgress(min(index, len(s.Entries)))
		return d.updateItem(ctx, source, selected[index], entries[index])
	})
	if err != nil {
		return Summary{}, errors.Join(err, d.manifest.Sync())
	}
	if exports[0].SearchFailure == "" || exports[0].awaitsSite() {
		d.SavedPeriods = d.SavedPeriods.addSelection(s)
	}
	if err := errors.Join(d.saveExportList(exports), d.readManifest()); err != nil {
		return Summary{}, err
	}
	d.describeProblems(&summary, exports[0])
	if isPastPeriod {
		summary.FailureCount += summary.InProgressCount
		if exports[0].awaitsSite() && s.unreachableSites.HasSilenceBefore(s.filter.To) {
			summary.FailureCount++
		}
	}
	return summary, d.writeTables(ctx)
}

// describeProblems completes summary for the current export.
func (d *outputDirectory) describeProblems(summary *Summary, current incompleteExport) {
	summary.FetchedCount, summary.FailureCount = int(d.fetchedCount.Load()), d.countFailures(current)
	summary.EarlierFailureCount = -summary.FailureCount
	for _, export := range d.IncompleteExports {
		if export.isWarning() && export.Filter.overlaps(current.Filter) {
			summary.Warnings = append(summary.Warnings, export.SearchFailure)
		} else if export.SearchFailure != "" && !export.isWarning() {
			summary.EarlierFailureCount++
		}
	}
	for _, saved := range d.items {
		if saved.hasFailed() {
			summary.EarlierFailureCount++
		}
	}
	for _, entry := range current.entries {
		if saved := d.getOrAddItem(entry); saved.Failure != "" && !saved.hasFailed() {
			summary.Warnings = append(summary.Warnings, "a recording: "+saved.Failure)
		}
	}
	summary.Warnings = sortUnique(summary.Warnings)
}

func (d *outputDirectory) listItems() (items []*item) {
	for _, saved := range d.items {
		items = append(items, &saved.item)
	}
	slices.SortFunc(items, func(a, b *item) int { return cmp.Or(compareEntries(a.Entry, b.Entry), cmp.Compare(a.Talker, b.Talker)) })
	return items
}

func (d *outputDirectory) writeTables(ctx context.Context) error {
	items := d.listItems()
	if err := d.checkCompleteness(items); err != nil {
		return err
	}
	return writeTables(ctx, items, d.IncompleteExports, d.loadAudience, d.createFile)
}

// mayChange reports whether an export that does not select i must update it.
func (i *savedItem) mayChange() bool {
	awaitsReports := !i.isHeardByAll && i.checkedAt.Sub(i.StartedAt) <= reportPeriod
	return time.Since(i.ExpiresAt) < maxClockOffset && (i.IsOrder || !i.IsComplete || i.hasFailed() || awaitsReports)
}

// searchChangeableItems returns the servers' entries of the items that may have changed and are not in selected. The
// next export repeats a search that fails.
func (d *outputDirectory) searchChangeableItems(ctx context.Context, source Source, selected []query.Entry) []query.Entry {
	changeable := maps.Clone(d.items)
	for _, entry := range selected {
		delete(changeable, newBurstKey(entry))
	}
	maps.DeleteFunc(changeable, func(_ burstKey, saved *savedItem) bool { return !saved.mayChange() })
	filtersByGroup := map[string]*Filter{}
	for _, saved := range changeable {
		own := Filter{Groups: []string{saved.Group}, From: saved.StartedAt, To: saved.StartedAt}
		filtersByGroup[saved.Group] = cmp.Or(filtersByGroup[saved.Group], &own)
		filtersByGroup[saved.Group].extendPeriod(own)
	}
	filters := slices.Collect(maps.Values(filtersByGroup))
	found := make([][]query.Entry, len(filters))
	_ = visitConcurrently(ctx, len(filters), func(index int) error {
		selection, err := selectRecordings(source, *filters[index], true)
		found[index] = slices.DeleteFunc(selection.Entries, func(entry query.Entry) bool { return changeable[newBurstKey(entry)] == nil })
		if getStatus(err) == http.StatusForbidden { // It is a private call of others.
			return nil
		}
		return err
	})
	return removeDuplicateEntries(slices.Concat(found...))
}

func openOutputDirectory(ctx context.Context, path string) (d *outputDirectory, err error) {
	manifestPath := filepath.Join(path, manifestName)
	// In this order, the checks accept a manifest that another export creates meanwhile.
	if existing, _ := os.ReadDir(path); len(existing) > 0 {
		if _, err := os.Stat(manifestPath); err != nil {
			return nil, fmt.Errorf("directory %s is not empty, and lacks the %s of an earlier export", path, manifestName)
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	d = &outputDirectory{path: path, items: map[burstKey]*savedItem{}}
	if d.manifest, err = os.OpenFile(manifestPath, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	if err := d.lockManifest(ctx); err != nil {
		return nil, errors.Join(err, d.manifest.Close())
	}
	// The line break ends what an interrupted export may have left incomplete.
	_, err = d.manifest.WriteString("\n")
	if err := errors.Join(err, d.readManifest()); err != nil {
		return nil, errors.Join(err, d.manifest.Close())
	}
	return d, nil
}

func (d *outputDirectory) getOrAddItem(entry query.Entry) *savedItem {
	key := newBurstKey(entry)
	if d.items[key] == nil {
		d.items[key] = &savedItem{item: item{Entry: entry}}
	}
	return d.items[key]
}

// readManifest skips a damaged line, whose recording is then fetched again.
func (d *outputDirectory) readManifest() error {
	offset, err := d.manifest.Seek(0, io.SeekStart)
	owners := map[string]*savedItem{}
	for reader := bufio.NewReader(d.manifest); err == nil; {
		var encoded []byte
		encoded, err = reader.ReadBytes('\n')
		switch line, isIntact := decodeManifestLine(encoded); {
		case !isIntact:
		case line.IncompleteExports != nil:
			d.exportList = line.exportList
		case !line.RecheckedAt.IsZero():
			if saved := d.items[newBurstKey(line.Entry)]; saved != nil {
				saved.checkedAt = line.RecheckedAt
			}
		default:
			saved := d.getOrAddItem(line.Entry)
			*saved = savedItem{line.item, offset, int64(len(encoded)), line.CheckedAt, line.isHeardByAll()}
			// An earlier release may have given the file to another burst with the same token.
			if owner := owners[line.File]; line.File != "" && owner != nil && owner != saved && owner.File == line.File {
				if owner.File, owner.SHA256, owner.Failure = "", "", overwrittenFailure; isSameBurst(owner.Entry, saved.Entry) {
					delete(d.items, newBurstKey(owner.Entry))
				}
			}
			owners[line.File] = saved
		}
		offset += int64(len(encoded))
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (a audience) isHeardByAll() bool {
	return !slices.ContainsFunc(a.Deliveries, func(delivery receipt.Delivery) bool { return !hasHeard(delivery) || delivery.MayChange })
}

// updateItem makes saved agree with entry, which the servers have just listed. It always asks who heard the burst,
// since any member may replay it.
func (d *outputDirectory) updateItem(ctx context.Context, source Source, saved *savedItem, entry query.Entry) error {
	previous := manifestLine{item: saved.item}
	if saved.lineSize > 0 {
		var err error
		if previous.audience, err = d.loadAudience(&saved.item); err != nil {
			return err
		}
	}
	saved.Failure, saved.ExpiresAt = "", entry.ExpiresAt
	saved.TalkerDisplayName = cmp.Or(saved.TalkerDisplayName, entry.TalkerDisplayName)
	data, err := os.ReadFile(filepath.Join(d.path, saved.File))
	isIntact, savedFrameCount := err == nil && computeChecksum(data) == saved.SHA256, countPresentFrames(saved.Entry)
	if !isIntact || countPresentFrames(entry) > savedFrameCount || entry.IsComplete && !saved.IsComplete {
		minFrameCount := 0
		if isIntact {
			minFrameCount = savedFrameCount
		} else if saved.File == "" {
			saved.Entry = entry
		}
		if err := saved.fetchAudio(source, d.createFile, minFrameCount); err != nil {
			return err
		}
		if saved.Failure == "" {
			d.fetchedCount.Add(1)
		}
	}
	line := manifestLine{}
	if saved.Failure == "" {
		line.audience = saved.fetchAudience(ctx, source)
	}
	hasGrown := countPresentFrames(saved.Entry) > savedFrameCount
	isExpired := saved.Failure == expiredAudioNotice || saved.Failure == expiredAudienceNotice
	if isExpired && (previous.hasFailed() || saved.Failure == expiredAudienceNotice && !previous.CheckedAt.IsZero() && !hasGrown) {
		saved.Failure = previous.Failure // The expiry changes nothing of what the directory has.
	}
	if hasGrown {
		previous.invalidateAnswers(saved.FrameCount)
	}
	line.item, line.audience = saved.item, line.keepEarlierAnswers(previous.audience)
	if saved.lineSize > 0 && line.hasSameContent(previous) {
		if line.CheckedAt.IsZero() {
			return nil
		}
		return d.appendLine(recheckLine{saved.Group, saved.Token, saved.Talker, saved.StartedAt, line.CheckedAt})
	}
	return d.appendLine(line)
}

// hasSameContent reports whether two lines differ at most in CheckedAt.
func (l manifestLine) hasSameContent(other manifestLine) bool {
	l.CheckedAt = other.CheckedAt
	encoded, err := json.Marshal(l)
	otherEncoded, otherErr := json.Marshal(other)
	return err == nil && otherErr == nil && bytes.Equal(encoded, otherEncoded)
}

func (d *outputDirectory) loadAudience(item *item) (loaded audience, err error) {
	saved := d.items[newBurstKey(item.Entry)]
	err = json.NewDecoder(io.NewSectionReader(d.manifest, saved.lineOffset, saved.lineSize)).Decode(&loaded)
	loaded.CheckedAt = saved.checkedAt
	return loaded, err
}

func (d *outputDirectory) createFile(name string, write func(io.Writer) error) error {
	return identity.StreamSecretFile(filepath.Join(d.path, name), write)
}
