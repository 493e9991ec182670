package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/directory/state"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/replaced"
)

func (h *Handler) addLossRoutes() {
	const role = identity.RoleOperator
	h.routeWrite("POST "+rangePath+"/empty", role, h.withRange(h.continueEmpty))
	h.route("GET "+rangePath+"/replaced", role, h.withReplacedState(h.exportReplacedState))
	h.routeWrite("DELETE "+rangePath+"/replaced", role, h.withReplacedState(h.discardReplacedState))
}

func (h *Handler) continueEmpty(r *request, rangeID wire.RangeID) (any, error) {
	return awaitRangeOperation(r, rangeID, "range.empty", "", func(done func(error)) {
		h.config.Directory.ContinueEmpty(rangeID, done)
	})
}

// awaitRangeOperation is awaitOperation for an action on a range that has no result.
func awaitRangeOperation(
	r *request, rangeID wire.RangeID, action, detail string, start func(done func(error)),
) (noContent, error) {
	return awaitOperation(r, func(done func(noContent, error)) {
		start(func(err error) { done(noContent{}, err) })
	}, func(noContent) directory.AuditEntry {
		return directory.AuditEntry{Action: action, Target: fmt.Sprint("range ", rangeID), Detail: detail}
	})
}

// checkRestorable gives the range's own refusal of a snapshot its reason.
func (h *Handler) checkRestorable(r *request, rangeID wire.RangeID, imported *wire.RestoreState) error {
	current, err := await(r, func(done func(*wire.RestoreState, error)) {
		h.config.Directory.FetchRestoreState(rangeID, done)
	})
	if refusal := state.CheckRestorable(current, imported); refusal != nil {
		return httpapi.NewError(http.StatusConflict, "%v", refusal)
	}
	if err == nil && imported.GetAwaitsRestore() && !current.GetAwaitsRestore() {
		return httpapi.NewError(http.StatusConflict, "the backup lacks range %d, which awaited its restore when it was written", rangeID)
	}
	return err
}

func (h *Handler) withReplacedState(serve func(*request, replaced.Reference) (any, error)) serveFunc {
	return h.withRange(func(r *request, rangeID wire.RangeID) (any, error) {
		generation, err := parseParameter(r, "rebuild_generation", func(text string) (uint64, error) {
			return strconv.ParseUint(text, 10, 64)
		})
		server := r.URL.Query().Get("server")
		if err != nil {
			return nil, err
		} else if server == "" {
			return nil, httpapi.NewError(http.StatusBadRequest, "query parameter server is missing")
		}
		return serve(r, replaced.Reference{Server: server, Range: rangeID, RebuildGeneration: generation})
	})
}

func (h *Handler) exportReplacedState(r *request, reference replaced.Reference) (any, error) {
	exported, err := await(r, func(done func([]byte, error)) { h.config.Node.Replaced.FetchState(reference, done) })
	if err != nil {
		return nil, err
	}
	return restore.SetExportVersion(exported)
}

func (h *Handler) discardReplacedState(r *request, reference replaced.Reference) (any, error) {
	return awaitRangeOperation(r, reference.Range, "range.discard", "on "+reference.Server, func(done func(error)) {
		h.config.Node.Replaced.DiscardState(reference, done)
	})
}

// ContinueEmpty ends a range's wait for its restore without a backup.
func (c *Client) ContinueEmpty(ctx context.Context, rangeID wire.RangeID) error {
	return c.Call(ctx, http.MethodPost, formatRangePath(rangeID, "empty"), nil, nil)
}

func formatReplacedPath(reference replaced.Reference) string {
	query := url.Values{
		"server": {reference.Server}, "rebuild_generation": {strconv.FormatUint(reference.RebuildGeneration, 10)},
	}
	return formatRangePath(reference.Range, "replaced?"+query.Encode())
}

// ExportReplacedState returns the state of conflict for ImportRange.
func (c *Client) ExportReplacedState(ctx context.Context, conflict replaced.Conflict) ([]byte, error) {
	exported, err := fetchJSON[[]byte](ctx, c, formatReplacedPath(conflict.Reference))
	if err != nil {
		return nil, err
	}
	return restore.MarkReplaced(exported, conflict.ForkVersion)
}

// DiscardReplacedStates deletes the replaced states of all reachable servers, and returns their conflicts.
func (c *Client) DiscardReplacedStates(ctx context.Context) ([]replaced.Conflict, error) {
	clusterStatus, err := c.GetStatus(ctx)
	for _, conflict := range clusterStatus.Conflicts {
		if err := c.Call(ctx, http.MethodDelete, formatReplacedPath(conflict.Reference), nil, nil); err != nil {
			return nil, fmt.Errorf("range %d on %s: %w", conflict.Range, conflict.Server, err)
		}
	}
	return append([]replaced.Conflict{}, clusterStatus.Conflicts...), err
}
