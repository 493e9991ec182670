package roster

import (
	"context"
	"errors"
	"slices"

	"ringtalk/internal/server/admin"
)

// Apply makes the plan's changes in batches and appends the issued codes to codes after each. It
// stops at the first failure; a new plan from the same roster then has the remaining changes.
func (p Plan) Apply(ctx context.Context, client *admin.Client, codes CodeFile, reportProgress func(appliedCount, totalCount int)) error {
	if p.Summary.CodesIssued > 0 {
		// A file that cannot be written must be noticed before any code is issued.
		if err := codes.appendRecords(nil); err != nil {
			return err
		}
	}
	appliedCount, totalCount := 0, len(p.Handsets)+len(p.Groups)
	for batch := range slices.Chunk(p.Handsets, admin.MaxBatchSize) {
		// Cancellation waits for the response, which has the only copy of the batch's codes.
		results, err := client.ChangeHandsets(context.WithoutCancel(ctx), batch)
		if err != nil {
			return err
		}
		if err := errors.Join(codes.appendCodes(batch, results), admin.FindFailure(results), ctx.Err()); err != nil {
			return err
		}
		appliedCount += len(batch)
		reportProgress(appliedCount, totalCount)
	}
	for batch := range slices.Chunk(p.Groups, admin.MaxBatchSize) {
		if err := client.PutGroups(ctx, batch); err != nil {
			return err
		}
		appliedCount += len(batch)
		reportProgress(appliedCount, totalCount)
	}
	return nil
}
