package httpapi

import (
	"context"
	"errors"
	"sync"
)

// ReasonOutdatedBase is the Reason of a commit that might have undone a change since its preparation. The client may
// prepare the request again only if no other attempt can have applied it.
const ReasonOutdatedBase = "outdated_base"

// ReasonPartlyOutdated is ReasonOutdatedBase for a commit of which a part has applied.
const ReasonPartlyOutdated = "partly_outdated"

type operationValuesKey struct{}

// GetOperationValues returns the values that the attempts of an operation share. ctx must come from WithOperationID.
func GetOperationValues(ctx context.Context) *sync.Map {
	return ctx.Value(operationValuesKey{}).(*sync.Map)
}

// HasOutdatedBase reports whether err is a response with one of those reasons. Every server would give the same.
func HasOutdatedBase(err error) bool {
	response, isResponse := errors.AsType[*Error](err)
	return isResponse && (response.Reason == ReasonOutdatedBase || response.Reason == ReasonPartlyOutdated)
}

// BaseGenerationHeader has the generation that the import of a range must replace.
const BaseGenerationHeader = "Ringtalk-Base-Generation"

type baseGenerationKey struct{}

// WithBaseGeneration gives the requests of the result a BaseGenerationHeader.
func WithBaseGeneration(ctx context.Context, generation uint64) context.Context {
	return context.WithValue(ctx, baseGenerationKey{}, generation)
}

type attemptCountKey struct{}

// WithAttemptCount returns a context for one Call, which adds the number of servers that it tries to count.
func WithAttemptCount(ctx context.Context, count *int) context.Context {
	return context.WithValue(ctx, attemptCountKey{}, count)
}

func countAttempt(ctx context.Context) {
	if count, isCounted := ctx.Value(attemptCountKey{}).(*int); isCounted {
		*count++
	}
}
