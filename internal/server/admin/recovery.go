package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/drain"
)

// recoveryConcurrency overlaps the timeouts with which each range proves that it has no majority.
const recoveryConcurrency = maxAdminRequests * 3 / 4

// Recovery describes the forced recovery of all ranges that have no majority.
type Recovery struct {
	IsApplied bool `json:"is_applied"`
	// Lost names the servers whose replicas are abandoned.
	Lost   []string `json:"lost"`
	Groups []string `json:"groups"`
	// Ranges starts with those that have no survivor.
	Ranges []drain.RangeRecovery `json:"ranges"`
	AccessReport
}

// PlanRecovery finds the ranges without a majority. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context) (Recovery, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return Recovery{}, err
	}
	plan := Recovery{Groups: status.GroupsWithoutMajority}
	for _, unavailable := range status.WithoutMajority {
		plan.Ranges = append(plan.Ranges, drain.RangeRecovery{ID: unavailable.ID})
	}
	if plan, err = c.requestRecovery(ctx, http.MethodGet, plan); err != nil {
		return plan, err
	}
	return plan, c.checkStopped(ctx, status, plan.Lost)
}

// ApplyRecovery executes plan, provided that confirmedLost includes every server of plan.Lost.
// It then waits until the rebuilt ranges have repeated the removals of members that they lack.
func (c *Client) ApplyRecovery(ctx context.Context, plan Recovery, confirmedLost []string) (Recovery, error) {
	for _, name := range plan.Lost {
		if !slices.Contains(confirmedLost, name) {
			return plan, fmt.Errorf("nothing was changed: the recovery also abandons the replicas of %s, which is not confirmed as lost", name)
		}
	}
	plan.IsApplied = true
	if len(plan.Ranges) == 0 {
		return plan, nil
	}
	recovery, err := c.requestRecovery(ctx, http.MethodPost, plan)
	corrector := c.newAccessCorrector()
	var rangeIDs []wire.RangeID
	for _, recovered := range recovery.Ranges {
		rangeIDs = append(rangeIDs, recovered.ID)
	}
	corrector.WaitForRepair(ctx, rangeIDs)
	recovery.AccessReport = corrector.GetReport()
	return recovery, err
}

// requestRecovery replaces recovery.Ranges with the server's answers, omitting the available ranges.
func (c *Client) requestRecovery(ctx context.Context, method string, recovery Recovery) (Recovery, error) {
	results := make([]*drain.RangeRecovery, len(recovery.Ranges))
	var group errgroup.Group
	group.SetLimit(recoveryConcurrency)
	for index, planned := range recovery.Ranges {
		group.Go(func() error {
			err := c.Call(ctx, method, formatRangePath(planned.ID, "recovery"), nil, &results[index])
			if err != nil && httpapi.GetStatus(err) != http.StatusConflict {
				return fmt.Errorf("range %d: %w", planned.ID, err)
			}
			return nil
		})
	}
	err := group.Wait()
	recovery.Ranges, recovery.Lost = nil, nil
	for _, result := range results {
		if result != nil {
			recovery.Ranges, recovery.Lost = append(recovery.Ranges, *result), append(recovery.Lost, result.Lost...)
		}
	}
	slices.SortStableFunc(recovery.Ranges, func(left, right drain.RangeRecovery) int {
		return cmp.Compare(left.Survivor, right.Survivor)
	})
	slices.Sort(recovery.Lost)
	recovery.Lost = slices.Compact(recovery.Lost)
	return recovery, err
}
