package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringtalk/internal/cluster/majority"
	"ringtalk/internal/network/httpapi"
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
