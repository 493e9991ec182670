package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/drain"
	"ringtalk/internal/server/status"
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
	// Removed names the servers that RemoveLostServers has removed.
	Removed []string `json:"removed,omitempty"`
	AccessReport

	// servers is the cluster at the time of the plan.
	servers []status.Server
}

// PlanRecovery finds the ranges without a majority. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context) (Recovery, error) {
	var cluster status.Cluster
	var listRunning func() []string
	startProbes := func() {
		names, servers := make(chan []string, 1), cluster.Servers
		go func() { names <- c.listRunning(ctx, servers) }()
		listRunning = func() []string { return <-names }
	}
	// The probes share their timeout with the wait for a complete view.
	err := c.GetHedged(ctx, statusPath, &cluster, httpapi.Hedge{OnPartialView: startProbes})
	if err != nil || len(cluster.WithoutMajority) == 0 {
		return Recovery{Groups: cluster.GroupsWithoutMajority}, err
	}
	if listRunning == nil || cluster.PartialView == "" {
		startProbes()
	}
	plan := Recovery{Groups: cluster.GroupsWithoutMajority, servers: cluster.Servers}
	for _, unavailable := range cluster.WithoutMajority {
		plan.Ranges = append(plan.Ranges, drain.RangeRecovery{ID: unavailable.ID})
	}
	plan, err = c.requestRecovery(ctx, http.MethodGet, plan)
	for _, name := range listRunning() {
		if err == nil && slices.Contains(plan.Lost, name) {
			err = httpapi.NewError(http.StatusConflict,
				"nothing was changed: server %s is running, but %s does not reach it; repair the network, or stop %[1]s",
				name, cluster.ReportedBy)
		}
	}
	return plan, cmp.Or(err, ctx.Err())
}

// isConfirmed reports whether confirmedLost has the server's name, or that of its host or site.
func (r Recovery) isConfirmed(name string, confirmedLost []string) bool {
	return slices.Contains(confirmedLost, name) || slices.ContainsFunc(r.servers, func(server status.Server) bool {
		host := cmp.Or(overlay.ParseHostName(name), name)
		return server.Name == name && (slices.Contains(confirmedLost, server.Site) || slices.Contains(confirmedLost, host))
	})
}

// RemoveLostServers removes the servers of confirmedLost that did not answer when recovery was planned.
func (c *Client) RemoveLostServers(ctx context.Context, recovery Recovery, confirmedLost []string) (Recovery, error) {
	var group errgroup.Group
	group.SetLimit(recoveryConcurrency)
	var removed []string
	for _, server := range recovery.servers {
		if !server.IsReachable && recovery.isConfirmed(server.Name, confirmedLost) {
			removed = append(removed, server.Name)
			group.Go(func() error {
				_, err := c.RemoveServer(ctx, server.Name, false)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return recovery, fmt.Errorf("the ranges are rebuilt, but a server was not removed: %w", err)
	}
	recovery.Removed = slices.Sorted(slices.Values(removed))
	return recovery, nil
}

// ApplyRecovery executes plan, provided that confirmedLost includes every server of plan.Lost, or its site.
// It then waits until the rebuilt ranges have repeated the removals of members that they lack.
func (c *Client) ApplyRecovery(ctx context.Context, plan Recovery, confirmedLost []string) (Recovery, error) {
	for _, name := range plan.Lost {
		if !plan.isConfirmed(name, confirmedLost) {
			return plan, fmt.Errorf("nothing was changed: the recovery also abandons the replicas of %s, which is not "+
				"confirmed as lost; it needs %s", name, status.FormatRecoveryCommand(plan.Lost))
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
