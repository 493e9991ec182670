package export

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/media/recording"
)

const (
	// IndexName is the file that lists an export.
	IndexName = "index.csv"
	// MaxRecordingCount bounds one export, whose list is held in memory.
	MaxRecordingCount = 100_000

	timeLayout = "2006-01-02T15:04:05.000Z"
)

var indexColumns = []string{
	"file", "started_at", "duration_ms", "group", "talker", "token", "priority",
	"frame_count", "missing_frame_count", "is_complete", "format", "frame_sizes", "error",
}

// Source is a cluster's recordings.
type Source interface {
	Search(query recording.Query) (recording.Page, error)
	Fetch(group string, token uint64) (recording.Recording, error)
}

// Selection is the list of an export.
type Selection struct {
	// Entries is ordered oldest first.
	Entries []recording.Entry
	// UnreachableServers did not answer some search. If there are two or more, Entries may be incomplete.
	UnreachableServers []string
}

// Select returns every recording that matches query.
func Select(source Source, query recording.Query) (selection Selection, err error) {
	for query.Limit, query.Cursor = recording.MaxSearchLimit, ""; ; {
		page, err := source.Search(query)
		if err != nil {
			return Selection{}, err
		}
		if selection.Entries = append(selection.Entries, page.Recordings...); len(selection.Entries) > MaxRecordingCount {
			message := fmt.Sprintf("more than %d recordings match; export a shorter period", MaxRecordingCount)
			return Selection{}, &directory.Error{Code: directory.CodeInvalid, Message: message}
		}
		unreachable := slices.Concat(selection.UnreachableServers, page.UnreachableServers)
		selection.UnreachableServers = slices.Compact(slices.Sorted(slices.Values(unreachable)))
		if query.Cursor = page.NextCursor; query.Cursor == "" {
			slices.Reverse(selection.Entries)
			return selection, nil
		}
	}
}

// Write passes a file for each selected recording, and then the index, to writeFile. A recording that
// cannot be fetched has its error in the index, and counts in failureCount.
func (s Selection) Write(source Source, writeFile func(name string, data []byte) error) (failureCount int, err error) {
	rows, usedNames := [][]string{indexColumns}, map[string]bool{}
	for _, entry := range s.Entries {
		fetched, err := source.Fetch(entry.Group, entry.Token)
		if err != nil {
			failureCount++
			rows = append(rows, formatRow("", entry, "", "", "not exported: "+err.Error()))
			continue
		}
		file := Encode(fetched)
		// Two names can be equal after sanitizing, or on a file system that ignores case.
		if usedNames[strings.ToLower(file.Name)] {
			file.Name = fmt.Sprintf("%d_%s", len(rows), file.Name)
		}
		usedNames[strings.ToLower(file.Name)] = true
		if err := writeFile(file.Name, file.Data); err != nil {
			return failureCount, err
		}
		if file.IsOpus {
			rows = append(rows, formatRow(file.Name, fetched.Entry, "opus", "", ""))
		} else {
			rows = append(rows, formatRow(file.Name, fetched.Entry, "raw", formatFrameSizes(fetched.Frames), ""))
		}
	}
	if len(s.UnreachableServers) > 1 {
		failureCount++
		notice := make([]string, len(indexColumns))
		names := strings.Join(s.UnreachableServers, " ")
		notice[len(notice)-1] = "recordings may be absent, because these servers did not answer: " + names
		rows = append(rows, notice)
	}
	var index bytes.Buffer
	if err := csv.NewWriter(&index).WriteAll(rows); err != nil {
		return failureCount, err
	}
	return failureCount, writeFile(IndexName, index.Bytes())
}

// formatRow needs no escaping against formulas: the directory's names start with a letter or a digit.
func formatRow(fileName string, entry recording.Entry, format, frameSizes, failure string) []string {
	return []string{
		fileName, entry.StartedAt.UTC().Format(timeLayout), fmt.Sprint(int64(entry.FrameCount) * wire.FrameDuration.Milliseconds()),
		entry.Group, entry.Talker, fmt.Sprint(entry.Token), strconv.Itoa(entry.Priority),
		strconv.Itoa(entry.FrameCount), strconv.Itoa(entry.MissingFrameCount), strconv.FormatBool(entry.IsComplete),
		format, frameSizes, failure,
	}
}

// formatFrameSizes describes the frames of a raw file as runs, such as "250x60 3xmissing".
func formatFrameSizes(frames [][]byte) string {
	formatSize := func(payload []byte) string {
		if payload == nil {
			return "missing"
		}
		return strconv.Itoa(len(payload))
	}
	var runs []string
	for start, end := 0, 0; start < len(frames); start = end {
		size := formatSize(frames[start])
		for end < len(frames) && formatSize(frames[end]) == size {
			end++
		}
		runs = append(runs, fmt.Sprintf("%dx%s", end-start, size))
	}
	return strings.Join(runs, " ")
}
