package admin

import (
	"cmp"
	"net/http"
	"slices"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

// maxBatchMembers bounds the memberships in one log entry, which every replica applies without
// interruption. A larger change of a group takes several entries.
const maxBatchMembers = 2500

func countMembers(change directory.GroupChange) int {
	if change.Mode == directory.ModeDelete {
		return 0
	}
	return len(change.Members) + len(change.RemovedMembers)
}

// BatchGroupChanges cuts changes into batches of at most MaxBatchSize changes and maxBatchMembers
// memberships. A larger change is a batch of its own.
func BatchGroupChanges(changes []directory.GroupChange) (batches [][]directory.GroupChange) {
	for len(changes) > 0 {
		count, memberCount := 1, countMembers(changes[0])
		for ; count < min(len(changes), MaxBatchSize); count++ {
			if memberCount += countMembers(changes[count]); memberCount > maxBatchMembers {
				break
			}
		}
		batches, changes = append(batches, changes[:count]), changes[count:]
	}
	return batches
}

// changeGroups applies changes in order, one batch at a time.
func (h *Handler) changeGroups(r *request, changes []directory.GroupChange) ([]ChangeResult, error) {
	if err := checkBatchSize(len(changes)); err != nil {
		return nil, err
	}
	for _, change := range changes {
		if err := h.checkRetention(r, change); err != nil {
			return nil, err
		}
	}
	results := []ChangeResult{}
	for _, batch := range BatchGroupChanges(changes) {
		if countMembers(batch[0]) > maxBatchMembers {
			results = append(results, newChangeResult(directory.Outcome{Err: h.applyLargeChange(r, batch[0])}))
			continue
		}
		batchResults, err := applyChanges(r, r.getDirectory().ChangeGroups, batch)
		if err != nil {
			return nil, err
		}
		results = append(results, batchResults...)
	}
	return results, h.extendChangedRetentions(r, changes)
}

// applyLargeChange checks the whole of change, and then applies it in parts.
func (h *Handler) applyLargeChange(r *request, change directory.GroupChange) error {
	if err := change.Validate(); err != nil {
		return err
	}
	current, err := h.fetchGroup(r, change.Name, true)
	if err != nil && convertError(err).Status != http.StatusNotFound {
		return err
	}
	parts, err := splitChange(change, current)
	if err != nil {
		return err
	}
	service := r.getDirectory()
	return applyParts(parts, func(part directory.GroupChange) error {
		outcomes, err := awaitValue(r, func(done func([]directory.Outcome)) {
			service.ChangeGroups(r.caller.Name, []directory.GroupChange{part}, done)
		})
		return cmp.Or(err, directory.FindError(outcomes))
	})
}

// applyParts stops at the first of parts that may not have applied.
func applyParts(parts []directory.GroupChange, applyPart func(directory.GroupChange) error) error {
	for index, part := range parts {
		if err := applyPart(part); err != nil && index > 0 {
			failure := httpapi.NewError(http.StatusServiceUnavailable,
				"group %q has only %d of the %d parts of the change; repeat it, with mode merge instead of create: %v", part.Name, index, len(parts), err)
			failure.Reason = convertError(err).Reason
			return failure
		} else if err != nil {
			return err
		}
	}
	return nil
}

// splitChange returns small changes that together have the effect of change on current, which is the
// zero value for a new group. The first has the mode and the settings. Removals precede additions.
func splitChange(change directory.GroupChange, current directory.GroupInfo) ([]directory.GroupChange, error) {
	// As within one change, a removal overrides an addition, and the first of two additions applies.
	isKept := map[string]bool{}
	for _, name := range change.RemovedMembers {
		isKept[name] = false
	}
	var added []directory.MemberSpec
	for _, member := range change.Members {
		if change.Mode == directory.ModeReplace {
			member.KeepsReceiveOnly, member.MaxPriority = false, cmp.Or(member.MaxPriority, directory.DefaultMaxPriority)
		}
		if _, isPlanned := isKept[member.Name]; !isPlanned {
			isKept[member.Name], added = true, append(added, member)
		}
	}
	removed, resultingCount := slices.Clip(change.RemovedMembers), len(added)
	for _, member := range current.Members {
		if _, isPlanned := isKept[member.Name]; !isPlanned && change.Mode == directory.ModeReplace {
			removed = append(removed, member.Name)
		} else if !isPlanned {
			resultingCount++
		}
	}
	if resultingCount > directory.MaxGroupSize {
		return nil, httpapi.NewError(http.StatusBadRequest,
			"group %q would have %d members, the limit is %d", change.Name, resultingCount, directory.MaxGroupSize)
	}
	first := change
	first.Members, first.RemovedMembers = nil, nil
	if change.Mode == directory.ModeReplace {
		first.Mode, first.QueueLimit = directory.ModeMerge, cmp.Or(change.QueueLimit, directory.DefaultQueueLimit)
		first.MaxBurstMillis = cmp.Or(change.MaxBurstMillis, int(directory.DefaultMaxBurst.Milliseconds()))
	}
	parts := []directory.GroupChange{first}
	next := directory.GroupChange{
		Mode: directory.ModeUpdate, Name: change.Name, IsIncident: change.IsIncident, IsImport: change.IsImport,
	}
	for next.RemovedMembers = range slices.Chunk(removed, maxBatchMembers) {
		parts = append(parts, next)
	}
	next.RemovedMembers = nil
	for next.Members = range slices.Chunk(added, maxBatchMembers) {
		parts = append(parts, next)
	}
	return parts, nil
}
