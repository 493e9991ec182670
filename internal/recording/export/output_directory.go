package export

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

const (
	// manifestName is the log from which a repeated export rebuilds the tables, which a spreadsheet may have
	// rewritten. Each line is a manifestLine, and replaces the earlier ones of its recording.
	manifestName = ".manifest-v1.jsonl"
	// reportPeriod is how long after a burst repeated exports ask again about members that have not heard it.
	reportPeriod = 24 * time.Hour
)

type manifestLine struct {
	item
	audience
	exportList
}

// exportList has a line of its own, which replaces the earlier ones. Earlier releases skip every line without a file.
type exportList struct {
	IncompleteExports []incompleteExport `json:"incomplete_exports_v1,omitzero"`
}

type burstKey struct {
	group string
	token uint64
}

// savedItem is an item of an output directory. Its audience stays in the manifest, at lineOffset.
type savedItem struct {
	item
	lineOffset, lineSize int64
	isAudienceFinal      bool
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
}

type outputDirectory struct {
	path              string
	manifest          *os.File
	items             map[burstKey]*savedItem
	incompleteExports []incompleteExport
	fetchedCount      atomic.Int64
}

// WriteDirectory adds the recordings to a new directory, or to that of an earlier export. It fetches only those
// that are absent, damaged or have grown, and keeps those that the servers no longer have. It also repeats the
// directory's incomplete exports.
func (s Selection) WriteDirectory(
	ctx context.Context, source Source, path string, reportProgress func(doneCount int),
) (Summary, error) {
	d, err := openOutputDirectory(ctx, path)
	if err != nil {
		return Summary{}, err
	}
	defer d.manifest.Close()
	exports := s.listExports()
	for _, earlier := range d.incompleteExports {
		exports = append(exports, earlier.repeatSearch(source)...)
	}
	var entries []query.Entry
	for _, export := range exports {
		entries = append(entries, export.entries...)
	}
	entries = removeDuplicateEntries(entries)
	selected := make([]*savedItem, len(entries))
	for index, entry := range entries {
		selected[index] = d.getOrAddItem(entry)
	}
	var items []*item
	for _, saved := range d.items {
		items = append(items, &saved.item)
	}
	slices.SortFunc(items, func(a, b *item) int { return compareEntries(a.Entry, b.Entry) })
	assignNames(items)
	err = visitConcurrently(ctx, len(selected), func(index int) error {
		reportProgress(min(index, len(s.Entries)))
		return d.updateItem(source, selected[index], entries[index])
	})
	if err == nil {
		err = d.saveIncompleteExports(exports)
	}
	if err := errors.Join(err, d.manifest.Sync(), d.readManifest()); err != nil {
		return Summary{}, err
	}
	if err := d.checkCompleteness(items); err != nil {
		return Summary{}, err
	}
	errorCount, err := writeTables(ctx, items, d.incompleteExports, d.loadAudience, d.createFile)
	failureCount := d.countFailures(exports[0])
	return Summary{
		RecordingCount: len(selected), FetchedCount: int(d.fetchedCount.Load()), IndexPath: filepath.Join(path, IndexName),
		FailureCount: failureCount, EarlierFailureCount: errorCount - failureCount - (len(s.listExports()) - 1),
	}, err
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
	key := burstKey{entry.Group, entry.Token}
	if d.items[key] == nil {
		d.items[key] = &savedItem{item: item{Entry: entry}}
	}
	return d.items[key]
}

// readManifest skips a damaged line, whose recording is then fetched again.
func (d *outputDirectory) readManifest() error {
	offset, err := d.manifest.Seek(0, io.SeekStart)
	for reader := bufio.NewReader(d.manifest); err == nil; {
		var encoded []byte
		encoded, err = reader.ReadBytes('\n')
		if line, isIntact := decodeManifestLine(encoded); isIntact && line.IncompleteExports != nil {
			d.incompleteExports = line.IncompleteExports
		} else if isIntact {
			saved := d.getOrAddItem(line.Entry)
			*saved = savedItem{line.item, offset, int64(len(encoded)), line.isAudienceFinal()}
		}
		offset += int64(len(encoded))
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (l manifestLine) isAudienceFinal() bool {
	mayChange := slices.ContainsFunc(l.Deliveries, func(delivery receipt.Delivery) bool { return !hasHeard(delivery) })
	isComplete := l.Failure == "" && !l.CheckedAt.IsZero() && !l.isPartial() && !l.mayLackReports()
	return isComplete && (!mayChange || l.CheckedAt.Sub(l.StartedAt) > reportPeriod)
}

// updateItem makes saved agree with entry, which the servers have just listed.
func (d *outputDirectory) updateItem(source Source, saved *savedItem, entry query.Entry) error {
	countFrames := func(entry query.Entry) int { return entry.FrameCount - entry.MissingFrameCount }
	earlierFrameCount := countFrames(saved.Entry)
	hasGrown := countFrames(entry) > earlierFrameCount || entry.IsComplete && !saved.IsComplete
	saved.Failure = ""
	data, err := os.ReadFile(filepath.Join(d.path, saved.File))
	if hasGrown || err != nil || computeChecksum(data) != saved.SHA256 {
		if err := saved.fetchAudio(source, d.createFile); err != nil {
			return err
		}
		if saved.Failure == "" {
			d.fetchedCount.Add(1)
		}
	} else if saved.isAudienceFinal {
		return nil
	}
	var heard audience
	if saved.Failure == "" {
		heard = saved.fetchAudience(source)
	}
	if saved.lineSize > 0 {
		earlier, err := d.loadAudience(&saved.item)
		if err != nil {
			return err
		}
		if countFrames(saved.Entry) > earlierFrameCount {
			earlier.invalidateAnswers(saved.FrameCount)
		}
		heard = heard.keepEarlierAnswers(earlier)
	}
	return d.appendLine(manifestLine{item: saved.item, audience: heard})
}

func (d *outputDirectory) loadAudience(item *item) (loaded audience, err error) {
	saved := d.items[burstKey{item.Group, item.Token}]
	err = json.NewDecoder(io.NewSectionReader(d.manifest, saved.lineOffset, saved.lineSize)).Decode(&loaded)
	return loaded, err
}

func (d *outputDirectory) createFile(name string, write func(io.Writer) error) error {
	return identity.StreamSecretFile(filepath.Join(d.path, name), write)
}
