package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

// maxBaseRenewals bounds how often a change is prepared again because concurrent ones have outdated its base.
const maxBaseRenewals = 32

// heldBase is the base of one request, for all attempts of an operation. Those must not be concurrent.
type heldBase struct {
	base *directory.Base
	// commitCount counts the commits that may have been sent with base.
	commitCount int
	// hasCommitted says that a commit was sent with any base.
	hasCommitted bool
}

// getHeldBase needs a ctx of httpapi.WithOperationID.
func getHeldBase(ctx context.Context, method, path string) *heldBase {
	held, _ := httpapi.GetOperationValues(ctx).LoadOrStore(method+" "+path, &heldBase{})
	return held.(*heldBase)
}

// renew follows a commit with httpapi.ReasonOutdatedBase. It discards the base unless there was another commit. That
// may have applied, and a new base would apply it again after later changes.
func (h *heldBase) renew() bool {
	if h.commitCount > 1 {
		return false
	}
	*h = heldBase{hasCommitted: true}
	return true
}

// callPrepared is Call for a route of routeChange. No attempt can undo a change that follows the call.
func (c *Client) callPrepared(ctx context.Context, method, path string, input, output any) (err error) {
	var body json.RawMessage
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return fmt.Errorf("encode request for %s: %w", path, err)
		}
	}
	ctx = httpapi.WithOperationID(ctx)
	held := getHeldBase(ctx, method, path)
	for renewalCount := 0; ; renewalCount++ {
		err := c.prepareAndCommit(ctx, held, method, path, body, output)
		if renewalCount == maxBaseRenewals || !httpapi.HasOutdatedBase(err) || !held.renew() {
			return err
		}
	}
}

func (c *Client) prepareAndCommit(
	ctx context.Context, held *heldBase, method, path string, body json.RawMessage, output any,
) error {
	if held.base == nil || !held.base.IsComplete() {
		var input any
		if body != nil {
			input = body
		}
		prepared, err := callForResult[preparedRequest](ctx, c, method, addStep(path, stepPrepare), input)
		if httpapi.GetStatus(err) == http.StatusServiceUnavailable && !held.hasCommitted {
			return fmt.Errorf("%w; this change is not stored and will not apply later, so repeat it", err)
		} else if err != nil {
			return err
		}
		if prepared.Base == nil {
			return fmt.Errorf("the response to %s lacks a base; upgrade the servers", addStep(path, stepPrepare))
		}
		held.base = new(cmp.Or(held.base, prepared.Base).Complete(*prepared.Base))
	}
	ctx, held.hasCommitted = httpapi.WithAttemptCount(ctx, &held.commitCount), true
	return c.Call(ctx, method, addStep(path, stepCommit), preparedRequest{Base: held.base, Body: body}, output)
}

func addStep(path, step string) string {
	separator := "?"
	if strings.Contains(path, "?") {
		separator = "&"
	}
	return path + separator + stepParameter + "=" + step
}

// callPreparedForResult is callPrepared with a typed response.
func callPreparedForResult[Output any](
	ctx context.Context, c *Client, method, path string, input any,
) (output Output, err error) {
	err = c.callPrepared(ctx, method, path, input, &output)
	return output, err
}
