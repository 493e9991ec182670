package export

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringtalk/internal/base/csvtable"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/recording/receipt"
)

// The files of an export besides the audio.
const (
	IndexName     = "index.csv"
	heardName     = "heard.csv"
	checksumsName = "SHA256SUMS"
)

var (
	indexColumns = []string{
		"file", "started_at", "duration_ms", "group", "talker", "token", "priority", "frame_count",
		"missing_frame_count", "is_complete", "format", "frame_sizes", "error", "talker_display_name", "sha256",
		"is_order", "captured_at",
	}
	heardColumns = []string{
		"file", "group", "token", "handset", "display_name", "outcome", "played_frame_count", "frame_count",
		"is_replayed", "explanation", "since", "checked_at", "acknowledged_at", "read_back_at", "read_back_token",
		"may_change",
	}
)

type loadAudienceFunc func(*item) (audience, error)

// writeTables writes heard.csv, the index and the checksums.
func writeTables(
	ctx context.Context, items []*item, exports []incompleteExport, loadAudience loadAudienceFunc, create createFunc,
) error {
	written := slices.DeleteFunc(slices.Clone(items), func(item *item) bool { return item.File == "" })
	var checksums []byte
	for _, item := range written {
		checksums = fmt.Appendf(checksums, "%s  %s\n", item.SHA256, item.File)
	}
	writeTable := func(name string, columns []string, writeRows func(io.Writer) error) error {
		return create(name, func(file io.Writer) error {
			digest := sha256.New()
			output := io.MultiWriter(file, digest)
			_, err := io.WriteString(output, csvtable.FormatHeader(columns))
			err = errors.Join(err, writeRows(output))
			checksums = fmt.Appendf(checksums, "%x  %s\n", digest.Sum(nil), name)
			return err
		})
	}
	writeHeard := func(table io.Writer) error { return writeHeardRows(ctx, table, written, loadAudience) }
	if err := writeTable(heardName, heardColumns, writeHeard); err != nil {
		return err
	}
	writeIndex := func(table io.Writer) error { return csvtable.WriteRows(table, listIndexRows(items, exports)) }
	if err := writeTable(IndexName, indexColumns, writeIndex); err != nil {
		return err
	}
	return create.writeFile(checksumsName, checksums)
}

// writeHeardRows holds only a few audiences in memory, since each may have a row for 100,000 members.
func writeHeardRows(ctx context.Context, table io.Writer, items []*item, loadAudience loadAudienceFunc) error {
	for chunk := range slices.Chunk(items, fetchConcurrency) {
		rows := make([][][]string, len(chunk))
		err := visitConcurrently(ctx, len(chunk), func(index int) error {
			loaded, err := loadAudience(chunk[index])
			rows[index] = loaded.formatRows(chunk[index])
			return err
		})
		if err := errors.Join(err, csvtable.WriteRows(table, slices.Concat(rows...))); err != nil {
			return err
		}
	}
	return nil
}

func (a audience) formatRows(item *item) (rows [][]string) {
	if a.isPartial() {
		others := receipt.Delivery{Outcome: receipt.OutcomeUnknown, Explanation: "The other members are not known."}
		a.Deliveries = append(a.Deliveries, others)
	}
	for _, delivery := range a.Deliveries {
		var readBackToken string
		if delivery.ReadBackToken != 0 {
			readBackToken = fmt.Sprint(delivery.ReadBackToken)
		}
		rows = append(rows, []string{
			item.File, item.Group, fmt.Sprint(item.Token),
			delivery.Handset, delivery.DisplayName, string(delivery.Outcome),
			strconv.Itoa(delivery.PlayedFrameCount),
			strconv.Itoa(delivery.FrameCount), strconv.FormatBool(delivery.IsReplayed),
			delivery.Explanation, formatTime(delivery.Since), formatTime(a.CheckedAt),
			formatTime(delivery.AcknowledgedAt), formatTime(delivery.ReadBackAt), readBackToken,
			strconv.FormatBool(delivery.MayChange || delivery.Outcome == receipt.OutcomeUnknown),
		})
	}
	return rows
}

func listIndexRows(items []*item, exports []incompleteExport) (rows [][]string) {
	for _, item := range items {
		rows = append(rows, []string{
			item.File, formatTime(item.StartedAt),
			fmt.Sprint(int64(item.FrameCount) * wire.FrameDuration.Milliseconds()),
			item.Group, item.Talker, fmt.Sprint(item.Token), strconv.Itoa(item.Priority),
			strconv.Itoa(item.FrameCount), strconv.Itoa(item.MissingFrameCount), strconv.FormatBool(item.IsComplete),
			strings.TrimPrefix(path.Ext(item.File), "."),
			item.FrameSizes, item.Failure, item.TalkerDisplayName, item.SHA256, strconv.FormatBool(item.IsOrder),
			formatTime(item.CapturedAt),
		})
	}
	for _, export := range exports {
		if export.SearchFailure == "" {
			continue
		}
		notice := make([]string, len(indexColumns))
		notice[slices.Index(indexColumns, "error")] = fmt.Sprintf("%s (%s)", export.SearchFailure, export.Filter.formatConditions())
		rows = append(rows, notice)
	}
	return rows
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format("2006-01-02T15:04:05.000Z")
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
