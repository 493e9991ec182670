// Package httpapi has what the HTTP API's server and its clients share: bearer tokens, the error
// format, the enrollment messages, and a JSON client that fails over between servers.
package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/network/resolver"
)

const (
	// RequestTimeout is how long a server works on one request.
	RequestTimeout = time.Minute
	// responseMargin lets the response to a request that has used all of RequestTimeout arrive.
	responseMargin = 3 * time.Second
	// Only a range's snapshot exceeds largeBodySize. Each further byte extends the timeouts by timeoutPerByte.
	largeBodySize       = 32 << 20
	timeoutPerByte      = 2 * time.Microsecond
	maxTimeoutExtension = 8 * time.Minute
	// idleConnectionTimeout is below the server's, so that no request crosses the server's close.
	idleConnectionTimeout = 30 * time.Second
	// maxIdleConnectionCount lets the concurrent requests of an export reuse their connections to a server.
	maxIdleConnectionCount = 16
	// maxErrorSize bounds the error body that a client reads, in bytes.
	maxErrorSize = 64 << 10
	// maxUnavailableResponses is how many servers must report a missing majority before a call
	// fails. Those with a partial view do not count.
	maxUnavailableResponses = 2
	// maxSupersededRetries is how often a call repeats a request after ReasonSuperseded, per server.
	maxSupersededRetries = 8
)

// OperationIDHeader has the same random value in all attempts of one Call.
const OperationIDHeader = "Ringtalk-Operation-Id"

type operationIDKey struct{}

// WithOperationID returns a context whose calls are attempts of one operation. It keeps the operation of ctx, if any.
func WithOperationID(ctx context.Context) context.Context {
	if ctx.Value(operationIDKey{}) != nil {
		return ctx
	}
	ctx = context.WithValue(ctx, operationValuesKey{}, &sync.Map{})
	return context.WithValue(ctx, operationIDKey{}, rand.Text())
}

var defaultHTTPClient = &http.Client{Transport: NewTransport()}

// NewTransport returns the default HTTP transport of a Caller, which gives up on an unresponsive
// server so that the next one is tried.
func NewTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = resolver.Dial
	transport.ResponseHeaderTimeout = RequestTimeout + responseMargin
	transport.IdleConnTimeout, transport.MaxIdleConnsPerHost = idleConnectionTimeout, maxIdleConnectionCount
	return transport
}

// GetTimeoutExtension returns how much longer than an ordinary request one with a body of bodySize bytes may take.
func GetTimeoutExtension(bodySize int64) time.Duration {
	return min(time.Duration(max(bodySize-largeBodySize, 0)), maxTimeoutExtension/timeoutPerByte) * timeoutPerByte
}

// selectHTTPClient returns a client that waits as long as the server works on a body of bodySize bytes.
func (c *Caller) selectHTTPClient(bodySize int) *http.Client {
	extension := GetTimeoutExtension(int64(bodySize))
	transport, isStandard := c.config.HTTPClient.Transport.(*http.Transport)
	if extension == 0 || !isStandard || transport.ResponseHeaderTimeout == 0 {
		return c.config.HTTPClient
	}
	client, transport := *c.config.HTTPClient, transport.Clone()
	transport.ResponseHeaderTimeout += extension
	transport.DisableKeepAlives, client.Transport = true, transport
	return &client
}

// CallerConfig says which servers a Caller uses and as whom.
type CallerConfig struct {
	// URLs are the base URLs of one or more servers, such as https://talk1.example.org:7443.
	URLs []string
	// Credentials authenticate the requests. They may be nil for enrollment.
	Credentials *identity.Credentials
	// HTTPClient may be nil.
	HTTPClient *http.Client
	// OnPartialView, unless nil, receives the cause whenever a call returns a response with PartialViewHeader.
	OnPartialView func(cause string)
}

// Caller sends JSON requests and tries the next server when one fails. It is safe for concurrent use.
type Caller struct {
	config CallerConfig
	// preferredIndex is the index of the URL to try first.
	preferredIndex atomic.Int64
}

// NewCaller validates config. It opens no connection.
func NewCaller(config CallerConfig) (*Caller, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no server URL is given")
	}
	for _, text := range config.URLs {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("server URL %q is not of the form https://host:port or http://host:port", text)
		}
	}
	config.HTTPClient = cmp.Or(config.HTTPClient, defaultHTTPClient)
	return &Caller{config: config}, nil
}

// Call sends input, unless it is nil, and decodes the response into output, unless that is nil.
// An unsuccessful response yields an *Error.
func (c *Caller) Call(ctx context.Context, method, path string, input, output any) (err error) {
	var body []byte
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return fmt.Errorf("encode request for %s: %w", path, err)
		}
	}
	var failures []error
	operationID, _ := WithOperationID(ctx).Value(operationIDKey{}).(string)
	var fallback *partialResponse
	var fallbackIndex int
	firstIndex, unavailableCount := int(c.preferredIndex.Load()), 0
	pending := slices.Concat(c.config.URLs[firstIndex:], c.config.URLs[:firstIndex])
	for len(pending) > 0 {
		baseURL := pending[0]
		pending = pending[1:]
		index := slices.Index(c.config.URLs, baseURL)
		err := c.runWhileResponsive(ctx, baseURL, func(ctx context.Context) error {
			err := c.callServer(ctx, method, baseURL, path, operationID, body, output)
			for retryCount := 0; retryCount < maxSupersededRetries && isSuperseded(err); retryCount++ {
				err = c.callServer(ctx, method, baseURL, path, operationID, body, output)
			}
			return err
		})
		countAttempt(ctx)
		// A refusal would deny a change that a server with a partial view has stored.
		isStored := fallback != nil && method != http.MethodGet
		if err == nil || isFinalRefusal(err) && !isStored || HasOutdatedBase(err) {
			return err
		}
		if stall, isStall := errors.AsType[*stallError](err); isStall && slices.Contains(pending, stall.responsiveURL) {
			responsiveIndex := slices.Index(pending, stall.responsiveURL)
			pending = slices.Concat(pending[responsiveIndex:], pending[:responsiveIndex])
			c.preferredIndex.Store(int64(slices.Index(c.config.URLs, stall.responsiveURL)))
		} else {
			c.preferredIndex.Store(int64(index + 1))
		}
		failures = append(failures, err)
		if partial, isPartial := errors.AsType[*partialResponse](err); isPartial && fallback == nil {
			fallback, fallbackIndex = partial, index
		}
		if GetStatus(err) == http.StatusServiceUnavailable && !IsPartialView(err) {
			unavailableCount++
		}
		if unavailableCount == maxUnavailableResponses || ctx.Err() != nil {
			break
		}
	}
	if fallback == nil {
		return joinFailures(failures)
	}
	c.preferredIndex.Store(int64(fallbackIndex))
	c.ReportPartialView(fallback.cause)
	return decodeResponse(bytes.NewReader(fallback.body), path, output)
}

// joinFailures omits repeated messages.
func joinFailures(failures []error) error {
	isListed := map[string]bool{}
	return errors.Join(slices.DeleteFunc(failures, func(err error) (isRepeated bool) {
		isRepeated, isListed[err.Error()] = isListed[err.Error()], true
		return isRepeated
	})...)
}

// GetName returns the name in the caller's credentials, which must not be nil.
func (c *Caller) GetName() string { return c.config.Credentials.Name }

// ListURLs returns a copy of the configured URLs.
func (c *Caller) ListURLs() []string { return slices.Clone(c.config.URLs) }

// CallServer is Call without input, for the one server at baseURL. A partial view is an error.
func (c *Caller) CallServer(ctx context.Context, baseURL, method, path string, output any) error {
	return c.runWhileResponsive(ctx, baseURL, func(ctx context.Context) error {
		return c.callServer(ctx, method, baseURL, path, rand.Text(), nil, output)
	})
}

func (c *Caller) callServer(
	ctx context.Context, method, baseURL, path, operationID string, body []byte, output any,
) error {
	request, err := c.buildRequest(ctx, method, baseURL, path, operationID, body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(OperationIDHeader, operationID)
	if generation := ctx.Value(baseGenerationKey{}); generation != nil {
		request.Header.Set(BaseGenerationHeader, fmt.Sprint(generation))
	}
	if c.config.Credentials != nil {
		token := signToken(c.config.Credentials,
			time.Now().Add(requestTokenLifetime), digestRequest(method, path, body))
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.selectHTTPClient(len(body)).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		failure := NewError(response.StatusCode, "%s %s: %s", method, request.URL, response.Status)
		// A proxy's body is not JSON; the status line is then the message.
		_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorSize)).Decode(failure)
		return failure
	}
	if cause := response.Header.Get(PartialViewHeader); cause != "" {
		body, err := io.ReadAll(response.Body)
		return cmp.Or[error](err, &partialResponse{cause, body})
	}
	return decodeResponse(response.Body, request.URL.String(), output)
}

func decodeResponse(body io.Reader, source string, output any) error {
	if err := json.NewDecoder(body).Decode(cmp.Or[any](output, &json.RawMessage{})); err != nil {
		return fmt.Errorf("decode response of %s: %w", source, err)
	}
	return nil
}
