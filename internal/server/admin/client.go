package admin

import (
	"context"
	"net/url"

	"ringtalk/internal/network/httpapi"
)

// ClientConfig says which servers a Client uses and as whom.
type ClientConfig = httpapi.CallerConfig

// Client calls the API. A refused request yields an *httpapi.Error. It is safe for concurrent use.
type Client struct {
	*httpapi.Caller
}

// NewClient validates config. It opens no connection.
func NewClient(config ClientConfig) (*Client, error) {
	caller, err := httpapi.NewCaller(config)
	if err != nil {
		return nil, err
	}
	return &Client{caller}, nil
}

// callForResult is Call with a typed response.
func callForResult[Output any](ctx context.Context, c *Client, method, path string, input any) (output Output, err error) {
	err = c.Call(ctx, method, path, input, &output)
	return output, err
}

// joinPath appends a name to a collection's path.
func joinPath(collection, name string) string { return collection + "/" + url.PathEscape(name) }
