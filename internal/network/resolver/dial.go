package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

const (
	// connectTimeout bounds the connection to one address. It does not include the lookup.
	connectTimeout = 3 * time.Second
	// attemptDelay is the Connection Attempt Delay of RFC 8305.
	attemptDelay = 250 * time.Millisecond
)

// Dial is net.Dialer.DialContext with Lookup. An address that does not answer delays the next by only attemptDelay.
func Dial(ctx context.Context, network, hostPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	addresses, err := Lookup(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	dialer := net.Dialer{Timeout: connectTimeout}
	return Race(ctx, addresses, func(ctx context.Context, address netip.Addr) (net.Conn, error) {
		return dialer.DialContext(ctx, network, net.JoinHostPort(address.String(), port))
	}, func(unused net.Conn) { _ = unused.Close() })
}

// Race runs attempt for each of candidates, which must not be empty, and returns the first successful result. Each
// attempt starts attemptDelay after the previous one, or when one fails. Later successful results go to discard.
func Race[Candidate, Result any](
	ctx context.Context, candidates []Candidate,
	attempt func(context.Context, Candidate) (Result, error), discard func(Result),
) (none Result, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, failed, isFinished := make(chan Result), make(chan error, len(candidates)), make(chan struct{})
	defer close(isFinished)
	runAttempt := func(candidate Candidate) {
		result, err := attempt(ctx, candidate)
		if err != nil {
			failed <- err
			return
		}
		select {
		case results <- result:
		case <-isFinished:
			discard(result)
		}
	}
	var failures []error
	for nextIndex := 0; len(failures) < len(candidates); {
		var nextAttemptDue <-chan time.Time
		if nextIndex < len(candidates) {
			go runAttempt(candidates[nextIndex])
			nextIndex, nextAttemptDue = nextIndex+1, time.After(attemptDelay)
		}
		select {
		case result := <-results:
			return result, nil
		case err := <-failed:
			failures = append(failures, err)
		case <-nextAttemptDue:
		}
	}
	return none, errors.Join(failures...)
}
