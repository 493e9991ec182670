package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

// MaxBatchSize is the most changes in one request. It bounds how long a batch occupies the event
// loop, which also forwards frames.
const MaxBatchSize = 1000

// maxBatchRetries is how often a client repeats the unanswered changes of a batch.
const maxBatchRetries = 3

// ChangeResult is the result of one change of a batch.
type ChangeResult struct {
	// EnrollmentCode is shown only here: the servers store its hash.
	EnrollmentCode string         `json:"enrollment_code,omitempty"`
	CodeExpiresAt  time.Time      `json:"code_expires_at,omitzero"`
	Failure        *httpapi.Error `json:"failure,omitempty"`
	// UnconfirmedFallbackGroups is that of directory.Outcome.
	UnconfirmedFallbackGroups []string `json:"unconfirmed_fallback_groups,omitempty"`
}

// FindFailure returns the first failure among results, or nil.
func FindFailure(results []ChangeResult) error {
	for _, result := range results {
		if result.Failure != nil {
			return result.Failure
		}
	}
	return nil
}

// submitFunc is directoryservice.Service.ChangeGroups or ChangeHandsets.
type submitFunc[Change any] func(actor string, changes []Change, done func([]directory.Outcome))

func checkBatchSize(changeCount int) error {
	if changeCount > MaxBatchSize {
		return httpapi.NewError(http.StatusBadRequest, "batch has %d changes, the limit is %d",
			changeCount, MaxBatchSize)
	}
	return nil
}

func applyChanges[Change any](r *request, submit submitFunc[Change], changes []Change) ([]ChangeResult, error) {
	if err := checkBatchSize(len(changes)); err != nil {
		return nil, err
	}
	outcomes, err := awaitValue(r, func(done func([]directory.Outcome)) { submit(r.caller.Name, changes, done) })
	results := make([]ChangeResult, len(outcomes))
	for index, outcome := range outcomes {
		results[index] = newChangeResult(outcome)
	}
	return results, err
}

func (r ChangeResult) isUnanswered() bool { return r.Failure != nil && !httpapi.IsRefusal(r.Failure) }

func newChangeResult(outcome directory.Outcome) ChangeResult {
	result := ChangeResult{
		EnrollmentCode: outcome.EnrollmentCode, CodeExpiresAt: outcome.CodeExpiresAt,
		UnconfirmedFallbackGroups: outcome.UnconfirmedFallbackGroups,
	}
	if outcome.Err != nil {
		result.Failure = convertError(outcome.Err)
	}
	return result
}

// takeResult converts the results of a batch of one change.
func takeResult(results []ChangeResult, err error) (ChangeResult, error) {
	if err != nil {
		return ChangeResult{}, err
	}
	return results[0], FindFailure(results)
}

// postChanges sends a batch, and repeats up to retryCount times the changes whose range did not
// answer. The server's own timeout spaces the attempts.
func postChanges[Change any](
	ctx context.Context, c *Client, path string, changes []Change, retryCount int,
) ([]ChangeResult, error) {
	ctx = httpapi.WithOperationID(ctx)
	results, err := callPreparedForResult[[]ChangeResult](ctx, c, http.MethodPost, path, changes)
	if err != nil {
		return nil, err
	}
	if len(results) != len(changes) {
		return nil, fmt.Errorf("%s returned %d results for %d changes", path, len(results), len(changes))
	}
	var unanswered []Change
	var unansweredIndexes []int
	for index, result := range results {
		if result.isUnanswered() {
			unanswered, unansweredIndexes = append(unanswered, changes[index]), append(unansweredIndexes, index)
		}
	}
	isUncertain := func(index int) bool { return !httpapi.HasOutdatedBase(results[index].Failure) }
	if len(unanswered) > 0 && retryCount > 0 {
		if !slices.ContainsFunc(unansweredIndexes, isUncertain) {
			getHeldBase(ctx, http.MethodPost, path).renew()
		}
		// If the retry fails as a whole, the first failures stand, and so do the issued codes.
		retried, _ := postChanges(ctx, c, path, unanswered, retryCount-1)
		for index, result := range retried {
			results[unansweredIndexes[index]] = result
		}
	}
	return results, nil
}
