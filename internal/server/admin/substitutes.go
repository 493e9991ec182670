package admin

import (
	"net/http"
	"time"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/network/httpapi"
)

func (r *request) fetchSubstitutes(name string) (directory.Substitutes, error) {
	service := r.handler.config.Directory
	return awaitValue(r, func(done func(directory.Substitutes)) { service.FetchSubstitutes(name, done) })
}

// raiseSubstitutes gives the retention of change to the incidents that opened under a substitute of its name, if
// one is the current incident or has a shorter one. It reports whether only they have had the name.
func (h *Handler) raiseSubstitutes(r *request, change directory.GroupChange) (isOnlyTarget bool, err error) {
	if change.Retention == nil || change.Mode != directory.ModeUpdate {
		return false, nil
	}
	substitutes, err := r.fetchSubstitutes(change.Name)
	if err != nil {
		return false, err
	}
	retention, err := awaitValue(r, func(done func(time.Duration)) { done(h.config.Directory.ResolveRetention(*change.Retention)) })
	for _, incident := range substitutes.Incidents {
		if err == nil && (incident.IsCurrent || incident.Retention < retention) {
			raise := directory.GroupChange{Mode: directory.ModeUpdate, Name: incident.Name, Retention: change.Retention}
			_, err = takeResult(h.changeGroups(r, []directory.GroupChange{raise}))
		}
	}
	if err == nil && len(substitutes.Unreadable) > 0 {
		err = httpapi.NewError(http.StatusServiceUnavailable,
			"the range of %q, which may be an incident of this name, has no majority; repeat the change", substitutes.Unreadable[0])
	}
	return substitutes.IsNameUnknown && len(substitutes.Incidents) > 0, err
}
