package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/status"
)

type revokeRequest struct {
	// Token names the hold, so that a delayed or repeated request cannot end a later one.
	Token uint64 `json:"token"`
}

// RevokeResult is the answer to a request to revoke a hold.
type RevokeResult struct {
	// Holder is the handset that lost the floor. It is empty if the hold had already ended.
	Holder string `json:"holder"`
}

// groupTree is a status.Group that does not describe the floor.
type groupTree struct{ status.Group }

func (h *Handler) addFloorRoutes() {
	const groupPath, role = groupsPath + "/{name}", identity.RoleDispatcher
	h.route("GET "+groupPath+"/status", role, h.getGroupStatus)
	h.route("GET "+groupPath+"/tree", role, func(r *request) (any, error) {
		if err := r.checkCallAccess(r.PathValue("name")); err != nil {
			return nil, err
		}
		tree, err := awaitValue(r, func(done func(status.Group)) {
			h.config.Node.Status.FetchGroupTree(r.PathValue("name"), done)
		})
		return groupTree{tree}, err
	})
	h.route("POST "+groupPath+"/revoke-holder", role, withBody(h.revokeHolder))
}

// getGroupStatus counts the group's alarms as seen by the caller, unless it omits them.
func (h *Handler) getGroupStatus(r *request) (any, error) {
	omitsAlarms, err := parseParameter(r, "omit_emergencies", strconv.ParseBool)
	if err := cmp.Or(err, r.checkCallAccess(r.PathValue("name"))); err != nil {
		return nil, err
	}
	serve := func(r *request) (any, error) {
		return await(r, func(done func(status.Group, error)) {
			h.config.Node.Status.FetchGroup(r.PathValue("name"), func(groupStatus status.Group, err error) {
				if err == nil && !omitsAlarms {
					h.addGroupAlarms(r, &groupStatus)
				}
				done(groupStatus, err)
			})
		})
	}
	if omitsAlarms {
		return serve(r)
	}
	return withConfirmedView(h.config.Node.Status.ConfirmAlarms, serve)(r)
}

func (h *Handler) revokeHolder(r *request, body revokeRequest) (any, error) {
	if body.Token == 0 {
		return nil, httpapi.NewError(http.StatusBadRequest, "token is 0, expected the token of the hold to revoke")
	}
	if _, err := h.fetchGroup(r, r.PathValue("name"), false); err != nil {
		return nil, err
	}
	group := r.PathValue("name")
	return await(r, func(done func(RevokeResult, error)) {
		h.config.Node.Controller.RevokeHolder(wire.GroupID(group), body.Token, func(holder string, err error) {
			if holder == "" {
				done(RevokeResult{}, err)
				return
			}
			h.config.Directory.CommitAudit(directory.AuditEntry{
				Actor: r.caller.Name, Action: "floor.revoke", Target: group,
				Detail: fmt.Sprintf("holder %q, token %d", holder, body.Token),
			}, func(auditErr error) { done(RevokeResult{Holder: holder}, cmp.Or(err, auditErr)) })
		})
	})
}

// ShowGroup returns a group with its controller, floor and tree.
func (c *Client) ShowGroup(ctx context.Context, name string) (status.Group, error) {
	return fetchJSON[status.Group](ctx, c, joinPath(groupsPath, name)+"/status")
}

// ShowGroupFloor is ShowGroup without Emergencies, for a caller that would not display them.
func (c *Client) ShowGroupFloor(ctx context.Context, name string) (status.Group, error) {
	return fetchJSON[status.Group](ctx, c, joinPath(groupsPath, name)+"/status?omit_emergencies=true")
}

// ShowGroupTree is a cheaper ShowGroup that sets only Name, Range, Controller and Tree.
func (c *Client) ShowGroupTree(ctx context.Context, name string) (status.Group, error) {
	return fetchJSON[status.Group](ctx, c, joinPath(groupsPath, name)+"/tree")
}

// RevokeHolder ends the hold with token. It has no effect if that hold has ended.
func (c *Client) RevokeHolder(ctx context.Context, group string, token uint64) (RevokeResult, error) {
	return callForResult[RevokeResult](ctx, c, http.MethodPost,
		joinPath(groupsPath, group)+"/revoke-holder", revokeRequest{Token: token})
}
