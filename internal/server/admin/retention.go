package admin

import (
	"context"
	"math"
	"net/http"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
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
	h.routeChange("PUT "+retentionPath, identity.RoleOperator,
		withFixedScope(directoryservice.Scope{HasSetting: true}), withBody(h.setDefaultRetention))
}

func (h *Handler) setDefaultRetention(r *request, setting RetentionSetting) (any, error) {
	if setting.Retention == directory.RetentionDefault {
		return nil, httpapi.NewError(http.StatusBadRequest, "retention is absent or default, expected off or a duration")
	}
	err := r.runOnce(func() (isComplete bool, err error) {
		return true, awaitError(r, func(done func(error)) {
			r.getDirectory().SetDefaultRetention(r.caller.Name, setting.Retention, done)
		})
	})
	if err == nil {
		err = h.extendRetention(r, "")
	}
	return setting, err
}

// extendRetention applies a changed retention to the stored bursts of group, or of all if it is empty. The server
// repeats that for a store that fails, which denies no burst meanwhile, so only the end of the request is an error.
func (h *Handler) extendRetention(r *request, group string) error {
	return awaitError(r, func(done func(error)) {
		h.config.Node.Recordings.Store.ExtendRetention(group, func([]string, error) { done(nil) })
	})
}

// extendChangedRetentions is extendRetention for the changes that may have set the retention of an existing group.
func (h *Handler) extendChangedRetentions(r *request, changes []directory.GroupChange) error {
	changes = slices.DeleteFunc(slices.Clone(changes), func(change directory.GroupChange) bool {
		return change.Retention == nil || change.Mode == directory.ModeCreate
	})
	switch len(changes) {
	case 0:
		return nil
	case 1:
		return h.extendRetention(r, changes[0].Name)
	default:
		return h.extendRetention(r, "")
	}
}

// checkRetention refuses a dispatcher's change that shortens a group's retention, or gives a new group less than
// it would get by default.
func (h *Handler) checkRetention(r *request, change directory.GroupChange) error {
	if change.Retention == nil || r.caller.Role >= identity.RoleOperator {
		return nil
	}
	service := h.config.Directory
	return awaitError(r, func(done func(error)) {
		service.FetchAccessHistory(wire.GroupID(change.Name), nil, func(access directory.RecordingAccess, err error) {
			minimum := access.GetRetention(math.MaxUint64)
			if !access.IsOpen && change.Mode != directory.ModeUpdate {
				minimum = access.NewGroupRetention
			} else if access.IsUnknownGroup {
				minimum = 0 // The change fails with status 404.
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
	return fetchJSON[RetentionSetting](ctx, c, retentionPath)
}

// SetDefaultRetention replaces the retention of the groups without their own.
func (c *Client) SetDefaultRetention(ctx context.Context, setting RetentionSetting) error {
	return c.callPrepared(ctx, http.MethodPut, retentionPath, setting, nil)
}
