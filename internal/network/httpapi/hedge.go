package httpapi

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"time"
)

// PartialViewTimeout is how long after a partial view a hedged request waits for a complete one. A host without
// power answers nothing. The time covers a TLS handshake and one lost SYN.
const PartialViewTimeout = 2 * time.Second

// Hedge configures GetHedged.
type Hedge struct {
	// Delay is how long only the preferred server is asked, unless it fails sooner.
	Delay time.Duration
	// OnPartialView, unless nil, runs once the output has the first partial view.
	OnPartialView func()
}

// GetHedged is Call for a GET that operators need during an outage. It asks the servers concurrently, so its duration
// does not grow with the number of those that are down. Later calls go to the server whose answer it returns.
func (c *Caller) GetHedged(ctx context.Context, path string, output any, hedge Hedge) error {
	type answer struct {
		index int
		body  json.RawMessage
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, firstIndex := make(chan answer, len(c.config.URLs)), int(c.preferredIndex.Load())%len(c.config.URLs)
	othersDue, startOthers := context.WithTimeout(ctx, hedge.Delay)
	defer startOthers()
	for index, baseURL := range c.config.URLs {
		go func() {
			if index != firstIndex {
				<-othersDue.Done()
			}
			result := answer{index: index}
			result.err = c.callServer(ctx, http.MethodGet, baseURL, path, rand.Text(), nil, &result.body)
			answers <- result
		}()
	}
	var fallback *partialResponse
	var failures []error
	for range c.config.URLs {
		result := <-answers
		partial, isPartial := errors.AsType[*partialResponse](result.err)
		if result.err == nil || isPartial && fallback == nil {
			c.preferredIndex.Store(int64(result.index))
		}
		switch {
		case result.err == nil:
			return decodeAnew(result.body, path, output)
		case isFinalRefusal(result.err):
			return result.err
		case isPartial && fallback == nil:
			if fallback = partial; decodeAnew(partial.body, path, output) == nil && hedge.OnPartialView != nil {
				hedge.OnPartialView()
			}
			defer time.AfterFunc(PartialViewTimeout, cancel).Stop()
		}
		failures = append(failures, result.err)
		startOthers()
	}
	if fallback == nil {
		return errors.Join(failures...)
	}
	c.ReportPartialView(fallback.cause)
	return decodeAnew(fallback.body, path, output)
}

// decodeAnew discards what output has from an earlier answer.
func decodeAnew(body []byte, path string, output any) error {
	reflect.ValueOf(output).Elem().SetZero()
	return decodeResponse(bytes.NewReader(body), path, output)
}
