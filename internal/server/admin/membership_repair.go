package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory/restore"
)

const (
	repairPollInterval = 200 * time.Millisecond
	// repairProgressTimeout is how long WaitForRepair waits for the next range.
	repairProgressTimeout = 15 * time.Second
)

// ListRepairs returns the status of each range that was ever restored or recovered.
func (c *Client) ListRepairs(ctx context.Context) ([]restore.RepairStatus, error) {
	return fetchJSON[[]restore.RepairStatus](ctx, c, repairsPath)
}

// WaitForRepair waits until the servers have repaired the ranges, and adds their corrections to the report. They need
// every range for that, so a timeout goes into the report.
func (a *AccessCorrector) WaitForRepair(ctx context.Context, rangeIDs []wire.RangeID) {
	var deadline time.Time
	for lowestCount := math.MaxInt; ; {
		repairs, err := a.client.ListRepairs(ctx)
		repairedCount := 0
		for _, repair := range repairs {
			if slices.Contains(rangeIDs, repair.Range) {
				if a.addCorrections(repair.Corrections...); repair.IsRepaired {
					repairedCount++
				}
			}
		}
		pendingCount := len(rangeIDs) - repairedCount
		if pendingCount == 0 {
			// The servers have read every source.
			a.repairErr, a.auditErr, a.handsetErr = nil, nil, nil
			return
		} else if pendingCount < lowestCount {
			lowestCount, deadline = pendingCount, time.Now().Add(repairProgressTimeout)
		}
		a.repairErr = cmp.Or(err, fmt.Errorf("%d of %d ranges are not repaired yet", pendingCount, len(rangeIDs)))
		a.client.ReportProgress("repaired", repairedCount, len(rangeIDs), "ranges")
		select {
		case <-ctx.Done():
			return
		case <-time.After(repairPollInterval):
		}
		if time.Now().After(deadline) {
			return
		}
	}
}
