package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
	"ringtalk/internal/testing/workload"
)

const (
	// putBatchTimeout bounds one attempt at one request. All groups take hundreds of requests.
	putBatchTimeout = 10 * time.Second
	// A request is in progress per serversPerRequest servers, and at most maxRequestCount.
	serversPerRequest = 10
	maxRequestCount   = 24
)

// waitForServers waits until each founder has been ready, on whichever host it runs. Load on a ring that is still
// forming would prolong that.
func (h *host) waitForServers(ctx context.Context) error {
	h.logf("waiting until all servers are ready")
	return h.admin.WaitUntilReady(ctx, maxRequestCount)
}

// provisionGroups creates the standing and broadcast groups. The first is created last, so that its existence
// tells other hosts that all exist.
func (h *host) provisionGroups(ctx context.Context) error {
	groups := slices.DeleteFunc(slices.Clone(h.plan.Groups), func(group workload.Group) bool { return group.IsIncident })
	if len(h.plan.Calls) > 0 {
		err := h.admin.Call(ctx, putBatchTimeout, func(ctx context.Context, client *admin.Client) error {
			return client.SetCallPolicy(ctx, admin.CallSetting{Policy: directory.CallsWithAnyone})
		})
		if err != nil {
			return fmt.Errorf("permit private calls: %w", err)
		}
	}
	h.logf("creating %d groups", len(groups))
	if err := h.putGroups(ctx, groups[1:]...); err != nil {
		return err
	}
	return h.putGroups(ctx, groups[0])
}

func (h *host) waitForGroups(ctx context.Context) error {
	const pollInterval = time.Second
	h.logf("waiting for the first host to create the groups")
	for {
		// One attempt per interval, because every generator host polls.
		err := h.admin.CallOnce(ctx, pollInterval, func(ctx context.Context, client *admin.Client) error {
			_, err := client.GetGroup(ctx, h.plan.Groups[0].Name)
			return err
		})
		if err == nil {
			return nil
		}
		if !clock.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the groups were not created before the start time: %w", err)
		}
	}
}

func (h *host) putGroups(ctx context.Context, groups ...workload.Group) error {
	var changes []directory.GroupChange
	for _, group := range groups {
		change := directory.GroupChange{Name: group.Name, IsIncident: group.IsIncident}
		if group.IsBroadcast {
			change.IsBroadcast = new(true)
		}
		for _, member := range group.Members {
			change.Members = append(change.Members, directory.MemberSpec{Name: h.plan.Handsets[member.Handset].Name})
		}
		changes = append(changes, change)
	}
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(min(h.plan.Workload.Servers/serversPerRequest+1, maxRequestCount))
	for _, batch := range admin.BatchGroupChanges(changes) {
		requests.Go(func() error {
			err := h.admin.Call(ctx, putBatchTimeout, func(ctx context.Context, client *admin.Client) error {
				return client.PutGroups(ctx, batch)
			})
			if err != nil {
				return fmt.Errorf("create %s: %w", batch[0].Name, err)
			}
			return nil
		})
	}
	return requests.Wait()
}
