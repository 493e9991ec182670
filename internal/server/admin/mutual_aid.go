package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"ringtalk/internal/base/identity"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/directory/directoryservice"
	"ringtalk/internal/network/httpapi"
)

const mutualAidPath = "/v1/mutual-aid"

// MutualAidEnd names the handsets that had the tag, sorted.
type MutualAidEnd struct {
	Deleted []string `json:"deleted"`
	// Kept lists those without an expiry date, which are no contractors.
	Kept []string `json:"kept"`
	// IsRepeated means that an earlier attempt has ended the aid. The lists are then empty.
	IsRepeated bool `json:"is_repeated,omitempty"`
}

func (h *Handler) addMutualAidRoutes() {
	h.routeChange("DELETE "+mutualAidPath+"/{tag}", identity.RoleOperator,
		withFixedScope(directoryservice.Scope{HasAllRanges: true}), h.endMutualAidOnce)
}

func (h *Handler) endMutualAidOnce(r *request) (any, error) {
	var result any = MutualAidEnd{Deleted: []string{}, Kept: []string{}, IsRepeated: true}
	err := r.runOnce(func() (isComplete bool, err error) {
		result, err = h.endMutualAid(r)
		return true, err
	})
	return result, err
}

// endMutualAid ends the access of the contractors that it finds, even if some ranges do not answer.
func (h *Handler) endMutualAid(r *request) (any, error) {
	tag := r.PathValue("tag")
	handsets, err := await(r, func(done func([]directory.HandsetInfo, error)) {
		h.config.Directory.ListHandsets([]string{tag}, done)
	})
	if err == nil && len(handsets) == 0 {
		return nil, httpapi.NewError(http.StatusNotFound, "no handset has the tag %q", tag)
	}
	result := MutualAidEnd{Deleted: []string{}, Kept: []string{}}
	var deletions []directory.HandsetChange
	for _, handset := range handsets {
		if handset.ExpiresAt.IsZero() {
			result.Kept = append(result.Kept, handset.Name)
			continue
		}
		result.Deleted = append(result.Deleted, handset.Name)
		deletions = append(deletions, directory.HandsetChange{Mode: directory.ModeDelete, Name: handset.Name})
	}
	if err := CheckOwnAccess(r.caller.Name, deletions); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(deletions, MaxBatchSize) {
		results, batchErr := applyChanges(r, r.getDirectory().ChangeHandsets, batch)
		err = cmp.Or(err, batchErr, FindFailure(results))
	}
	if err != nil {
		// The cause is not wrapped, because a refusal would claim that nothing was changed.
		failure := httpapi.NewError(http.StatusServiceUnavailable,
			"mutual aid %q has not ended for every handset; repeat the request: %v", tag, err)
		if httpapi.HasOutdatedBase(err) {
			failure.Reason = httpapi.ReasonPartlyOutdated
		}
		return nil, failure
	}
	slices.Sort(result.Deleted)
	slices.Sort(result.Kept)
	return result, h.recordAudit(r, "mutual_aid.end", tag, fmt.Sprint(len(result.Deleted), " handsets deleted"))
}

// EndMutualAid revokes and deletes every handset that has the tag and an expiry date.
func (c *Client) EndMutualAid(ctx context.Context, tag string) (MutualAidEnd, error) {
	return callPreparedForResult[MutualAidEnd](ctx, c, http.MethodDelete, joinPath(mutualAidPath, tag), nil)
}
