// Package backup writes the replicated state of an overlay to one file, and restores it.
//
// The file is a ZIP archive with manifest.json, one snapshot per range and the audit log in pages.
// Each snapshot is linearizable; different ranges are read at slightly different times. Neither
// direction holds more than a few of them in memory.
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/replaced"
)

const (
	// formatVersion 1 has no audit pages: its snapshots hold the audit log.
	formatVersion = 2
	// maxConcurrentRanges bounds the ranges in transit.
	maxConcurrentRanges = 16
	// maxAuditPageBytes bounds the details in an audit page, which is restored in one request.
	maxAuditPageBytes = 2 << 20
)

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	OverlayID     string    `json:"overlay_id"`
	RangeCount    int       `json:"range_count"`
	CreatedAt     time.Time `json:"created_at"`
	// ReplacedAt is set if ranges have the state that a forced recovery replaced. It is the earliest of those recoveries.
	ReplacedAt time.Time `json:"replaced_at,omitzero"`
	// AuditPageCount counts the files audit/N, each a JSON array of entries.
	AuditPageCount int `json:"audit_page_count"`
	// AlarmCount counts the unacknowledged alarms. Unless it is zero, alarms.json has them.
	AlarmCount int `json:"alarm_count"`
	// OmittedFallbackGroups names the fallback groups. Their pinned ranges store nothing that a restore needs.
	OmittedFallbackGroups []string `json:"omitted_fallback_groups,omitempty"`
	// PartialViews says why ranges, audit entries or alarms may be missing. It is empty in a complete backup.
	PartialViews []string `json:"partial_views,omitempty"`
}

// Write reads every range and the audit log, and writes the file to output. It fails if a range has no majority.
// The caller must check Manifest.PartialViews.
func Write(ctx context.Context, client *admin.Client, output io.Writer) (Manifest, error) {
	return writeFile(ctx, client, output, false)
}

// WriteReplaced is Write with the replaced state of each range that has a conflict.
func WriteReplaced(ctx context.Context, client *admin.Client, output io.Writer) (Manifest, error) {
	return writeFile(ctx, client, output, true)
}

func writeFile(ctx context.Context, client *admin.Client, output io.Writer, selectsReplaced bool) (Manifest, error) {
	status, err := client.GetStatus(ctx)
	if err == nil && selectsReplaced && len(status.Conflicts) == 0 {
		err = errors.New("no reachable server has a replaced state")
	}
	if err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{
		FormatVersion: formatVersion, OverlayID: status.OverlayID,
		RangeCount: status.RangeCount, CreatedAt: status.Time,
	}
	for _, group := range status.FallbackGroups {
		manifest.OmittedFallbackGroups = append(manifest.OmittedFallbackGroups, group.Name)
	}
	conflicts := map[wire.RangeID]replaced.Conflict{}
	if selectsReplaced {
		for _, conflict := range status.ListLatestConflicts() {
			conflicts[conflict.Range] = conflict
			if manifest.ReplacedAt.IsZero() || conflict.RecoveredAt.Before(manifest.ReplacedAt) {
				manifest.ReplacedAt = conflict.RecoveredAt
			}
		}
	}
	for _, rangeID := range status.AwaitingRestore {
		if _, isReplaced := conflicts[rangeID]; !isReplaced {
			manifest.addPartialView("ranges await their restore")
		}
	}
	exportRange := func(ctx context.Context, rangeID wire.RangeID) ([]byte, error) {
		if conflict, isReplaced := conflicts[rangeID]; isReplaced {
			return client.ExportReplacedState(ctx, conflict)
		}
		return client.ExportRange(ctx, rangeID)
	}
	file := newFileWriter(output)
	ranges := manifest.listRanges()
	err = forEachRange(ctx, client, "saved", ranges, func(ctx context.Context, rangeID wire.RangeID) error {
		snapshot, err := exportRange(ctx, rangeID)
		if err != nil {
			return err
		}
		if len(snapshot) > replica.MaxImportSize {
			return fmt.Errorf("the snapshot has %d bytes, and a restore accepts %d; delete large groups of this range", len(snapshot), replica.MaxImportSize)
		}
		return file.addEntry(formatSnapshotName(rangeID), snapshot)
	})
	if err != nil {
		return manifest, err
	}
	var mutex sync.Mutex
	client = &admin.Client{OnProgress: client.OnProgress, Caller: client.WithPartialViewObserver(func(cause string) {
		mutex.Lock()
		defer mutex.Unlock()
		manifest.addPartialView(cause)
	})}
	var writeErr error
	err = client.ScanAudit(ctx, time.Time{}, func(entries []audit.Entry) error {
		writeErr = cmp.Or(writeErr, manifest.addAuditPages(file, entries))
		return writeErr
	})
	if err := cmp.Or(writeErr, ctx.Err()); err != nil {
		return manifest, err
	}
	if err != nil { // The ranges are worth a file without the rest.
		manifest.addPartialView("the audit log is incomplete: " + err.Error())
	}
	if err := manifest.addAlarms(ctx, client, file); err != nil {
		return manifest, err
	}
	return manifest, file.finish(manifest)
}

func (m *Manifest) addPartialView(cause string) {
	if !slices.Contains(m.PartialViews, cause) {
		m.PartialViews = append(m.PartialViews, cause)
	}
}

func (m *Manifest) addAuditPages(file *fileWriter, entries []audit.Entry) error {
	for len(entries) > 0 {
		count := 0
		for byteCount := 0; count < len(entries) && byteCount < maxAuditPageBytes; count++ {
			byteCount += len(entries[count].Detail)
		}
		page, err := json.Marshal(entries[:count])
		if err == nil {
			err = file.addEntry(formatAuditPageName(m.AuditPageCount), page)
		}
		if err != nil {
			return err
		}
		entries, m.AuditPageCount = entries[count:], m.AuditPageCount+1
	}
	return nil
}

func (m Manifest) listRanges() []wire.RangeID {
	ranges := make([]wire.RangeID, m.RangeCount)
	for index := range ranges {
		ranges[index] = wire.RangeID(index)
	}
	return ranges
}

// forEachRange visits ranges concurrently, and reports the progress with verb.
func forEachRange(
	ctx context.Context, client *admin.Client, verb string,
	ranges []wire.RangeID, visit func(context.Context, wire.RangeID) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRanges)
	var doneCount atomic.Int64
	for _, rangeID := range ranges {
		group.Go(func() error {
			if err := visit(ctx, rangeID); err != nil {
				return fmt.Errorf("range %d: %w", rangeID, err)
			}
			client.ReportProgress(verb, int(doneCount.Add(1)), len(ranges), "ranges")
			return nil
		})
	}
	return group.Wait()
}
