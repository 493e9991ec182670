package admin

import (
	"context"
	"fmt"
	"time"
)

// completionTimeout bounds each wait for range 0. It covers an election.
const completionTimeout = 1500 * time.Millisecond

// attemptOutcome is what range 0 records about an attempt of a request.
type attemptOutcome string

const (
	outcomeComplete attemptOutcome = ""
	// outcomeWarning precedes outcomeComplete if the response had a warning.
	outcomeWarning attemptOutcome = "warning"
)

// runOnce runs a change of several commands, unless an earlier attempt of the request has completed it. If range 0
// does not answer, it runs: a deletion must then still end memberships, and an incident must open.
func (r *request) runOnce(run func() (isComplete bool, err error)) error {
	isRepeated, fetchErr := r.fetchOutcome(outcomeComplete)
	if isRepeated {
		return nil
	}
	isComplete, err := run()
	if err == nil && isComplete && fetchErr == nil {
		_ = r.storeOutcome(outcomeComplete) // The change is complete even if this fails.
	}
	return err
}

func (r *request) buildOutcomeKey(outcome attemptOutcome) string {
	return fmt.Sprintf("%s%q %s %q %s", outcome, r.caller.Name, r.Method, r.URL.RequestURI(), r.body)
}

// fetchOutcome reports whether an attempt of the request has stored outcome.
func (r *request) fetchOutcome(outcome attemptOutcome) (bool, error) {
	service, key := r.getDirectory(), r.buildOutcomeKey(outcome)
	return r.awaitCompletion(func(done func(bool, error)) { service.FetchCompletion(key, done) })
}

func (r *request) storeOutcome(outcome attemptOutcome) error {
	service, key := r.getDirectory(), r.buildOutcomeKey(outcome)
	_, err := r.awaitCompletion(func(done func(bool, error)) {
		service.StoreCompletion(key, func(err error) { done(true, err) })
	})
	return err
}

func (r *request) awaitCompletion(start func(done func(bool, error))) (bool, error) {
	ctx, cancel := context.WithTimeout(r.Context(), completionTimeout)
	defer cancel()
	limited := *r
	limited.Request = r.WithContext(ctx)
	return await(&limited, start)
}

// recordWarning reports whether a later attempt will find outcomeWarning.
func (r *request) recordWarning() bool {
	isStored, err := r.fetchOutcome(outcomeWarning)
	return isStored || err == nil && r.storeOutcome(outcomeWarning) == nil
}
