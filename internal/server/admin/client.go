package admin

import (
	"context"
	"net/http"
	"net/url"

	"ringtalk/internal/network/httpapi"
)

// ClientConfig says which servers a Client uses and as whom.
type ClientConfig = httpapi.CallerConfig

// Client calls the API. A refused request yields an *httpapi.Error. It is safe for concurrent use.
type Client struct {
	*httpapi.Caller
	// OnProgress, unless nil, receives the progress of long operations. Calls may be concurrent.
	OnProgress func(Progress)
}

// Progress reads as "Verb DoneCount of TotalCount Unit". TotalCount is zero if it is unknown.
type Progress struct {
	Verb, Unit            string
	DoneCount, TotalCount int
}

// ReportProgress calls OnProgress, if it is set.
func (c *Client) ReportProgress(verb string, doneCount, totalCount int, unit string) {
	if c.OnProgress != nil {
		c.OnProgress(Progress{Verb: verb, Unit: unit, DoneCount: doneCount, TotalCount: totalCount})
	}
}

// NewClient validates config. It opens no connection.
func NewClient(config ClientConfig) (*Client, error) {
	caller, err := httpapi.NewCaller(config)
	if err != nil {
		return nil, err
	}
	return &Client{Caller: caller}, nil
}

// callForResult is Call with a typed response.
func callForResult[Output any](
	ctx context.Context, c *Client, method, path string, input any,
) (output Output, err error) {
	err = c.Call(ctx, method, path, input, &output)
	return output, err
}

// fetchJSON is callForResult for a GET request.
func fetchJSON[Output any](ctx context.Context, c *Client, path string) (Output, error) {
	return callForResult[Output](ctx, c, http.MethodGet, path, nil)
}

// joinPath appends a name to a collection's path.
func joinPath(collection, name string) string { return collection + "/" + url.PathEscape(name) }
