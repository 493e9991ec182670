package admin

import (
	"context"
	"errors"
	"net/http"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/network/httpapi"
)

const fallbackGroupsPath = "/v1/fallback-groups"

// FallbackChange is the result of the creation or the recovery of a site's fallback group.
type FallbackChange struct {
	Site string `json:"site"`
	Name string `json:"name"`
}

func (h *Handler) addFallbackRoutes() {
	const sitePath = fallbackGroupsPath + "/{site}"
	h.routeWrite("POST "+sitePath, identity.RoleOperator, func(r *request) (any, error) {
		return changeFallbackGroup(r, "fallback.add", h.config.Node.Overlay.SelectFallbackGroup, h.config.Node.Host.PinRange)
	})
	// Like that of any range, the recovery must work while others have no majority.
	h.route("POST "+sitePath+"/recovery", identity.RoleOperator, func(r *request) (any, error) {
		return changeFallbackGroup(r, "fallback.recover", wire.FormatFallbackGroup, func(site string, done func(error)) {
			h.config.Node.Host.ForceRecoveryUnlessAbandoned(wire.GetSiteRange(site), false, r.isAbandoned,
				func(_ replica.RecoveryReport, err error) { done(err) })
		})
	})
}

func changeFallbackGroup(
	r *request, action string, getName func(site string) string, apply func(site string, done func(error)),
) (any, error) {
	return awaitOperation(r, func(done func(FallbackChange, error)) {
		change := FallbackChange{Site: r.PathValue("site"), Name: getName(r.PathValue("site"))}
		apply(change.Site, func(err error) {
			if errors.Is(err, replica.ErrRangeAvailable) {
				err = httpapi.NewError(http.StatusConflict, "%s has a majority and needs no recovery", change.Name)
			} else if errors.Is(err, replica.ErrPinningRefused) {
				err = httpapi.NewError(http.StatusConflict, "%v", err)
			}
			done(change, err)
		})
	}, func(change FallbackChange) directory.AuditEntry {
		return directory.AuditEntry{Action: action, Target: change.Name}
	})
}

// AddFallbackGroup creates the fallback group of site, unless it exists.
func (c *Client) AddFallbackGroup(ctx context.Context, site string) (change FallbackChange, err error) {
	err = c.Call(ctx, http.MethodPost, joinPath(fallbackGroupsPath, site), nil, &change)
	return change, err
}

// RecoverFallbackGroup rebuilds the fallback group of site after the permanent loss of its majority.
func (c *Client) RecoverFallbackGroup(ctx context.Context, site string) (change FallbackChange, err error) {
	err = c.Call(ctx, http.MethodPost, joinPath(fallbackGroupsPath, site)+"/recovery", nil, &change)
	return change, err
}
