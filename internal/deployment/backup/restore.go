package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/server/status"
)

// maxRestoreBytesInFlight bounds the snapshots that a server may have to apply at once. A larger one is sent alone.
const maxRestoreBytesInFlight = 1 << 20

// auditRange is the range whose replicas hold the audit log. Every server holds the alarms.
const auditRange wire.RangeID = 0

// RestoreOptions restricts and permits a restore.
type RestoreOptions struct {
	// Ranges lists the ranges to restore. Empty means all.
	Ranges []wire.RangeID
	// Overwrites permits the replacement of ranges that hold groups or handsets.
	Overwrites bool
}

// Restore replaces the state of the ranges. It adds the backup's audit entries to those present if it restores
// their range, and its alarms if it restores all ranges.
// Each range starts a new generation, whose tokens exceed those granted after the backup was made.
// Later removals of members are repeated, as far as the servers know them.
func (b *Backup) Restore(
	ctx context.Context, client *admin.Client, options RestoreOptions,
) (admin.AccessReport, error) {
	if len(options.Ranges) == 0 {
		options.Ranges = b.listRanges()
	}
	options.Ranges = slices.Compact(slices.Sorted(slices.Values(options.Ranges)))
	status, err := client.GetStatus(ctx)
	if err == nil {
		err = b.checkTarget(ctx, client, status, options)
	}
	if err != nil {
		return admin.AccessReport{}, err
	}
	corrector := client.NewAccessCorrector(status, b.CreatedAt.Add(-restore.MaxClockDifference))
	corrector.LoadHistory(ctx, true)
	if len(options.Ranges) == b.RangeCount {
		err = b.restoreAlarms(ctx, client)
	}
	err = errors.Join(err, b.restoreRanges(ctx, client, options.Ranges, corrector))
	for index := 0; err == nil && slices.Contains(options.Ranges, auditRange) && index < b.AuditPageCount; index++ {
		var page []byte
		if page, err = b.readEntry(formatAuditPageName(index)); err == nil {
			err = client.ImportAudit(ctx, page)
			client.ReportProgress("restored", index+1, b.AuditPageCount, "pages of the audit log")
		}
	}
	if err != nil {
		err = fmt.Errorf("the restore is incomplete; repeat it with --overwrite: %w", err)
	} else {
		corrector.WaitForRepair(ctx, options.Ranges)
	}
	return corrector.GetReport(), err
}

// restoreRanges continues with one range at a time after a failure. On a slow link, concurrent uploads exceed the
// server's timeout for a body.
func (b *Backup) restoreRanges(
	ctx context.Context, client *admin.Client, ranges []wire.RangeID, corrector *admin.AccessCorrector,
) error {
	inFlight := semaphore.NewWeighted(maxRestoreBytesInFlight)
	var isSequential atomic.Bool
	return forEachRange(ctx, client, "restored", ranges, func(ctx context.Context, rangeID wire.RangeID) error {
		snapshot, err := b.readEntry(formatSnapshotName(rangeID))
		if err != nil {
			return err
		}
		importRange := func(weight int) error {
			if err := inFlight.Acquire(ctx, int64(weight)); err != nil {
				return err
			}
			defer inFlight.Release(int64(weight))
			corrected, err := corrector.CorrectSnapshot(snapshot)
			if err != nil {
				return err
			}
			return client.ImportRange(ctx, rangeID, corrected)
		}
		if len(snapshot) < maxRestoreBytesInFlight && !isSequential.Load() {
			if importRange(len(snapshot)) == nil {
				return nil
			}
			isSequential.Store(true)
		}
		return importRange(maxRestoreBytesInFlight)
	})
}

func (b *Backup) checkTarget(
	ctx context.Context, client *admin.Client, clusterStatus status.Cluster, options RestoreOptions,
) error {
	switch {
	case int(slices.Max(options.Ranges)) >= b.RangeCount:
		return fmt.Errorf("range %d is not in the backup, which has ranges 0 to %d", slices.Max(options.Ranges), b.RangeCount-1)
	case clusterStatus.RangeCount != b.RangeCount:
		return fmt.Errorf("the overlay has %d ranges; initialize it with --ranges %d for this backup",
			clusterStatus.RangeCount, b.RangeCount)
	case clusterStatus.OverlayID != b.OverlayID && !options.Overwrites:
		return errors.New("the backup is of another overlay; initialize with --authority and its CA key, or pass --overwrite and enroll every handset again")
	case clusterStatus.Time.Before(b.CreatedAt):
		return fmt.Errorf("the clock of %s reads %s, before the backup's time %s; new tokens derive from it, so correct it first",
			clusterStatus.ReportedBy, clusterStatus.Time.Format(time.RFC3339), b.CreatedAt.Format(time.RFC3339))
	case options.Overwrites:
		return b.checkOperators(ctx, client, options.Ranges)
	default:
		return b.checkRangesAreEmpty(ctx, client, options.Ranges)
	}
}

// checkOperators refuses a restore that would stop halfway, at the range of its own operator or of the first one.
func (b *Backup) checkOperators(ctx context.Context, client *admin.Client, ranges []wire.RangeID) error {
	for _, name := range slices.Compact([]string{client.GetName(), directory.FirstOperatorName}) {
		rangeID := wire.HandsetID(name).Range(b.RangeCount)
		if !slices.Contains(ranges, rangeID) {
			continue
		}
		exported, readErr := b.readEntry(formatSnapshotName(rangeID))
		current, exportErr := client.ExportRange(ctx, rangeID)
		if err := errors.Join(readErr, exportErr); err != nil {
			return fmt.Errorf("range %d: %w", rangeID, err)
		}
		if err := restore.CheckImport(client.GetName(), exported, current); err != nil {
			return err
		}
	}
	return nil
}

func (b *Backup) checkRangesAreEmpty(ctx context.Context, client *admin.Client, ranges []wire.RangeID) error {
	groups, groupErr := client.ListGroups(ctx)
	handsets, handsetErr := client.ListHandsets(ctx)
	if err := errors.Join(groupErr, handsetErr); err != nil {
		return err
	}
	occupants := map[wire.RangeID]string{}
	for _, handset := range handsets {
		if !handset.IsUndefined {
			occupants[wire.HandsetID(handset.Name).Range(b.RangeCount)] = fmt.Sprintf("handset %q", handset.Name)
		}
	}
	for _, group := range groups {
		occupants[wire.GroupID(group.Name).Range(b.RangeCount)] = fmt.Sprintf("group %q", group.Name)
	}
	for _, rangeID := range ranges {
		if occupant, isOccupied := occupants[rangeID]; isOccupied {
			return fmt.Errorf("range %d is not empty: it holds %s; pass --overwrite to replace it", rangeID, occupant)
		}
	}
	return nil
}
