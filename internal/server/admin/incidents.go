package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/httpapi"
)

const (
	incidentsPath = "/v1/incidents"
	// maxIncidentWait bounds how long opening an incident waits for its members.
	maxIncidentWait      = 30 * time.Second
	incidentPollInterval = 200 * time.Millisecond
)

func (h *Handler) addIncidentRoutes() {
	const incidentPath, role = incidentsPath + "/{name}", identity.RoleDispatcher
	getPathScope := func(r *request) (directoryservice.Scope, error) {
		return directoryservice.Scope{Incident: r.PathValue("name")}, nil
	}
	getBodyScope := withScopeBody(func(_ *request, spec directory.IncidentSpec) directoryservice.Scope {
		return directoryservice.Scope{Incident: spec.Name}
	})
	h.routeChange("POST "+incidentsPath, role, getBodyScope,
		withBody(func(r *request, spec directory.IncidentSpec) (any, error) {
			return h.changeIncident(r, spec, r.getDirectory().OpenIncident)
		}))
	h.routeChange("POST "+incidentPath+"/members", role, getPathScope,
		withBody(func(r *request, spec directory.IncidentSpec) (any, error) {
			spec.Name = r.PathValue("name")
			return h.changeIncident(r, spec, r.getDirectory().ExtendIncident)
		}))
	h.route("GET "+incidentsPath, role, func(r *request) (any, error) {
		return awaitValue(r, h.config.Directory.ListIncidents)
	})
	h.route("GET "+incidentPath, role, func(r *request) (any, error) { return h.fetchIncident(r, r.PathValue("name")) })
	h.routeChange("DELETE "+incidentPath, role, getPathScope, func(r *request) (any, error) {
		return noContent{}, awaitError(r, func(done func(error)) {
			r.getDirectory().CloseIncident(r.caller.Name, r.PathValue("name"), done)
		})
	})
}

// changeIncident applies spec, and waits as the request says for the members to be reached.
func (h *Handler) changeIncident(
	r *request, spec directory.IncidentSpec,
	apply func(string, directory.IncidentSpec, func(directory.IncidentChange, error)),
) (any, error) {
	wait, err := parseParameter(r, "wait", time.ParseDuration)
	if err != nil {
		return nil, err
	}
	if wait < 0 || wait > maxIncidentWait {
		return nil, httpapi.NewError(http.StatusBadRequest, "wait is %s, expected 0s to %s", wait, maxIncidentWait)
	}
	spec.MayShortenRetention = r.caller.Role >= identity.RoleOperator
	change, isRepeated := directory.IncidentChange{Name: spec.Name}, true
	err = r.runOnce(func() (isComplete bool, err error) {
		if isRepeated, err = awaitValue(r, r.getDirectory().FetchIsApplied); isRepeated || err != nil {
			return false, err
		}
		change, err = await(r, func(done func(directory.IncidentChange, error)) { apply(r.caller.Name, spec, done) })
		if err == nil && change.IsRetentionChanged {
			err = h.extendRetention(r, change.Name)
		}
		return change.Warning == "" || r.recordWarning(), err
	})
	if isRepeated {
		// Without a record of its completion, the earlier attempt may have had a warning, or stopped before the stores.
		isComplete, _ := r.fetchOutcome(outcomeComplete)
		if !isComplete {
			err = cmp.Or(err, h.extendRetention(r, spec.Name))
		}
		if hadWarning, fetchErr := r.fetchOutcome(outcomeWarning); !isComplete || hadWarning || fetchErr != nil {
			change.Warning = "an earlier attempt of this request may have omitted members; add them again"
		}
	}
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(wait); ; time.Sleep(incidentPollInterval) {
		incident, err := h.fetchIncident(r, change.Name)
		if err != nil && !apierror.IsRefusal(err) && isRepeated && r.base != nil {
			// The earlier attempt may have used a substitute, because the range of the name has no majority.
			incident, err = h.fetchIncident(r, r.getDirectory().FindPreparedIncidentName(spec.Name))
		}
		change.Name = cmp.Or(incident.Name, change.Name) // A repeated attempt does not know a substitute name.
		incident.IncidentChange = change
		if apierror.IsRefusal(err) {
			// A refusal would claim that nothing was changed, and after status 503 a client would open it again.
			incident.IsClosed, incident.NotReached = true, []string{}
			return incident, nil
		}
		if err != nil || len(incident.NotReached) == 0 || !time.Now().Before(deadline) {
			return incident, err
		}
	}
}

func (h *Handler) fetchIncident(r *request, name string) (directory.IncidentInfo, error) {
	return await(r, func(done func(directory.IncidentInfo, error)) { h.config.Directory.FetchIncident(name, done) })
}

// OpenIncident opens an incident, or extends one that the caller opened. It returns when all members
// are reached, or after wait.
func (c *Client) OpenIncident(
	ctx context.Context, spec directory.IncidentSpec, wait time.Duration,
) (directory.IncidentInfo, error) {
	path := incidentsPath + "?" + url.Values{"wait": {wait.String()}}.Encode()
	return callPreparedForResult[directory.IncidentInfo](ctx, c, http.MethodPost, path, spec)
}

// ExtendIncident is like OpenIncident for any open incident.
func (c *Client) ExtendIncident(
	ctx context.Context, spec directory.IncidentSpec, wait time.Duration,
) (directory.IncidentInfo, error) {
	path := joinPath(incidentsPath, spec.Name) + "/members?" + url.Values{"wait": {wait.String()}}.Encode()
	return callPreparedForResult[directory.IncidentInfo](ctx, c, http.MethodPost, path, spec)
}

// ListIncidents returns the open incidents of the ranges that have a majority.
func (c *Client) ListIncidents(ctx context.Context) (directory.IncidentList, error) {
	return fetchJSON[directory.IncidentList](ctx, c, incidentsPath)
}

// GetIncident returns an incident and the members that are not reached.
func (c *Client) GetIncident(ctx context.Context, name string) (directory.IncidentInfo, error) {
	return fetchJSON[directory.IncidentInfo](ctx, c, joinPath(incidentsPath, name))
}

// CloseIncident deletes an incident group.
func (c *Client) CloseIncident(ctx context.Context, name string) error {
	return c.callPrepared(ctx, http.MethodDelete, joinPath(incidentsPath, name), nil, nil)
}
