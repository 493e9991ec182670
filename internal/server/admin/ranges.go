package admin

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringtalk/internal/alarm"
	"ringtalk/internal/base/identity"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/restore"
	"ringtalk/internal/cluster/replica"
	"ringtalk/internal/floor/controller"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/drain"
)

const (
	rangesPath  = "/v1/ranges"
	rangePath   = rangesPath + "/{id}"
	repairsPath = rangesPath + "/repairs"
	// commandVersionParameter has the protocol version of the Client that exports a range, from version 5.
	commandVersionParameter = "command_version"
)

func (h *Handler) addRangeRoutes() {
	const role = identity.RoleOperator
	h.route("GET "+rangePath+"/snapshot", role, h.withRange(h.exportRange))
	h.route("GET "+rangePath+"/generation", role, h.withRange(h.fetchGeneration))
	// The body is a JSON string in base64.
	snapshotLimit := requestLimit{
		h.adminLimit.slots, int64(base64.StdEncoding.EncodedLen(replica.MaxImportSize) + len(`""`)),
	}
	h.routeWithLimit("PUT "+rangePath+"/snapshot", role, snapshotLimit, h.confirmRole(role, h.withRange(h.importRange)))
	h.route("GET "+repairsPath, role, func(r *request) (any, error) { return await(r, h.config.Directory.ListRepairs) })
	h.route("GET "+rangePath+"/recovery", role, h.withRange(h.recoverRange))
	h.route("POST "+rangePath+"/recovery", role, h.withRange(h.recoverRange))
}

// withRange adapts a function that takes the range of the request's path.
func (h *Handler) withRange(serve func(*request, wire.RangeID) (any, error)) serveFunc {
	return func(r *request) (any, error) {
		rangeCount := h.config.Node.Overlay.RangeCount()
		index, err := strconv.Atoi(r.PathValue("id"))
		if err != nil || index < 0 || index >= rangeCount {
			return nil, httpapi.NewError(http.StatusNotFound, "range is %q, expected 0 to %d",
				r.PathValue("id"), rangeCount-1)
		}
		return serve(r, wire.RangeID(index))
	}
}

func (h *Handler) exportRange(r *request, rangeID wire.RangeID) (any, error) {
	exported, err := await(r, func(done func([]byte, error)) { h.config.Node.Controller.ExportRange(rangeID, done) })
	if err != nil {
		return nil, err
	}
	if err := h.checkBackupCommand(r, rangeID); err != nil {
		return nil, err
	}
	return restore.SetExportVersion(exported)
}

func newOldCommandError(effect string) error {
	return httpapi.NewError(http.StatusConflict,
		"the ringtalk command of an earlier release may %s; use that of the servers' release", effect)
}

// checkBackupCommand refuses the command of an earlier release while the overlay has state that those of protocol
// version 3 silently omit. Their requests do not differ from those of version 4, which must work during an upgrade.
func (h *Handler) checkBackupCommand(r *request, rangeID wire.RangeID) error {
	if !r.isSignedByKey || r.URL.Query().Has(commandVersionParameter) {
		return nil
	}
	return awaitError(r, func(done func(error)) {
		isOmitted := func(info alarm.Info) bool { return info.IsAcknowledged() && !info.IsResolved() }
		switch {
		case h.config.Node.Overlay.ClusterVersion() < wire.ProtocolVersion5:
			done(nil)
		case slices.ContainsFunc(h.config.Node.Alarms.ListAlarms(true), isOmitted):
			done(newOldCommandError("omit the alarms that are acknowledged and not resolved"))
		default:
			h.config.Directory.FetchRestoreState(rangeID, func(current *wire.RestoreState, err error) {
				if current.GetAwaitsRestore() {
					err = newOldCommandError("take a range that awaits its restore for an empty one")
				}
				done(err)
			})
		}
	})
}

func (h *Handler) fetchGeneration(r *request, rangeID wire.RangeID) (any, error) {
	answer, err := await(r, func(done func(*wire.DirectoryAnswer, error)) {
		h.config.Directory.FetchAnswer(rangeID, &wire.DirectoryQuery{}, done)
	})
	return answer.GetGeneration(), err
}

func (h *Handler) importRange(r *request, rangeID wire.RangeID) (any, error) {
	var baseGeneration *uint64
	if text := r.Header.Get(httpapi.BaseGenerationHeader); text != "" {
		generation, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, httpapi.NewError(http.StatusBadRequest, "%s is %.40q, expected a number", httpapi.BaseGenerationHeader, text)
		}
		baseGeneration = &generation
	}
	var snapshot []byte
	if err := r.decodeBody(&snapshot); err != nil {
		return nil, err
	}
	snapshot, err := h.correctSnapshot(r, rangeID, snapshot)
	if err == nil {
		snapshot, err = h.keepFirstOperator(r, rangeID, snapshot)
	}
	if err == nil {
		snapshot, err = h.keepTicketKeys(r, rangeID, snapshot)
	}
	if err != nil {
		return nil, err
	}
	_, err = awaitRangeOperation(r, rangeID, "range.restore", "", func(done func(error)) {
		r.getDirectory().ImportRange(rangeID, snapshot, baseGeneration, done)
	})
	if errors.Is(err, replica.ErrInvalidRequest) {
		return nil, httpapi.NewError(http.StatusBadRequest, "snapshot of range %d: %v", rangeID, err)
	}
	return noContent{}, err
}

func (h *Handler) keepFirstOperator(r *request, rangeID wire.RangeID, snapshot []byte) ([]byte, error) {
	current, err := awaitValue(r, func(done func(*wire.Revocation)) { done(h.config.Directory.FindAccessEntry(r.caller)) })
	if err != nil {
		return nil, err
	}
	if snapshot, err = restore.KeepFirstOperator(snapshot, r.caller, current, time.Now()); err != nil {
		return nil, err
	}
	later, err := await(r, func(done func(*wire.HandsetRecord, error)) { h.config.Directory.FetchFirstOperator(rangeID, done) })
	if err != nil {
		return nil, err
	}
	return snapshot, restore.CheckFirstOperator(snapshot, later)
}

func (h *Handler) keepTicketKeys(r *request, rangeID wire.RangeID, snapshot []byte) ([]byte, error) {
	keys, err := await(r, func(done func(controller.RangeKeys, error)) {
		h.config.Node.Controller.FetchRangeKeys(rangeID, done)
	})
	if err != nil {
		return nil, err
	}
	return keys.AddToSnapshot(snapshot), nil
}

// correctSnapshot repeats the later removals in a snapshot, unless the client has. The range's repair adds those of
// the sources that are unavailable now.
func (h *Handler) correctSnapshot(r *request, rangeID wire.RangeID, snapshot []byte) ([]byte, error) {
	info, err := restore.InspectSnapshot(snapshot)
	if err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "snapshot of range %d: %v", rangeID, err)
	}
	if info.LacksImportPlan {
		return nil, newOldCommandError("discard a part of the snapshot")
	}
	if err := h.checkRestorable(r, rangeID, info.RestoreState); err != nil || !info.NeedsCorrection {
		return snapshot, err
	}
	options := restore.Import{Time: time.Now()}
	history, err := awaitValue(r, func(done func(*restore.AccessHistory)) {
		h.config.Directory.FetchChangeHistory(rangeID, info.Version, func(history *restore.AccessHistory, err error) {
			options.IsHistoryComplete, options.ClusterVersion = err == nil, h.config.Node.Overlay.ClusterVersion()
			done(history)
		})
	})
	if err == nil {
		snapshot, _, err = history.CorrectSnapshot(snapshot, options)
	}
	return snapshot, err
}

func (h *Handler) recoverRange(r *request, rangeID wire.RangeID) (any, error) {
	isDryRun := r.Method != http.MethodPost
	start := func(done func(drain.RangeRecovery, error)) {
		h.config.Node.Drain.RecoverRange(rangeID, isDryRun, r.isAbandoned, done)
	}
	if isDryRun {
		return await(r, start)
	}
	return awaitOperation(r, start, func(recovery drain.RangeRecovery) directory.AuditEntry {
		return directory.AuditEntry{
			Action: "range.recover", Target: fmt.Sprint("range ", rangeID), Detail: "lost " + strings.Join(recovery.Lost, ", "),
		}
	})
}

func formatRangePath(rangeID wire.RangeID, resource string) string {
	return fmt.Sprintf("%s/%d/%s", rangesPath, rangeID, resource)
}

// ExportRange returns a consistent snapshot of one range.
func (c *Client) ExportRange(ctx context.Context, rangeID wire.RangeID) ([]byte, error) {
	path := fmt.Sprintf("%s?%s=%d", formatRangePath(rangeID, "snapshot"), commandVersionParameter, wire.CurrentProtocolVersion)
	return fetchJSON[[]byte](ctx, c, path)
}

// ImportRange replaces the state of one range with a snapshot, in a new generation. Once it has succeeded, no delayed
// attempt applies.
func (c *Client) ImportRange(ctx context.Context, rangeID wire.RangeID, snapshot []byte) error {
	generation, err := fetchJSON[uint64](ctx, c, formatRangePath(rangeID, "generation"))
	if err == nil {
		ctx = httpapi.WithBaseGeneration(ctx, generation)
	} else if httpapi.GetStatus(err) != http.StatusNotFound { // Protocol version 4 lacks that route.
		return err
	}
	return c.Call(ctx, http.MethodPut, formatRangePath(rangeID, "snapshot"), snapshot, nil)
}
