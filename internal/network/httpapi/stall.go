package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/network/resolver"
)

// A request may take RequestTimeout, and the kernel accepts connections for a paused process, so no timeout tells a slow
// request from a stalled server. A probe does, if another server answers the same probe.
const (
	// HealthPath answers at once while the server's process runs.
	HealthPath = "/healthz"

	// probeInterval separates the probes during one request. Most requests end before the first.
	probeInterval = 500 * time.Millisecond
	// probeHeadStart is how long a probe is unanswered before the other servers are probed.
	probeHeadStart = time.Second
	// probeGracePeriod is how long it may stay unanswered after one of those has answered.
	probeGracePeriod = time.Second
)

// stallError means that a request was abandoned. Its outcome is unknown.
type stallError struct{ stalledURL, responsiveURL string }

func (e *stallError) Error() string {
	return fmt.Sprintf("%s does not respond, while %s does", e.stalledURL, e.responsiveURL)
}

// runWhileResponsive runs call, and cancels it with a *stallError if the server at baseURL stalls.
func (c *Caller) runWhileResponsive(ctx context.Context, baseURL string, call func(context.Context) error) error {
	others := slices.DeleteFunc(c.ListURLs(), func(other string) bool { return other == baseURL })
	if len(others) == 0 {
		return call(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for clock.Sleep(ctx, probeInterval) {
			if responsiveURL := c.detectStall(ctx, baseURL, others); responsiveURL != "" {
				cancel(&stallError{baseURL, responsiveURL})
			}
		}
	}()
	err := call(ctx)
	if stall, isStall := errors.AsType[*stallError](context.Cause(ctx)); isStall && errors.Is(err, context.Canceled) {
		return stall
	}
	return err
}

// detectStall returns one of others that has answered a probe long before baseURL, or "".
func (c *Caller) detectStall(ctx context.Context, baseURL string, others []string) (responsiveURL string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A slow name server says nothing about the server, so the probe starts once the name is known.
	if parsed, err := url.Parse(baseURL); err == nil {
		_, _ = resolver.Lookup(ctx, parsed.Hostname())
	}
	go func() {
		// A server that refuses the connection is shutting down, and either answers or closes the request itself.
		_, _ = c.probeServer(ctx, baseURL)
		cancel()
	}()
	if !clock.Sleep(ctx, probeHeadStart) {
		return ""
	}
	responsiveURL, err := resolver.Race(ctx, others, c.probeServer, func(string) {})
	if err != nil || !clock.Sleep(ctx, probeGracePeriod) {
		return ""
	}
	return responsiveURL
}

// probeServer returns baseURL if the server, or its proxy, answers with any status.
func (c *Caller) probeServer(ctx context.Context, baseURL string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(baseURL, "/")+HealthPath, nil)
	if err != nil {
		return "", err
	}
	response, err := c.config.HTTPClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxErrorSize)) // The connection can then be reused.
	return baseURL, nil
}
