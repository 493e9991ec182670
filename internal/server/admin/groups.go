package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
)

const (
	groupsPath       = "/v1/groups"
	groupChangesPath = "/v1/group-changes"
)

func (h *Handler) addGroupRoutes() {
	const groupPath, role = groupsPath + "/{name}", identity.RoleDispatcher
	h.route("GET "+groupsPath, role, h.listGroups)
	h.route("GET "+groupPath, role, h.getGroup)
	h.routeChange("POST "+groupPath, role, withScopeBody(getGroupScope), withBody(h.changeGroup))
	h.routeChange("DELETE "+groupPath, role, func(r *request) (directoryservice.Scope, error) {
		return getGroupScope(r, directory.GroupChange{}), nil
	}, func(r *request) (any, error) {
		return h.changeGroup(r, directory.GroupChange{Mode: directory.ModeDelete})
	})
	h.routeChange("POST "+groupChangesPath, role,
		withScopeBody(func(_ *request, changes []directory.GroupChange) directoryservice.Scope {
			return directoryservice.Scope{Groups: changes, IsBatch: true}
		}),
		withBody(func(r *request, changes []directory.GroupChange) (any, error) {
			return h.changeGroupsAndSubstitutes(r, changes)
		}))
}

func (h *Handler) listGroups(r *request) (any, error) {
	withMembers, err := parseParameter(r, "members", strconv.ParseBool)
	if err != nil {
		return nil, err
	}
	return serveListing(r, func(index int) (page[directory.GroupInfo], error) {
		encoded, err := awaitPage(r, func(done func(directoryservice.Page, error)) {
			h.config.Directory.FetchGroupPage(index, withMembers, done)
		})
		groups, decodeErr := encoded.DecodeGroups()
		return page[directory.GroupInfo]{groups, encoded.Count}, cmp.Or(err, decodeErr)
	}, getGroupName)
}

func getGroupName(group directory.GroupInfo) string { return group.Name }

func (h *Handler) getGroup(r *request) (any, error) {
	return h.fetchGroup(r, r.PathValue("name"), true)
}

func (h *Handler) fetchGroup(r *request, name string, withMembers bool) (directory.GroupInfo, error) {
	encoded, err := await(r, func(done func(directoryservice.Page, error)) {
		h.config.Directory.FetchSingleGroup(name, withMembers, done)
	})
	if err != nil {
		return directory.GroupInfo{}, err
	}
	return encoded.DecodeGroup(name)
}

func getGroupScope(r *request, change directory.GroupChange) directoryservice.Scope {
	change.Name = r.PathValue("name")
	return directoryservice.Scope{Groups: []directory.GroupChange{change}}
}

func (h *Handler) changeGroup(r *request, change directory.GroupChange) (any, error) {
	change.Name = r.PathValue("name")
	return takeResult(h.changeGroupsAndSubstitutes(r, []directory.GroupChange{change}))
}

// ListGroups returns all groups, incident groups included, sorted by name and without members.
func (c *Client) ListGroups(ctx context.Context) ([]directory.GroupInfo, error) {
	return fetchListing(ctx, c, groupsPath, nil, getGroupName)
}

// ListGroupsWithMembers is ListGroups with the members.
func (c *Client) ListGroupsWithMembers(ctx context.Context) ([]directory.GroupInfo, error) {
	return fetchListing(ctx, c, groupsPath, url.Values{"members": {"true"}}, getGroupName)
}

// ListRestoredGroups is ListGroups without the ranges that await their restore.
func (c *Client) ListRestoredGroups(ctx context.Context) ([]directory.GroupInfo, error) {
	return fetchListing(ctx, c, groupsPath, url.Values{restoredOnlyParameter: {"true"}}, getGroupName)
}

// GetGroup returns a group with its members.
func (c *Client) GetGroup(ctx context.Context, name string) (directory.GroupInfo, error) {
	return fetchJSON[directory.GroupInfo](ctx, c, joinPath(groupsPath, name))
}

// ChangeGroup applies one change.
func (c *Client) ChangeGroup(ctx context.Context, change directory.GroupChange) error {
	if err := change.Validate(); err != nil {
		return convertError(err)
	}
	path := joinPath(groupsPath, change.Name)
	if change.Mode == directory.ModeCreate && countMembers(change) > maxBatchMembers {
		// The members take several log entries. Only an update can be repeated after a failure between two.
		creation := change
		creation.Members, creation.RemovedMembers, change.Mode = nil, nil, directory.ModeUpdate
		if err := c.callPrepared(ctx, http.MethodPost, path, creation, nil); err != nil {
			return err
		}
	}
	return c.callPrepared(ctx, http.MethodPost, path, change, nil)
}

// DeleteGroup deletes a group.
func (c *Client) DeleteGroup(ctx context.Context, name string) error {
	return c.callPrepared(ctx, http.MethodDelete, joinPath(groupsPath, name), nil, nil)
}

// PutGroups applies any number of changes in batches, and stops after a batch with a failure.
func (c *Client) PutGroups(ctx context.Context, changes []directory.GroupChange) error {
	for _, batch := range BatchGroupChanges(changes) {
		results, err := postChanges(ctx, c, groupChangesPath, batch, maxBatchRetries)
		if err = cmp.Or(err, FindFailure(results)); err != nil {
			return err
		}
	}
	return nil
}
