package admin

import (
	"cmp"
	"net/http"
	"reflect"
	"time"

	"ringtalk/internal/base/apierror"
	"ringtalk/internal/base/wire"
	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/cluster/rpc"
	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/recording/query"
)

func (r *request) fetchSubstitutes(name string) (directory.Substitutes, error) {
	service := r.handler.config.Directory
	return awaitValue(r, func(done func(directory.Substitutes)) { service.FetchSubstitutes(name, done) })
}

// addUnknownGroupReason tells a client that a missing burst may be that of a substitute, if no group has had the name.
func (r *request) addUnknownGroupReason(group string, err error, done func(error)) {
	if !apierror.HasCode(err, apierror.CodeNotFound) {
		done(err)
		return
	}
	r.handler.config.Directory.FetchAccessHistory(wire.GroupID(group), nil, func(access directory.RecordingAccess, _ error) {
		if access.IsUnknownGroup {
			err = &apierror.Error{Code: apierror.CodeNotFound, Message: err.Error(), Reason: apierror.ReasonGroupUnknown}
		}
		done(err)
	})
}

// groupProbe is the result of probeGroups.
type groupProbe struct{ groupsWithRecordings, unreachableServers []string }

// probeGroups finds those of groups for which a reachable store has a recording that matches query. It reads no range.
func (r *request) probeGroups(groups []string, search query.Request) (groupProbe, error) {
	return await(r, func(done func(groupProbe, error)) {
		var probe groupProbe
		var firstErr error
		rpc.VisitAll(groups, func(group string, finish func()) {
			search.Group, search.Limit, search.Cursor = group, 1, ""
			r.handler.config.Node.Recordings.Queries.Search(search, func(page query.Page, err error) {
				if len(page.Recordings)+len(page.UnstoredRecordings) > 0 {
					probe.groupsWithRecordings = append(probe.groupsWithRecordings, group)
				}
				probe.unreachableServers, firstErr = append(probe.unreachableServers, page.UnreachableServers...), cmp.Or(firstErr, err)
				finish()
			})
		}, func() { done(probe, firstErr) })
	})
}

// changeGroupsAndSubstitutes is changeGroups, and then applies each changed retention to the name's substitutes.
func (h *Handler) changeGroupsAndSubstitutes(r *request, changes []directory.GroupChange) ([]ChangeResult, error) {
	results, err := h.changeGroups(r, changes)
	if err != nil {
		return nil, err
	}
	var names []string
	var indexes []int
	for index, change := range changes {
		setsRetention := change.Retention != nil && change.Mode != directory.ModeCreate && change.Mode != directory.ModeDelete
		if failure := results[index].Failure; setsRetention && (failure == nil || failure.Status == http.StatusNotFound) {
			names, indexes = append(names, change.Name), append(indexes, index)
		}
	}
	if len(names) == 0 {
		return results, nil
	}
	substitutes, err := awaitValue(r, func(done func(map[string]directory.Substitutes)) {
		h.config.Directory.FetchSubstitutesByName(names, done)
	})
	if err != nil {
		return nil, err
	}
	for _, index := range indexes {
		change := changes[index]
		isOnlyTarget, err := h.raiseSubstitutes(r, change, substitutes[change.Name])
		isRetentionAlone := reflect.DeepEqual(change, directory.GroupChange{Mode: change.Mode, Name: change.Name, Retention: change.Retention})
		if err != nil || isOnlyTarget && isRetentionAlone {
			results[index] = newChangeResult(directory.Outcome{Err: err})
		}
	}
	return results, nil
}

// raiseSubstitutes gives the retention of change to the incidents that opened under a substitute of its name, if
// one is the current incident or has a shorter one. It reports whether only they have had the name.
func (h *Handler) raiseSubstitutes(
	r *request, change directory.GroupChange, substitutes directory.Substitutes,
) (isOnlyTarget bool, err error) {
	var own directory.RecordingAccess
	var retention time.Duration
	if len(substitutes.Incidents) > 0 {
		own, err = await(r, func(done func(directory.RecordingAccess, error)) {
			retention = h.config.Directory.ResolveRetention(*change.Retention)
			h.config.Directory.FetchAccessHistory(wire.GroupID(change.Name), nil, done)
		})
	}
	for _, incident := range substitutes.Incidents {
		if err == nil && (incident.IsOpen && !own.IsOpen || incident.Retention < retention) {
			raise := directory.GroupChange{Mode: directory.ModeUpdate, Name: incident.Name, Retention: change.Retention}
			_, err = takeResult(h.changeGroups(r, []directory.GroupChange{raise}))
		}
	}
	if err == nil && len(substitutes.Unreadable) > 0 {
		err = httpapi.NewError(http.StatusServiceUnavailable,
			"the range of %q, which may be an incident of this name, has no majority; repeat the change", substitutes.Unreadable[0])
	}
	return own.IsUnknownGroup, err
}
