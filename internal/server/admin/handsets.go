package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/quality"
)

const (
	handsetsPath        = "/v1/handsets"
	handsetChangesPath  = "/v1/handset-changes"
	displayNamesPath    = "/v1/display-names"
	maxDisplayNameCount = 200
)

// Handset is a handset's record and whether it is registered with a server.
type Handset struct {
	directory.HandsetInfo
	IsConnected bool `json:"is_connected"`
	// Connections is absent in listings.
	Connections []quality.Connection `json:"connections,omitempty"`
}

func (h *Handler) addHandsetRoutes() {
	const handsetPath = handsetsPath + "/{name}"
	h.route("GET "+handsetsPath, identity.RoleDispatcher, h.listHandsets)
	h.route("GET "+handsetPath, identity.RoleDispatcher, h.getHandset)
	h.routeChange("POST "+handsetPath, identity.RoleOperator, withScopeBody(getHandsetScope),
		withBody(func(r *request, change directory.HandsetChange) (any, error) {
			change.Name = r.PathValue("name")
			return takeResult(h.changeHandsetFields(r, []directory.HandsetChange{change}))
		}))
	h.routeChange("DELETE "+handsetPath, identity.RoleOperator, func(r *request) (directoryservice.Scope, error) {
		return getHandsetScope(r, directory.HandsetChange{Mode: directory.ModeDelete}), nil
	}, func(r *request) (any, error) {
		return h.changeHandset(r, directory.HandsetChange{Mode: directory.ModeDelete})
	})
	h.route("GET "+displayNamesPath, identity.RoleCrew, h.listDisplayNames)
	h.routeChange("POST "+handsetChangesPath, identity.RoleOperator,
		withScopeBody(func(_ *request, changes []directory.HandsetChange) directoryservice.Scope {
			return directoryservice.Scope{Handsets: changes, IsBatch: true}
		}),
		withBody(func(r *request, changes []directory.HandsetChange) (any, error) {
			return h.changeHandsetFields(r, changes)
		}))
}

func getHandsetName(handset Handset) string { return handset.Name }

func (h *Handler) listHandsets(r *request) (any, error) {
	service, tags := h.config.Directory, r.URL.Query()["tag"]
	return serveListing(r, func(index int) (page[Handset], error) {
		encoded, err := awaitPage(r, func(done func(directoryservice.Page, error)) {
			service.FetchHandsetPage(index, tags, done)
		})
		if err != nil {
			return page[Handset]{}, err
		}
		records, err := encoded.DecodeHandsets()
		presence, presenceErr := awaitValue(r, func(done func(directory.Presence)) {
			service.FetchPagePresence(index, done)
		})
		handsets := make([]Handset, len(records))
		for index, record := range records {
			handsets[index] = Handset{HandsetInfo: record, IsConnected: presence.Contains(record.Name)}
		}
		return page[Handset]{handsets, encoded.Count}, cmp.Or(err, presenceErr)
	}, getHandsetName)
}

func (h *Handler) getHandset(r *request) (any, error) {
	record, err := h.fetchHandset(r)
	if err != nil {
		return nil, err
	}
	presence, err := awaitValue(r, func(done func(directory.Presence)) {
		h.config.Directory.FetchHandsetPresence(record.Name, done)
	})
	if err != nil {
		return nil, err
	}
	connections, err := awaitValue(r, func(done func([]quality.Connection)) {
		h.config.Node.Quality.FetchConnections(record.Name, done)
	})
	return Handset{HandsetInfo: record, IsConnected: presence.Contains(record.Name), Connections: connections}, err
}

func (h *Handler) fetchHandset(r *request) (directory.HandsetInfo, error) {
	return await(r, func(done func(directory.HandsetInfo, error)) {
		h.config.Directory.FetchHandset(r.PathValue("name"), done)
	})
}

func getHandsetScope(r *request, change directory.HandsetChange) directoryservice.Scope {
	change.Name = r.PathValue("name")
	return directoryservice.Scope{Handsets: []directory.HandsetChange{change}}
}

func (h *Handler) changeHandset(r *request, change directory.HandsetChange) (any, error) {
	change.Name = r.PathValue("name")
	return takeResult(h.changeHandsets(r, []directory.HandsetChange{change}))
}

// CheckOwnAccess refuses a change with which operator would lock itself out.
func CheckOwnAccess(operator string, changes []directory.HandsetChange) error {
	for _, change := range changes {
		isDemotion := change.Role != "" && change.Role != identity.RoleOperator.String()
		setsExpiry := change.ExpiresAt != nil && !change.ExpiresAt.IsZero()
		endsAccess := change.Mode == directory.ModeRevoke || change.Mode == directory.ModeDelete || setsExpiry
		if change.Name == operator && (isDemotion || endsAccess) {
			return httpapi.NewError(http.StatusConflict,
				"operator %q cannot revoke, delete or demote itself, or set its own expiry; another operator can", change.Name)
		}
	}
	return nil
}

func (h *Handler) changeHandsets(r *request, changes []directory.HandsetChange) ([]ChangeResult, error) {
	if err := CheckOwnAccess(r.caller.Name, changes); err != nil {
		return nil, err
	}
	isDeletion := func(change directory.HandsetChange) bool { return change.Mode == directory.ModeDelete }
	if !slices.ContainsFunc(changes, isDeletion) {
		return applyChanges(r, r.getDirectory().ChangeHandsets, changes)
	}
	var results []ChangeResult
	err := r.runOnce(func() (isComplete bool, err error) {
		results, err = applyChanges(r, r.getDirectory().ChangeHandsets, changes)
		return !slices.ContainsFunc(results, ChangeResult.isUnanswered), err
	})
	if err == nil && results == nil {
		return applyChanges(r, r.getDirectory().RepeatHandsetChanges, changes)
	}
	return results, err
}

func (h *Handler) listDisplayNames(r *request) (any, error) {
	names := r.URL.Query()["name"]
	if len(names) > maxDisplayNameCount {
		return nil, httpapi.NewError(http.StatusBadRequest, "request has %d names, the limit is %d",
			len(names), maxDisplayNameCount)
	}
	return awaitValue(r, func(done func(map[string]string)) { h.config.Directory.FetchDisplayNames(names, done) })
}

// ListHandsets returns the handsets that have one of the tags, or all, sorted by name.
func (c *Client) ListHandsets(ctx context.Context, tags ...string) ([]Handset, error) {
	return fetchListing(ctx, c, handsetsPath, url.Values{"tag": tags}, getHandsetName)
}

// ListRestoredHandsets is ListHandsets without the ranges that await their restore.
func (c *Client) ListRestoredHandsets(ctx context.Context) ([]Handset, error) {
	return fetchListing(ctx, c, handsetsPath, url.Values{restoredOnlyParameter: {"true"}}, getHandsetName)
}

// GetHandset returns one handset.
func (c *Client) GetHandset(ctx context.Context, name string) (Handset, error) {
	return fetchJSON[Handset](ctx, c, joinPath(handsetsPath, name))
}

// ChangeHandset applies one change.
func (c *Client) ChangeHandset(ctx context.Context, change directory.HandsetChange) (ChangeResult, error) {
	if err := change.Validate(); err != nil {
		return ChangeResult{}, convertError(err)
	}
	return callPreparedForResult[ChangeResult](ctx, c, http.MethodPost, joinPath(handsetsPath, change.Name), change)
}

// ChangeHandsets applies at most MaxBatchSize changes and returns one result for each.
func (c *Client) ChangeHandsets(ctx context.Context, changes []directory.HandsetChange) ([]ChangeResult, error) {
	return postChanges(ctx, c, handsetChangesPath, changes, maxBatchRetries)
}

// DeleteHandset revokes a handset, deletes its record and removes it from its groups.
func (c *Client) DeleteHandset(ctx context.Context, name string) error {
	_, err := c.DeleteHandsetForResult(ctx, name)
	return err
}

// DeleteHandsetForResult is DeleteHandset, and also returns the fallback groups that have not confirmed it.
func (c *Client) DeleteHandsetForResult(ctx context.Context, name string) (ChangeResult, error) {
	return callPreparedForResult[ChangeResult](ctx, c, http.MethodDelete, joinPath(handsetsPath, name), nil)
}
