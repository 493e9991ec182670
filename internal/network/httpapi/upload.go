package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
)

// A body above MaxBodySize is sent in parts to UploadsPath. The request itself then has UploadHeader, and the list
// of the parts as its body. Its token covers the whole body.
const (
	// MaxBodySize is the default limit of nginx, in bytes.
	MaxBodySize  = 1 << 20
	UploadsPath  = "/v1/uploads"
	UploadHeader = "Ringtalk-Upload"
)

// UploadPart locates a part of a body. A load balancer may send each part to another server.
type UploadPart struct {
	Server string `json:"server"`
	ID     string `json:"id"`
}

// buildRequest returns a request that has body, or else the list of its uploaded parts.
func (c *Caller) buildRequest(
	ctx context.Context, method, baseURL, path, operationID string, body []byte,
) (*http.Request, error) {
	partList, err := c.uploadParts(ctx, baseURL, operationID, body)
	if err != nil {
		return nil, err
	} else if partList != nil {
		body = partList
	}
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimRight(baseURL, "/")+path, bytes.NewReader(body))
	if err == nil && partList != nil {
		request.Header.Set(UploadHeader, "true")
	}
	return request, err
}

// uploadParts sends a body above MaxBodySize in parts, and returns their encoded list. It returns nil for a smaller body.
func (c *Caller) uploadParts(ctx context.Context, baseURL, operationID string, body []byte) ([]byte, error) {
	if len(body) <= MaxBodySize {
		return nil, nil
	}
	var parts []UploadPart
	for data := range slices.Chunk(body, MaxBodySize) {
		var part UploadPart
		if err := c.callServer(ctx, http.MethodPost, baseURL, UploadsPath, operationID, data, &part); err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return json.Marshal(parts)
}
