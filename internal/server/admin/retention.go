package admin

import (
	"context"
	"math"
	"net/http"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

const retentionPath = "/v1/recording-retention"

// RetentionSetting is the retention of the groups without their own.
type RetentionSetting struct {
	Retention directory.Retention `json:"retention"`
}

func (h *Handler) addRetentionRoutes() {
	h.route("GET "+retentionPath, identity.RoleDispatcher, func(r *request) (any, error) {
		retention, err := await(r, h.config.Directory.FetchDefaultRetention)
		return RetentionSetting{retention}, err
	})
	h.routeWrite("PUT "+retentionPath, identity.RoleOperator, withBody(h.setDefaultRetention))
}

func (h *Handler) setDefaultRetention(r *request, setting RetentionSetting) (any, error) {
	if setting.Retention == directory.RetentionDefault {
		return nil, httpapi.NewError(http.StatusBadRequest, "retention is absent or default, expected off or a duration")
	}
	err := awaitError(r, func(done func(error)) {
		h.config.Directory.SetDefaultRetention(r.caller.Name, setting.Retention, done)
	})
	return setting, err
}

// checkRetention refuses a dispatcher's change that shortens a group's retention, or gives a new group less than
// the overlay's.
func (h *Handler) checkRetention(r *request, change directory.GroupChange) error {
	if change.Retention == nil || r.caller.Role >= identity.RoleOperator {
		return nil
	}
	service := h.config.Directory
	return awaitError(r, func(done func(error)) {
		service.FetchAccessHistory(wire.GroupID(change.Name), nil, func(access directory.RecordingAccess, err error) {
			minimum := access.GetRetention(math.MaxUint64)
			if !access.IsOpen && change.Mode != directory.ModeUpdate {
				minimum = service.ResolveRetention(directory.RetentionDefault)
			}
			if err == nil && service.ResolveRetention(*change.Retention) < minimum {
				err = directory.NewShorteningError(change.Name, minimum)
			}
			done(err)
		})
	})
}

// GetDefaultRetention returns the retention of the groups without their own.
func (c *Client) GetDefaultRetention(ctx context.Context) (RetentionSetting, error) {
	return callForResult[RetentionSetting](ctx, c, http.MethodGet, retentionPath, nil)
}

// SetDefaultRetention replaces the retention of the groups without their own.
func (c *Client) SetDefaultRetention(ctx context.Context, setting RetentionSetting) error {
	return c.Call(ctx, http.MethodPut, retentionPath, setting, nil)
}
