package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/server/admin"
)

// RestoreOptions restricts and permits a restore.
type RestoreOptions struct {
	// Ranges lists the ranges to restore. Empty means all.
	Ranges []wire.RangeID
	// Overwrites permits the replacement of ranges that hold groups or handsets.
	Overwrites bool
}

// Restore replaces the state of the ranges. It adds the backup's audit entries to those present.
// Each range starts a new generation, whose tokens exceed
// those granted after the backup was made.
func (b *Backup) Restore(ctx context.Context, client *admin.Client, options RestoreOptions) error {
	if len(options.Ranges) == 0 {
		options.Ranges = b.listRanges()
	}
	if err := b.checkTarget(ctx, client, options); err != nil {
		return err
	}
	err := forEachRange(ctx, options.Ranges, func(ctx context.Context, rangeID wire.RangeID) error {
		return client.ImportRange(ctx, rangeID, b.snapshots[rangeID])
	})
	for index := 0; err == nil && index < len(b.auditPages); index++ {
		err = client.ImportAudit(ctx, b.auditPages[index])
	}
	if err != nil {
		return fmt.Errorf("the restore is incomplete; repeat it with --overwrite: %w", err)
	}
	return nil
}

func (b *Backup) checkTarget(ctx context.Context, client *admin.Client, options RestoreOptions) error {
	status, err := client.GetStatus(ctx)
	switch {
	case err != nil:
		return err
	case int(slices.Max(options.Ranges)) >= b.RangeCount:
		return fmt.Errorf("range %d is not in the backup, which has ranges 0 to %d", slices.Max(options.Ranges), b.RangeCount-1)
	case status.RangeCount != b.RangeCount:
		return fmt.Errorf("the overlay has %d ranges; initialize it with --ranges %d for this backup", status.RangeCount, b.RangeCount)
	case status.OverlayID != b.OverlayID && !options.Overwrites:
		return errors.New("the backup is of another overlay; initialize with --authority and its CA key, or pass --overwrite and enroll every handset again")
	case status.Time.Before(b.CreatedAt):
		return fmt.Errorf("the clock of %s reads %s, before the backup's time %s; new tokens derive from it, so correct it first",
			status.ReportedBy, status.Time.Format(time.RFC3339), b.CreatedAt.Format(time.RFC3339))
	case options.Overwrites:
		return nil
	default:
		return b.checkRangesAreEmpty(ctx, client, options.Ranges)
	}
}

func (b *Backup) checkRangesAreEmpty(ctx context.Context, client *admin.Client, ranges []wire.RangeID) error {
	groups, groupErr := client.ListGroups(ctx)
	handsets, handsetErr := client.ListHandsets(ctx)
	if err := errors.Join(groupErr, handsetErr); err != nil {
		return err
	}
	occupants := map[wire.RangeID]string{}
	for _, handset := range handsets {
		occupants[wire.HandsetID(handset.Name).Range(b.RangeCount)] = fmt.Sprintf("handset %q", handset.Name)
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
