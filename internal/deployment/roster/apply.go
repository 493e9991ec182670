package roster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

// workerCount is how many batches are in progress at once. The servers pace them.
const workerCount = 4

// Apply makes the plan's changes in batches and appends the issued codes to codes after each. It
// stops at the first failure; a new plan from the same roster then has the remaining changes.
func (p Plan) Apply(ctx context.Context, client *admin.Client, codes CodeFile) error {
	if p.Summary.CodesIssued > 0 {
		// A file that cannot be written must be noticed before any code is issued.
		if err := codes.appendRecords(nil); err != nil {
			return err
		}
	}
	immediate, deferred := p.splitMoves()
	if err := immediate.applyChanges(ctx, client, codes); err != nil || len(deferred.Handsets)+len(deferred.Groups) == 0 {
		return err
	}
	if err := p.waitForAddedGroups(ctx, client); err != nil {
		return err
	}
	return deferred.applyChanges(ctx, client, codes)
}

func (p Plan) applyChanges(ctx context.Context, client *admin.Client, codes CodeFile) error {
	var appliedCount atomic.Int64
	countApplied := func(changeCount int) {
		client.ReportProgress("applied", int(appliedCount.Add(int64(changeCount))),
			len(p.Handsets)+len(p.Groups), "changes")
	}
	var codesMutex sync.Mutex
	handsetBatches := slices.Collect(slices.Chunk(p.Handsets, admin.MaxBatchSize))
	err := applyBatches(ctx, handsetBatches, countApplied, func(batch []directory.HandsetChange) error {
		// Cancellation waits for the response, which has the only copy of the batch's codes.
		results, err := client.ChangeHandsetsWithWholeProfiles(context.WithoutCancel(ctx), batch)
		if err != nil {
			return err
		}
		codesMutex.Lock()
		defer codesMutex.Unlock()
		return errors.Join(codes.appendCodes(batch, results), admin.FindFailure(results))
	})
	if err != nil {
		return err
	}
	groupBatches := admin.BatchGroupChanges(p.Groups)
	return applyBatches(ctx, groupBatches, countApplied, func(batch []directory.GroupChange) error {
		return client.PutGroups(ctx, batch)
	})
}

// applyBatches gives each worker consecutive batches. They are in ring order, so the workers use different ranges.
func applyBatches[Change any](
	ctx context.Context, batches [][]Change, countApplied func(int), apply func([]Change) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	for share := range slices.Chunk(batches, max((len(batches)+workerCount-1)/workerCount, 1)) {
		group.Go(func() error {
			for _, batch := range share {
				if err := errors.Join(apply(batch), ctx.Err()); err != nil {
					return err
				}
				countApplied(len(batch))
			}
			return nil
		})
	}
	return group.Wait()
}
