package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"
)

// View is one server's successful response.
type View struct {
	BaseURL string
	Body    json.RawMessage
	// PartialCause is the value of PartialViewHeader, or empty.
	PartialCause string
}

// FetchViews sends a GET request to all servers at once, and returns the responses, the complete ones first.
// After a complete one or a refusal it waits at most gracePeriod for the others. It fails if there is no
// response, or a refusal and no complete response.
func (c *Caller) FetchViews(ctx context.Context, path string, gracePeriod time.Duration) ([]View, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startGracePeriod := sync.OnceFunc(func() { time.AfterFunc(gracePeriod, cancel) })
	views, failures := make([]View, len(c.config.URLs)), make([]error, len(c.config.URLs))
	var group sync.WaitGroup
	for index, baseURL := range c.config.URLs {
		group.Go(func() {
			view := View{BaseURL: baseURL}
			err := c.CallServer(ctx, baseURL, http.MethodGet, path, &view.Body)
			if partial, isPartial := errors.AsType[*partialResponse](err); isPartial {
				view.Body, view.PartialCause, err = partial.body, partial.cause, nil
			} else if err == nil || isFinalRefusal(err) {
				startGracePeriod()
			}
			views[index], failures[index] = view, err
		})
	}
	group.Wait()
	var complete, partial []View
	for index, view := range views {
		switch {
		case failures[index] != nil:
		case view.PartialCause == "":
			complete = append(complete, view)
		default:
			partial = append(partial, view)
		}
	}
	if index := slices.IndexFunc(failures, isFinalRefusal); index >= 0 && len(complete) == 0 {
		return nil, failures[index]
	}
	if len(complete)+len(partial) == 0 {
		return nil, errors.Join(failures...)
	}
	return append(complete, partial...), nil
}

// ReportPartialView passes the cause of a partial view that the caller has used to CallerConfig.OnPartialView.
func (c *Caller) ReportPartialView(cause string) {
	if c.config.OnPartialView != nil && cause != "" {
		c.config.OnPartialView(cause)
	}
}

// WithPartialViewObserver returns a Caller that also passes the causes of ReportPartialView to observe.
func (c *Caller) WithPartialViewObserver(observe func(cause string)) *Caller {
	observed := &Caller{config: c.config}
	observed.preferredIndex.Store(c.preferredIndex.Load())
	observed.config.OnPartialView = func(cause string) {
		observe(cause)
		c.ReportPartialView(cause)
	}
	return observed
}

// isFinalRefusal reports whether another server would refuse the request too.
func isFinalRefusal(err error) bool {
	return IsRefusal(err) && GetStatus(err) != http.StatusTooManyRequests && !IsPartialView(err)
}
