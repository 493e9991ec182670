package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/network/eventloop"
	"ringtalk/internal/network/httpapi"
)

// request is an HTTP request whose body has been read.
type request struct {
	*http.Request
	handler *Handler
	writer  http.ResponseWriter
	body    []byte
	// original has the context without a timeout. cancelContext releases that of Request.
	original      *http.Request
	cancelContext context.CancelFunc
	// caller is the authenticated identity, with its current role.
	caller identity.Identity
	// isSignedByKey means that the caller's own private key signed exactly this request.
	isSignedByKey bool
	// viewErr says why other servers may know a different answer.
	viewErr   error
	arrivedAt clock.Time
	// base is nil unless the request has stepCommit.
	base *directory.Base
	// directory is nil before the first getDirectory.
	directory *directoryservice.Service
}

// noContent is the response of a request that returns nothing.
type noContent struct{}

var statusByCode = map[apierror.Code]int{
	apierror.CodeInvalid:   http.StatusBadRequest,
	apierror.CodeNotFound:  http.StatusNotFound,
	apierror.CodeGone:      http.StatusGone,
	apierror.CodeConflict:  http.StatusConflict,
	apierror.CodeForbidden: http.StatusForbidden,
}

const slowBodyCheckInterval = time.Second

func (r *request) readBody(maxSize int64) error {
	if r.Body == nil {
		return nil
	}
	// An in-process writer has no connection, and needs no deadline.
	controller := http.NewResponseController(r.writer)
	body, checkedAt := &bytes.Buffer{}, time.Now()
	for source := io.LimitReader(r.Body, maxSize+1); ; {
		_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout))
		byteCount, err := body.ReadFrom(io.LimitReader(source, bodyChunkSize))
		_ = controller.SetReadDeadline(time.Time{})
		switch r.body = body.Bytes(); {
		case err != nil:
			return httpapi.NewError(http.StatusBadRequest, "read request body: %v", err)
		case int64(len(r.body)) > maxSize:
			return httpapi.NewError(http.StatusRequestEntityTooLarge, "request body exceeds %d bytes", maxSize)
		case byteCount < bodyChunkSize || int64(len(r.body)) == r.ContentLength:
			return nil
		case time.Since(checkedAt) >= slowBodyCheckInterval:
			// The transfer does not count toward the request's timeout. A revoked caller must not keep its slot.
			checkedAt = time.Now()
			r.restartTimeout()
			if err := r.handler.checkRole(r, r.caller.Role); err != nil {
				return err
			}
		}
	}
}

func (r *request) restartTimeout() {
	if r.cancelContext != nil {
		r.cancelContext()
	}
	extension := httpapi.GetTimeoutExtension(max(r.ContentLength, int64(len(r.body))))
	ctx, cancel := context.WithTimeout(r.original.Context(), httpapi.RequestTimeout+extension)
	r.Request, r.cancelContext = r.original.WithContext(ctx), cancel
}

// decodeBody decodes the JSON body into value. An unknown field is an error.
func (r *request) decodeBody(value any) error {
	if err := checkValueCounts(r.body, value); err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(r.body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return httpapi.NewError(http.StatusBadRequest, "decode request body: %v", err)
	}
	if len(bytes.TrimSpace(r.body[decoder.InputOffset():])) > 0 {
		return httpapi.NewError(http.StatusBadRequest, "request body continues after its JSON value")
	}
	return nil
}

// withBody adapts a function that takes the decoded JSON body.
func withBody[Body any](serve func(*request, Body) (any, error)) serveFunc {
	return func(r *request) (any, error) {
		var body Body
		if err := r.decodeBody(&body); err != nil {
			return nil, err
		}
		return serve(r, body)
	}
}

// parseParameter converts a query parameter. An absent parameter yields the zero value.
func parseParameter[T any](r *request, name string, parse func(string) (T, error)) (value T, err error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return value, nil
	}
	if value, err = parse(text); err != nil {
		return value, httpapi.NewError(http.StatusBadRequest, "query parameter %s: %v", name, err)
	}
	return value, nil
}

// isAbandoned reports whether the client has stopped waiting.
func (r *request) isAbandoned() bool {
	// After a pause of the process, the event loop may run before the context's timer.
	deadline, hasDeadline := r.Context().Deadline()
	return r.Context().Err() != nil || hasDeadline && time.Now().After(deadline)
}

// getDirectory returns the directory for the changes of this request.
func (r *request) getDirectory() *directoryservice.Service {
	if r.directory != nil {
		return r.directory
	}
	r.directory = r.handler.config.Directory.WithOrigin(directoryservice.Origin{
		Base:        r.base,
		OperationID: r.Header.Get(httpapi.OperationIDHeader),
		IsAbandoned: r.isAbandoned,
		GetAge:      func() time.Duration { return eventloop.Now().Sub(r.arrivedAt) },
	})
	return r.directory
}

// await runs start on the event loop and waits until it has called done, or the request has ended.
func await[T any](r *request, start func(done func(T, error))) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	done := func(value T, err error) { results <- result{value, err} }
	if err := r.handler.config.Post(func() { start(done) }); err != nil {
		return value, err
	}
	select {
	case finished := <-results:
		return finished.value, finished.err
	case <-r.Context().Done():
		return value, fmt.Errorf("%s %s did not finish: %w", r.Method, r.URL.Path, r.Context().Err())
	}
}

// awaitError is await for an operation without a result.
func awaitError(r *request, start func(done func(error))) error {
	_, err := await(r, func(done func(noContent, error)) { start(func(err error) { done(noContent{}, err) }) })
	return err
}

// awaitValue is await for an operation that cannot fail by itself.
func awaitValue[T any](r *request, start func(done func(T))) (T, error) {
	return await(r, func(done func(T, error)) { start(func(value T) { done(value, nil) }) })
}

// convertError chooses the status of an error. One that is not a refusal is temporary.
func convertError(err error) *httpapi.Error {
	converted := &httpapi.Error{Status: http.StatusServiceUnavailable, Message: err.Error()}
	if refusal, isRefusal := errors.AsType[*apierror.Error](err); isRefusal {
		converted.Status = cmp.Or(statusByCode[refusal.Code], converted.Status)
		converted.Reason = string(refusal.Reason)
	} else if response, isResponse := errors.AsType[*httpapi.Error](err); isResponse {
		converted.Status, converted.Reason = response.Status, response.Reason
	} else {
		converted.Reason = findTemporaryReason(err)
	}
	return converted
}

func findTemporaryReason(err error) string {
	switch {
	case errors.Is(err, majority.ErrPartialView):
		return httpapi.ReasonPartialView
	case errors.Is(err, directory.ErrSuperseded):
		return httpapi.ReasonSuperseded
	case errors.Is(err, directory.ErrOutdatedBase):
		return httpapi.ReasonOutdatedBase
	case errors.Is(err, directory.ErrPartlyOutdated):
		return httpapi.ReasonPartlyOutdated
	}
	return ""
}
