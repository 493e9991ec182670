package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

const (
	handsetsPath       = "/v1/handsets"
	handsetChangesPath = "/v1/handset-changes"
)

// Handset is a handset's record and whether it is registered with a server.
type Handset struct {
	directory.HandsetInfo
	IsConnected bool `json:"is_connected"`
}

func (h *Handler) addHandsetRoutes() {
	const handsetPath = handsetsPath + "/{name}"
	h.route("GET "+handsetsPath, identity.RoleDispatcher, h.listHandsets)
	h.route("GET "+handsetPath, identity.RoleDispatcher, h.getHandset)
	h.route("POST "+handsetPath, identity.RoleOperator, withBody(h.changeHandset))
	h.route("DELETE "+handsetPath, identity.RoleOperator, h.deleteHandset)
	h.route("POST "+handsetChangesPath, identity.RoleOperator, withBody(func(r *request, changes []directory.HandsetChange) (any, error) {
		return h.changeHandsets(r, changes)
	}))
}

func (h *Handler) listHandsets(r *request) (any, error) {
	tags := r.URL.Query()["tag"]
	records, err := await(r, func(done func([]directory.HandsetInfo, error)) { h.config.Directory.ListHandsets(tags, done) })
	if err != nil {
		return nil, err
	}
	slices.SortFunc(records, func(a, b directory.HandsetInfo) int { return strings.Compare(a.Name, b.Name) })
	return h.addPresence(r, records...)
}

func (h *Handler) getHandset(r *request) (any, error) {
	record, err := h.fetchHandset(r)
	if err != nil {
		return nil, err
	}
	handsets, err := h.addPresence(r, record)
	return handsets[0], err
}

func (h *Handler) fetchHandset(r *request) (directory.HandsetInfo, error) {
	return await(r, func(done func(directory.HandsetInfo, error)) {
		h.config.Directory.FetchHandset(r.PathValue("name"), done)
	})
}

func (h *Handler) addPresence(r *request, records ...directory.HandsetInfo) ([]Handset, error) {
	presence, err := awaitValue(r, func(done func(directory.Presence)) { h.config.Directory.FetchPresence("", done) })
	handsets := make([]Handset, len(records))
	for index, record := range records {
		handsets[index] = Handset{HandsetInfo: record, IsConnected: presence.Contains(record.Name)}
	}
	return handsets, err
}

func (h *Handler) changeHandset(r *request, change directory.HandsetChange) (any, error) {
	change.Name = r.PathValue("name")
	return takeResult(h.changeHandsets(r, []directory.HandsetChange{change}))
}

// changeHandsets refuses a change with which the calling operator would lock itself out.
func (h *Handler) changeHandsets(r *request, changes []directory.HandsetChange) ([]ChangeResult, error) {
	for _, change := range changes {
		isDemotion := change.Role != "" && change.Role != identity.RoleOperator.String()
		if change.Name == r.caller.Name && (isDemotion || change.Mode == directory.ModeRevoke || change.Mode == directory.ModeDelete) {
			return nil, httpapi.NewError(http.StatusConflict, "operator %q cannot revoke, delete or demote itself; another operator can", change.Name)
		}
	}
	return applyChanges(r, h.config.Directory.ChangeHandsets, changes)
}

// deleteHandset revokes and deletes the handset, and then removes it from its groups.
func (h *Handler) deleteHandset(r *request) (any, error) {
	record, err := h.fetchHandset(r)
	if err != nil {
		return nil, err
	}
	if _, err := h.changeHandset(r, directory.HandsetChange{Mode: directory.ModeDelete}); err != nil {
		return nil, err
	}
	for groups := range slices.Chunk(record.Groups, MaxBatchSize) {
		var removals []directory.GroupChange
		for _, group := range groups {
			removals = append(removals, directory.GroupChange{Mode: directory.ModeUpdate, Name: group, RemovedMembers: []string{record.Name}})
		}
		results, err := applyChanges(r, h.config.Directory.ChangeGroups, removals)
		// The record may still name a group that has just been deleted.
		results = slices.DeleteFunc(results, func(result ChangeResult) bool {
			return result.Failure != nil && result.Failure.Status == http.StatusNotFound
		})
		if err = cmp.Or(err, FindFailure(results)); err != nil {
			return nil, err
		}
	}
	return noContent{}, nil
}

// ListHandsets returns the handsets that have one of the tags, or all, sorted by name.
func (c *Client) ListHandsets(ctx context.Context, tags ...string) ([]Handset, error) {
	return callForResult[[]Handset](ctx, c, http.MethodGet, handsetsPath+"?"+url.Values{"tag": tags}.Encode(), nil)
}

// GetHandset returns one handset.
func (c *Client) GetHandset(ctx context.Context, name string) (Handset, error) {
	return callForResult[Handset](ctx, c, http.MethodGet, joinPath(handsetsPath, name), nil)
}

// ChangeHandset applies one change.
func (c *Client) ChangeHandset(ctx context.Context, change directory.HandsetChange) (ChangeResult, error) {
	if err := change.Validate(); err != nil {
		return ChangeResult{}, convertError(err)
	}
	return callForResult[ChangeResult](ctx, c, http.MethodPost, joinPath(handsetsPath, change.Name), change)
}

// ChangeHandsets applies at most MaxBatchSize changes and returns one result for each.
func (c *Client) ChangeHandsets(ctx context.Context, changes []directory.HandsetChange) ([]ChangeResult, error) {
	return postChanges(ctx, c, handsetChangesPath, changes, maxBatchRetries)
}

// DeleteHandset revokes a handset, deletes its record and removes it from its groups.
func (c *Client) DeleteHandset(ctx context.Context, name string) error {
	return c.Call(ctx, http.MethodDelete, joinPath(handsetsPath, name), nil, nil)
}
