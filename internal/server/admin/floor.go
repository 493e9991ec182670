package admin

import (
	"context"
	"net/http"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/operations"
)

type revokeRequest struct {
	// Token names the hold, so that a delayed or repeated request cannot end a later one.
	Token uint64 `json:"token"`
}

func (h *Handler) addFloorRoutes() {
	const groupPath, role = groupsPath + "/{name}", identity.RoleDispatcher
	h.route("GET "+groupPath+"/status", role, func(r *request) (any, error) {
		return await(r, func(done func(operations.GroupStatus, error)) {
			h.config.Operations.FetchGroupStatus(r.PathValue("name"), done)
		})
	})
	h.route("GET "+groupPath+"/tree", role, func(r *request) (any, error) {
		return awaitValue(r, func(done func(operations.GroupStatus)) { h.config.Operations.FetchGroupTree(r.PathValue("name"), done) })
	})
	h.route("POST "+groupPath+"/revoke-holder", role, withBody(func(r *request, body revokeRequest) (any, error) {
		if body.Token == 0 {
			return nil, httpapi.NewError(http.StatusBadRequest, "token is 0, expected the token of the hold to revoke")
		}
		return h.changeFloor(r, func(groupID wire.ID, done func(error)) {
			h.config.Operations.Controller.RevokeHolder(groupID, body.Token, done)
		})
	}))
	h.route("POST "+groupPath+"/acknowledge-emergency", role, func(r *request) (any, error) {
		return h.changeFloor(r, h.config.Operations.Controller.AcknowledgeEmergency)
	})
}

// changeFloor runs change if the group of the request's path exists.
func (h *Handler) changeFloor(r *request, change func(groupID wire.ID, done func(error))) (any, error) {
	if _, err := h.getGroup(r); err != nil {
		return nil, err
	}
	return noContent{}, awaitError(r, func(done func(error)) { change(wire.GroupID(r.PathValue("name")), done) })
}

// ShowGroup returns a group with its controller, floor and tree.
func (c *Client) ShowGroup(ctx context.Context, name string) (operations.GroupStatus, error) {
	return callForResult[operations.GroupStatus](ctx, c, http.MethodGet, joinPath(groupsPath, name)+"/status", nil)
}

// ShowGroupTree is a cheaper ShowGroup that sets only Name, Range, Controller and Tree.
func (c *Client) ShowGroupTree(ctx context.Context, name string) (operations.GroupStatus, error) {
	return callForResult[operations.GroupStatus](ctx, c, http.MethodGet, joinPath(groupsPath, name)+"/tree", nil)
}

// RevokeHolder ends the hold with token. It has no effect if that hold has ended.
func (c *Client) RevokeHolder(ctx context.Context, group string, token uint64) error {
	return c.Call(ctx, http.MethodPost, joinPath(groupsPath, group)+"/revoke-holder", revokeRequest{Token: token}, nil)
}

// AcknowledgeEmergency clears the group's unacknowledged emergencies.
func (c *Client) AcknowledgeEmergency(ctx context.Context, group string) error {
	return c.Call(ctx, http.MethodPost, joinPath(groupsPath, group)+"/acknowledge-emergency", nil, nil)
}
