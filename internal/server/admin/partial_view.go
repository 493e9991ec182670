package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/apierror"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording/query"
	"ringtalk/internal/recording/receipt"
	"ringtalk/internal/server/status"
)

// serverProbeTimeout bounds a client's question to one server about another.
const serverProbeTimeout = 5 * time.Second

// requireMembership refuses every request on a server that has been removed.
func (h *Handler) requireMembership(serve serveFunc) serveFunc {
	return func(r *request) (any, error) {
		if err := awaitError(r, func(done func(error)) { done(h.config.Node.Status.CheckMembership()) }); err != nil {
			return nil, err
		}
		return serve(r)
	}
}

// withConfirmedView runs confirm before serve. After majority.ErrPartialView it still serves the request,
// and marks the response, so that a client asks its other servers first.
func withConfirmedView(confirm func(done func(error)), serve serveFunc) serveFunc {
	return func(r *request) (any, error) {
		if r.viewErr = awaitError(r, confirm); errors.Is(r.viewErr, majority.ErrPartialView) {
			r.writer.Header().Set(httpapi.PartialViewHeader, r.viewErr.Error())
		} else if r.viewErr != nil {
			return nil, r.viewErr
		}
		return serve(r)
	}
}

// markPartialView follows every request. If the outcome depends on servers that did not answer, and this server has a
// partial view, it says so in the header or in the returned error. A client then asks all its other servers.
func (h *Handler) markPartialView(r *request, response any, err error) error {
	var failure *httpapi.Error
	if err != nil {
		if failure = convertError(err); failure.Status != http.StatusServiceUnavailable || failure.Reason != "" {
			return err
		}
	} else if !mayBeIncomplete(response) {
		return nil
	}
	viewErr := r.viewErr
	if viewErr == nil {
		r.restartTimeout()
		viewErr = awaitError(r, h.confirmView)
	}
	switch {
	case !errors.Is(viewErr, majority.ErrPartialView):
	case err == nil:
		r.writer.Header().Set(httpapi.PartialViewHeader, viewErr.Error())
	default:
		failure.Reason = httpapi.ReasonPartialView
		return failure
	}
	return err
}

// mayBeIncomplete reports whether a successful response may lack what a server with a majority would add.
func mayBeIncomplete(response any) bool {
	lacksReports := func(delivery receipt.Delivery) bool {
		return delivery.MayLackReports || delivery.IsMembershipUnknown || delivery.MayChange
	}
	switch response := response.(type) {
	case directory.IncidentList:
		return response.UnansweredRangeCount > 0
	case directory.SearchResult:
		return response.UnansweredRangeCount > 0
	case query.Page:
		return len(response.UnreachableServers) > 0
	case query.Recording:
		return !response.IsComplete
	case attachment:
		return response.mayBeIncomplete
	case DeliveryList:
		return slices.ContainsFunc(response.Deliveries, lacksReports)
	case *receipt.Delivery:
		return lacksReports(*response)
	case status.Group:
		return !response.HasMajority
	case groupTree:
		return slices.ContainsFunc(response.Tree, func(node status.TreeNode) bool { return !node.IsReachable })
	case GroupAcknowledgement:
		return response.RemainingCount > 0 || response.IsUnconfirmed
	case alarm.Info:
		return response.IsUnconfirmed
	}
	return false
}

// confirmView is majority.Checker.Confirm with one round of calls for all concurrent requests.
func (h *Handler) confirmView(done func(error)) {
	if h.viewWaiters = append(h.viewWaiters, done); len(h.viewWaiters) > 1 {
		return
	}
	h.config.Node.Majority.Confirm(func(err error) {
		waiters := h.viewWaiters
		h.viewWaiters = nil
		for _, waiter := range waiters {
			waiter(err)
		}
	})
}

// qualifyNotFound gives httpapi.ReasonPartialView to the denial of a server, which may have joined on the other side of a
// partition. Other errors are returned unchanged.
func (r *request) qualifyNotFound(err error) error {
	if !apierror.HasCode(err, apierror.CodeNotFound) {
		return err
	}
	if viewErr := awaitError(r, r.handler.confirmView); viewErr != nil {
		return &httpapi.Error{Status: http.StatusNotFound, Message: fmt.Sprint(err, "; ", viewErr), Reason: httpapi.ReasonPartialView}
	}
	return err
}

// isServerRunning reports whether server is in service according to its own URL or to any of the client's.
func (c *Client) isServerRunning(ctx context.Context, server status.Server) bool {
	ctx, cancel := context.WithTimeout(ctx, serverProbeTimeout)
	defer cancel()
	var isRunning atomic.Bool
	var group sync.WaitGroup
	for _, baseURL := range append(c.ListURLs(), server.URL) {
		group.Go(func() {
			var serverStatus status.Server
			err := c.CallServer(ctx, baseURL, http.MethodGet, joinPath(serversPath, server.Name), &serverStatus)
			if err == nil && serverStatus.IsInService() {
				isRunning.Store(true)
				cancel()
			}
		})
	}
	group.Wait()
	return isRunning.Load()
}

// listRunning returns the names of those of servers that run, although the server that described them does not reach
// them. Calls wait for its result, so its timeout is short.
func (c *Client) listRunning(ctx context.Context, servers []status.Server) []string {
	ctx, cancel := context.WithTimeout(ctx, httpapi.PartialViewTimeout)
	defer cancel()
	names := make([]string, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		group.Go(func() {
			if !server.IsReachable && c.isServerRunning(ctx, server) {
				names[index] = server.Name
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
