// Package backup writes the replicated state of an overlay to one file, and restores it.
//
// The file is a ZIP archive with manifest.json, one snapshot per range and the audit log in pages.
// Each snapshot is
// linearizable; different ranges are read at slightly different times.
package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/server/admin"
)

const (
	// formatVersion 1 has no audit pages: its snapshots hold the audit log.
	formatVersion = 2
	manifestName  = "manifest.json"
	concurrency   = 16
	// maxContentSize bounds the decompressed size of a file, in bytes.
	maxContentSize = 4 << 30
	// maxAuditPageBytes bounds the details in an audit page, which is restored in one request.
	maxAuditPageBytes = 2 << 20
)

// Manifest describes a backup.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	OverlayID     string    `json:"overlay_id"`
	RangeCount    int       `json:"range_count"`
	CreatedAt     time.Time `json:"created_at"`
	// AuditPageCount counts the files audit/N, each a JSON array of entries.
	AuditPageCount int `json:"audit_page_count"`
}

// Backup is the content of a file.
type Backup struct {
	Manifest
	snapshots  [][]byte
	auditPages [][]byte
}

// Create reads every range. It fails if one has no majority.
func Create(ctx context.Context, client *admin.Client) (*Backup, error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	backup := &Backup{
		Manifest:  Manifest{FormatVersion: formatVersion, OverlayID: status.OverlayID, RangeCount: status.RangeCount, CreatedAt: status.Time},
		snapshots: make([][]byte, status.RangeCount),
	}
	err = forEachRange(ctx, backup.listRanges(), func(ctx context.Context, rangeID wire.RangeID) (err error) {
		backup.snapshots[rangeID], err = client.ExportRange(ctx, rangeID)
		return err
	})
	if err != nil {
		return nil, err
	}
	return backup, client.VisitAudit(ctx, audit.Filter{}, backup.addAuditEntries)
}

func (b *Backup) addAuditEntries(entries []audit.Entry) error {
	for len(entries) > 0 {
		count := 0
		for byteCount := 0; count < len(entries) && byteCount < maxAuditPageBytes; count++ {
			byteCount += len(entries[count].Detail)
		}
		page, err := json.Marshal(entries[:count])
		if err != nil {
			return err
		}
		entries, b.auditPages, b.AuditPageCount = entries[count:], append(b.auditPages, page), b.AuditPageCount+1
	}
	return nil
}

func (b *Backup) listRanges() []wire.RangeID {
	ranges := make([]wire.RangeID, b.RangeCount)
	for index := range ranges {
		ranges[index] = wire.RangeID(index)
	}
	return ranges
}

func forEachRange(ctx context.Context, ranges []wire.RangeID, visit func(context.Context, wire.RangeID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, rangeID := range ranges {
		group.Go(func() error {
			if err := visit(ctx, rangeID); err != nil {
				return fmt.Errorf("range %d: %w", rangeID, err)
			}
			return nil
		})
	}
	return group.Wait()
}
