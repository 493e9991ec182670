package admin

import "fmt"

// runOnce runs a change of several commands, unless an earlier attempt of the request has completed it. Without a
// majority of range 0 it always runs, because a deletion must then still end its handset's memberships.
func (r *request) runOnce(run func() (isComplete bool, err error)) error {
	service, key := r.getDirectory(), fmt.Sprintf("%q %s %q %s", r.caller.Name, r.Method, r.URL.RequestURI(), r.body)
	isTracked, err := awaitValue(r, func(done func(bool)) { done(service.CanTrackCompletion()) })
	isComplete := false
	if isTracked {
		isComplete, err = await(r, func(done func(bool, error)) { service.FetchCompletion(key, done) })
	}
	if err != nil || isComplete {
		return err
	}
	if isComplete, err = run(); err == nil && isComplete && isTracked {
		// The change is complete even if this fails.
		_ = awaitError(r, func(done func(error)) { service.StoreCompletion(key, done) })
	}
	return err
}
