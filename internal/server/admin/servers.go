package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/audit"
	"ringtalk/internal/cluster/overlay"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/drain"
	"ringtalk/internal/server/serverconfig"
	"ringtalk/internal/server/status"
)

const (
	statusPath    = "/v1/status"
	serversPath   = "/v1/servers"
	isolationPath = "/v1/isolation"

	drainPollInterval = 200 * time.Millisecond
	// drainContactTimeout is how long a draining server may be unreachable before the wait fails.
	drainContactTimeout = 30 * time.Second
	// returnTimeout is how long the other servers may take to reach one whose drain was cancelled.
	returnTimeout = 10 * time.Second
)

// Isolation is an injected fault that cuts a server off from the other servers.
type Isolation struct {
	IsIsolated bool `json:"is_isolated"`
	// Reachable names the servers that are exempt.
	Reachable []string `json:"reachable"`
}

func (h *Handler) addServerRoutes() {
	const serverPath = serversPath + "/{name}"
	h.route("GET "+statusPath, identity.RoleDispatcher,
		withConfirmedView(h.config.Node.Majority.Confirm, func(r *request) (any, error) {
			cluster, err := awaitValue(r, h.config.Node.Status.FetchCluster)
			if r.viewErr != nil {
				cluster.PartialView = r.viewErr.Error()
			}
			return cluster, err
		}))
	h.route("GET "+serverPath, identity.RoleDispatcher, h.getServerStatus)
	h.route("DELETE "+serverPath, identity.RoleOperator, h.removeServer)
	h.route("GET "+serverPath+"/drain", identity.RoleOperator, h.getDrain)
	h.route("PUT "+serverPath+"/drain", identity.RoleOperator, h.setDraining)
	h.route("DELETE "+serverPath+"/drain", identity.RoleOperator, h.setDraining)
	h.route("PUT "+isolationPath, identity.RoleOperator, withBody(h.setIsolation))
}

// getServerStatus needs a majority only to state that the server is unknown or does not answer.
func (h *Handler) getServerStatus(r *request) (any, error) {
	status, err := await(r, func(done func(status.Server, error)) {
		h.config.Node.Status.FetchServer(r.PathValue("name"), done)
	})
	if status.IsReachable {
		return status, nil
	} else if err != nil {
		return nil, r.qualifyNotFound(err)
	}
	return withConfirmedView(h.config.Node.Majority.Confirm, func(*request) (any, error) { return status, nil })(r)
}

func (h *Handler) removeServer(r *request) (any, error) {
	isForced, err := parseParameter(r, "force", strconv.ParseBool)
	if err != nil {
		return nil, err
	}
	if err := serverconfig.ValidateLabel("name", r.PathValue("name")); err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "%v", err)
	}
	validFrom, err := awaitOperation(r, func(done func(time.Time, error)) {
		h.config.Node.Drain.RemoveServer(r.PathValue("name"), isForced, r.isAbandoned, done)
	}, func(time.Time) audit.Entry {
		return audit.Entry{Action: "server.remove", Target: r.PathValue("name"), Detail: "certificates revoked"}
	})
	return revocationResponse{validFrom.UTC()}, err
}

// getDrain fails if the server does not answer, so that the client tries through its next server.
func (h *Handler) getDrain(r *request) (any, error) {
	server, err := await(r, func(done func(status.Server, error)) {
		h.config.Node.Status.FetchServer(r.PathValue("name"), done)
	})
	if err == nil && !server.IsReachable {
		err = fmt.Errorf("server %s does not answer", server.Name)
	}
	return server, r.qualifyNotFound(err)
}

func (h *Handler) setDraining(r *request) (any, error) {
	baseVersion, err := parseParameter(r, "base_version", func(text string) (uint64, error) {
		return strconv.ParseUint(text, 10, 64)
	})
	if err != nil {
		return nil, err
	}
	r.URL.RawQuery = "" // For runOnce, all attempts of an operation are one request, whatever version they have read.
	name, isDraining := r.PathValue("name"), r.Method == http.MethodPut
	action := "server.cancel_drain"
	if isDraining {
		action = "server.drain"
	}
	var result any
	err = r.runOnce(func() (isComplete bool, err error) {
		result, err = awaitOperation(r, func(done func(status.Server, error)) {
			h.config.Node.Drain.SetDraining(name, drain.Request{IsDraining: isDraining, BaseVersion: baseVersion}, done)
		}, func(status.Server) audit.Entry { return audit.Entry{Action: action, Target: name} })
		return true, err
	})
	if result == nil {
		return h.getServerStatus(r)
	}
	return result, r.qualifyNotFound(err)
}

func (h *Handler) setIsolation(r *request, isolation Isolation) (any, error) {
	if h.config.SetIsolation == nil {
		return nil, httpapi.NewError(http.StatusForbidden,
			"fault_injection is not enabled in the configuration of %s", h.config.Credentials.Name)
	}
	return awaitValue(r, func(done func(noContent)) {
		h.config.SetIsolation(isolation)
		done(noContent{})
	})
}

// GetStatus returns the state of all servers and of the ranges that need attention.
func (c *Client) GetStatus(ctx context.Context) (cluster status.Cluster, err error) {
	// Each answer costs a call to every server, and takes about half a second if one of them is down.
	const hedgeDelay = time.Second
	err = c.GetHedged(ctx, statusPath, &cluster, httpapi.Hedge{Delay: hedgeDelay})
	return cluster, err
}

// GetServerStatus returns the state and the counters of one server.
func (c *Client) GetServerStatus(ctx context.Context, name string) (status.Server, error) {
	return fetchJSON[status.Server](ctx, c, joinPath(serversPath, name))
}

// DrainServer starts a drain and waits until shutdown is safe. onProgress may be nil. The drain
// continues if the wait ends early.
func (c *Client) DrainServer(ctx context.Context, name string, onProgress func(status.Server)) error {
	status, err := c.setDraining(ctx, http.MethodPut, name)
	for reachedAt := time.Now(); err == nil && !status.IsDrained; status, err = c.GetServerStatus(ctx, name) {
		switch {
		case !status.IsReachable && time.Since(reachedAt) > drainContactTimeout:
			return fmt.Errorf("server %s has not answered for %s during its drain", name, drainContactTimeout)
		case !status.IsReachable:
		case status.State == overlay.StateActive.String():
			return fmt.Errorf("the drain of %s was cancelled, by a request or because no active server would remain", name)
		default:
			if reachedAt = time.Now(); onProgress != nil {
				onProgress(status)
			}
		}
		if !clock.Sleep(ctx, drainPollInterval) {
			return fmt.Errorf("server %s is still draining, with %d replicas: %w", name, status.ReplicaCount, ctx.Err())
		}
	}
	return err
}

// CancelDrain returns a draining or drained server to service.
func (c *Client) CancelDrain(ctx context.Context, name string) error {
	_, err := c.setDraining(ctx, http.MethodDelete, name)
	for startedAt := time.Now(); err == nil; {
		// The server itself accepts the request even if the others refuse it, or do not reach it.
		var cluster status.Cluster
		if cluster, err = c.fetchMajorityStatus(ctx); err != nil || slices.ContainsFunc(cluster.Servers, func(server status.Server) bool {
			return server.Name == name && server.IsReachable
		}) {
			break
		}
		if time.Since(startedAt) > returnTimeout || !clock.Sleep(ctx, drainPollInterval) {
			return fmt.Errorf("server %s has cancelled its drain, but the other servers do not reach it; "+
				"check its network, and upgrade it if it runs an earlier release", name)
		}
	}
	return err
}

// fetchMajorityStatus is GetStatus that, after a partial view, also asks the URLs of the servers that the view lists.
func (c *Client) fetchMajorityStatus(ctx context.Context) (status.Cluster, error) {
	cluster, err := c.GetStatus(ctx)
	if err != nil || cluster.PartialView == "" {
		return cluster, err
	}
	ctx, cancel := context.WithTimeout(ctx, serverProbeTimeout)
	defer cancel()
	for _, server := range cluster.Servers {
		var complete status.Cluster
		if !server.IsReachable && c.CallServer(ctx, server.URL, http.MethodGet, statusPath, &complete) == nil {
			return complete, nil
		}
	}
	return cluster, nil
}

// setDraining reads the server's drain version once, so that all attempts have the same precondition.
func (c *Client) setDraining(ctx context.Context, method, name string) (status.Server, error) {
	path := joinPath(serversPath, name) + "/drain"
	current, err := fetchJSON[status.Server](ctx, c, path)
	// The previous release has no such request, and no version.
	if err != nil && httpapi.GetStatus(err) != http.StatusMethodNotAllowed {
		return current, err
	}
	return callForResult[status.Server](ctx, c, method, fmt.Sprint(path, "?base_version=", current.DrainVersion), nil)
}

// RemoveServer removes a server from the ring, revokes its certificates, and returns the earliest
// valid issue date of a new one. Unless isForced, the server must be down or drained.
func (c *Client) RemoveServer(ctx context.Context, name string, isForced bool) (validFrom time.Time, err error) {
	path := joinPath(serversPath, name) + "?force=" + strconv.FormatBool(isForced)
	response, err := callForResult[revocationResponse](ctx, c, http.MethodDelete, path, nil)
	if isForced || !httpapi.IsPartialView(err) {
		return response.ValidFrom, err
	}
	// No server that answers reaches a majority, so the client looks for the server itself.
	server, err := c.GetServerStatus(ctx, name)
	if err != nil {
		return time.Time{}, err
	}
	if c.isServerRunning(ctx, server) {
		return time.Time{}, convertError(drain.NewRunningServerError(name))
	}
	return c.RemoveServer(ctx, name, true)
}

// SetIsolation applies an Isolation to the server that receives the request.
func (c *Client) SetIsolation(ctx context.Context, isIsolated bool, reachable []string) error {
	return c.Call(ctx, http.MethodPut, isolationPath, Isolation{IsIsolated: isIsolated, Reachable: reachable}, nil)
}
