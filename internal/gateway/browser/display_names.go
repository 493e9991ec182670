package browser

import (
	"context"
	"net/http"
)

const displayNamesPath = "/v1/display-names?"

// fetchDisplayNames joins a call for path that another page of this overlay has in progress. Every listener asks
// for a new talker's name at once, and each call would cost four signature operations and a read of a range.
func (s *session) fetchDisplayNames(ctx context.Context, path string) (any, error) {
	fetch := func() (any, error) { return s.admin.callAPI(ctx, http.MethodGet, path, "", nil) }
	if s.verifiedIdentity.Load() == nil {
		s.verifyIdentity()
	}
	if s.verifiedIdentity.Load() == nil || !s.isConnected.Load() {
		return fetch()
	}
	answer, err, isShared := s.page.gateway.displayNameCalls.Do(path, fetch)
	if err != nil && isShared {
		return fetch() // The error may concern only the other page.
	}
	return answer, err
}
