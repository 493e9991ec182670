package admin

import (
	"context"
	"fmt"
	"time"
)

// completionTimeout bounds each wait for range 0. It covers an election.
const completionTimeout = 1500 * time.Millisecond

// runOnce runs a change of several commands, unless an earlier attempt of the request has completed it. If range 0
// does not answer, it runs: a deletion must then still end memberships, and an incident must open.
func (r *request) runOnce(run func() (isComplete bool, err error)) error {
	service, key := r.getDirectory(), fmt.Sprintf("%q %s %q %s", r.caller.Name, r.Method, r.URL.RequestURI(), r.body)
	isRepeated, fetchErr := r.awaitCompletion(func(done func(bool, error)) { service.FetchCompletion(key, done) })
	if isRepeated {
		return nil
	}
	isComplete, err := run()
	if err == nil && isComplete && fetchErr == nil {
		// The change is complete even if this fails.
		_, _ = r.awaitCompletion(func(done func(bool, error)) {
			service.StoreCompletion(key, func(err error) { done(true, err) })
		})
	}
	return err
}

func (r *request) awaitCompletion(start func(done func(bool, error))) (bool, error) {
	ctx, cancel := context.WithTimeout(r.Context(), completionTimeout)
	defer cancel()
	limited := *r
	limited.Request = r.WithContext(ctx)
	return await(&limited, start)
}
