package export

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
)

// fetchConcurrency is how many requests an export has in progress.
const fetchConcurrency = 16

// An export waits for the reports about a recent burst. Beyond maxReportDelay the burst's date is in the future.
const maxReportDelay = 30 * time.Second

// These values of item.Failure describe a limit of the servers' data, and fail no export.
const (
	noAudioNotice         = "not exported: none of its audio has reached the servers; a later export adds what its talker uploads"
	expiredAudioNotice    = "not exported: it expired during the export"
	expiredAudienceNotice = "who heard it is not exported: it expired during the export"
)

// inProgressFailure is that of a burst which an export could not wait for.
const inProgressFailure = "not exported: it was still in progress"

// item is what an export knows of one recording.
type item struct {
	query.Entry
	// File is empty unless the audio has been written.
	File       string `json:"file"`
	SHA256     string `json:"sha256"`
	FrameSizes string `json:"frame_sizes,omitempty"`
	// Failure says what the latest attempt could not export.
	Failure string `json:"error,omitempty"`

	// baseName is File without its extension.
	baseName string
}

// hasFailed reports whether a repetition may export more of i.
func (i *item) hasFailed() bool {
	return !slices.Contains([]string{"", noAudioNotice, expiredAudioNotice, expiredAudienceNotice}, i.Failure)
}

// isExpiryError reports whether err says that the servers no longer have i, at the end of its retention.
func (i *item) isExpiryError(err error) bool {
	return getStatus(err) == http.StatusNotFound && time.Until(i.ExpiresAt) < maxClockOffset
}

// getStatus returns the HTTP status of a refusal of Source, which may run within a server, or zero.
func getStatus(err error) int {
	if refusal, isRefusal := errors.AsType[*apierror.Error](err); isRefusal {
		return map[apierror.Code]int{
			apierror.CodeInvalid: http.StatusBadRequest, apierror.CodeNotFound: http.StatusNotFound,
		}[refusal.Code]
	}
	return httpapi.GetStatus(err)
}

func countPresentFrames(entry query.Entry) int { return entry.FrameCount - entry.MissingFrameCount }

// isSameBurst tolerates the start times of the copies of a burst from protocol version 1, which differ.
func isSameBurst(a, b query.Entry) bool {
	return a.Group == b.Group && a.Token == b.Token && a.Talker == b.Talker && a.StartedAt.Sub(b.StartedAt).Abs() < time.Second
}

// audience is who heard one recording, as the servers knew at CheckedAt.
type audience struct {
	CheckedAt  time.Time          `json:"checked_at,omitzero"`
	Deliveries []receipt.Delivery `json:"deliveries,omitempty"`
}

// isPartial reports whether members that reported nothing may be absent.
func (a audience) isPartial() bool {
	return len(a.Deliveries) > 0 && a.Deliveries[0].IsMembershipUnknown
}

// mayLackReports reports whether a member's answer may differ once all stores answer.
func (a audience) mayLackReports(isOrder bool) bool {
	return slices.ContainsFunc(a.Deliveries, func(delivery receipt.Delivery) bool {
		return delivery.MayLackReports && (isOrder || !hasHeard(delivery))
	})
}

// createFunc adds a file, whose content write supplies, to an export.
type createFunc func(name string, write func(io.Writer) error) error

func (create createFunc) writeFile(name string, data []byte) error {
	return create(name, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// assignNames gives each item a base name of its own. Two can be equal after sanitizing, or on a file system that
// ignores case.
func assignNames(items []*item) {
	isUsed := map[string]bool{}
	for _, item := range items {
		item.baseName = strings.TrimSuffix(item.File, path.Ext(item.File))
		isUsed[strings.ToLower(item.baseName)] = true
	}
	for _, item := range items {
		if item.baseName != "" {
			continue
		}
		item.baseName = formatBaseName(item.Entry)
		for number := 2; isUsed[strings.ToLower(item.baseName)]; number++ {
			item.baseName = fmt.Sprintf("%d_%s", number, formatBaseName(item.Entry))
		}
		isUsed[strings.ToLower(item.baseName)] = true
	}
}

// fetchAudio writes the item's file, unless the servers have fewer than minFrameCount frames. It returns only an error
// of create, and keeps one of source in Failure.
func (i *item) fetchAudio(source Source, create createFunc, minFrameCount int) error {
	fetched, err := source.Fetch(i.Group, i.Token)
	switch {
	case getStatus(err) == http.StatusNotFound && countPresentFrames(i.Entry) == 0:
		i.Failure = noAudioNotice
	case i.isExpiryError(err):
		i.Failure = expiredAudioNotice
	case err != nil:
		i.Failure = "not exported: " + err.Error()
	case !isSameBurst(i.Entry, fetched.Entry):
		i.Failure = "not exported: the servers returned another burst with its token"
	case countPresentFrames(fetched.Entry) < minFrameCount:
		i.Failure = "not updated: the servers returned fewer frames than its file has"
	}
	if i.Failure != "" {
		return nil
	}
	fetched.StartedAt = i.StartedAt
	file := Encode(fetched)
	i.Entry, i.File = fetched.Entry, i.baseName+path.Ext(file.Name)
	i.SHA256, i.FrameSizes = computeChecksum(file.Data), ""
	if !file.IsOpus {
		i.FrameSizes = formatFrameSizes(fetched.Frames)
	}
	return create.writeFile(i.File, file.Data)
}

func computeChecksum(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// fetchDueDeliveries returns the answers about i once the reports of the handsets with coverage are due.
func (i *item) fetchDueDeliveries(ctx context.Context, source Source) ([]receipt.Delivery, error) {
	deliveries, err := source.FetchDeliveries(i.Group, i.Token)
	var delay time.Duration
	for _, delivery := range deliveries {
		delay = max(delay, time.Duration(delivery.ReportsDueInMs)*time.Millisecond)
	}
	if err != nil || delay == 0 || delay > maxReportDelay {
		return deliveries, err
	}
	if !clock.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	return source.FetchDeliveries(i.Group, i.Token)
}

// fetchAudience returns the zero value after an error, which it keeps in Failure.
func (i *item) fetchAudience(ctx context.Context, source Source) audience {
	deliveries, err := i.fetchDueDeliveries(ctx, source)
	if err != nil {
		if i.Failure = "who heard it is not exported: " + err.Error(); i.isExpiryError(err) {
			i.Failure = expiredAudienceNotice
		}
		return audience{}
	}
	fetched := audience{time.Now().UTC(), deliveries}
	if fetched.isPartial() {
		i.Failure = "who heard it is incomplete: the servers do not know the members at that time"
	} else if fetched.mayLackReports(i.IsOrder) {
		i.Failure = "who heard it is incomplete: the servers that may store the reports did not answer"
	}
	return fetched
}

// visitConcurrently calls visit with each index below count, until one call fails or ctx ends.
func visitConcurrently(ctx context.Context, count int, visit func(index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(fetchConcurrency)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return visit(index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// WriteZIP streams the recordings and their tables. After an error the archive lacks its central directory, so it
// does not open.
func (s Selection) WriteZIP(ctx context.Context, source Source, output io.Writer) error {
	s = s.waitForBursts(ctx, source)
	archive := zip.NewWriter(output)
	var mutex sync.Mutex
	create := func(name string, write func(io.Writer) error) error {
		mutex.Lock()
		defer mutex.Unlock()
		file, err := archive.CreateHeader(&zip.FileHeader{Name: name, Modified: time.Now()})
		if err != nil {
			return err
		}
		return write(file)
	}
	var items []*item
	for _, entry := range s.Entries {
		items = append(items, &item{Entry: entry})
	}
	assignNames(items)
	err := visitConcurrently(ctx, len(items), func(index int) error { return items[index].fetchAudio(source, create, 0) })
	for _, entry := range s.inProgress {
		items = append(items, &item{Entry: entry, Failure: inProgressFailure})
	}
	if err == nil {
		loadAudience := func(item *item) (audience, error) { return item.fetchAudience(ctx, source), nil }
		err = writeTables(ctx, items, s.listExportsWithExpiry(source, nil), loadAudience, create)
	}
	if err != nil {
		return err
	}
	return archive.Close()
}
